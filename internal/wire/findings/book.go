package findings

import (
	"slices"
	"strings"
	"sync"
	"time"

	"lanternpost.org/lanternpost/proof"
)

const (
	// MaxPerKind bounds each kind by itself, so that a flood of one cannot push
	// out another. Those over the bound are counted together, in one more
	// finding that names no peer and no revision.
	MaxPerKind = 256
	// Max is the most findings in a book.
	Max = int(Kinds) * (MaxPerKind + 1)
)

// A Book holds one peer's findings. The zero Book is empty. It is safe for concurrent use.
type Book struct {
	mu      sync.Mutex
	kinds   [Kinds]map[Subject]*Finding
	changes uint64
}

// NewBook returns a book that holds what another once listed.
func NewBook(list []Finding) *Book {
	b := new(Book)
	for _, f := range list {
		b.put(&f)
	}
	return b
}

// Changes counts the changes to b, so that whoever saves it can tell when to.
func (b *Book) Changes() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.changes
}

// Report records f, or counts it again, and reports whether it is news.
func (b *Book) Report(now time.Time, f Finding) (news bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.kinds[f.Kind][f.Subject()] == nil && !b.makeRoom(f.Kind) {
		f = Finding{Kind: f.Kind, Detail: "more of this kind than can be listed"}
	}
	f.Detail = strings.ToValidUTF8(f.Detail[:min(len(f.Detail), maxDetailBytes)], "")
	if !f.labelFits() {
		f.Label = Label{}
	}
	f.Count, f.First, f.Last, f.Resolved = 1, proof.At(now), proof.At(now), false
	old := b.kinds[f.Kind][f.Subject()]
	if old != nil {
		f.Count, f.First = old.Count+1, old.First
	}
	b.put(&f)
	b.changes++
	return old == nil || old.Resolved
}

// Resolve marks the finding with f's kind, peer and revision as put right.
// It stays in the book until its place is needed.
func (b *Book) Resolve(f Finding) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if old := b.kinds[f.Kind][f.Subject()]; old != nil && !old.Resolved {
		old.Resolved = true
		b.changes++
	}
}

// List returns every finding, in the order of Compare.
func (b *Book) List() []Finding {
	b.mu.Lock()
	defer b.mu.Unlock()
	var list []Finding
	for _, kind := range b.kinds {
		for _, f := range kind {
			list = append(list, *f)
		}
	}
	slices.SortFunc(list, Compare)
	return list
}

func (b *Book) put(f *Finding) {
	if b.kinds[f.Kind] == nil {
		b.kinds[f.Kind] = make(map[Subject]*Finding)
	}
	b.kinds[f.Kind][f.Subject()] = f
}

// makeRoom reports whether there is room for one more finding of a kind,
// if need be in place of the oldest that is resolved.
func (b *Book) makeRoom(k Kind) bool {
	if len(b.kinds[k]) < MaxPerKind {
		return true
	}
	var oldest *Finding
	for _, f := range b.kinds[k] {
		if f.Resolved && (oldest == nil || Compare(*f, *oldest) < 0) {
			oldest = f
		}
	}
	if oldest != nil {
		delete(b.kinds[k], oldest.Subject())
	}
	return oldest != nil
}
