package findings

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/proof"
)

const (
	// MaxPerKind bounds each kind by itself, so that a flood of one cannot push
	// out another. Those over the bound are counted together, in one more
	// finding that names no peer and no revision.
	MaxPerKind = 256
	// MaxUnbacked is as many of that kind as a peer puts in its book, which must fit one message. It lists the rest on request.
	MaxUnbacked = 32
	// Max is the most findings in a book.
	Max = int(Kinds) * (MaxPerKind + 1)
	// maxShelved findings take about 10 MB. Beyond that, one that is reported again is filed again.
	maxShelved = 1 << 18
)

// A Book holds one peer's findings. The zero Book is empty. It is safe for concurrent use.
type Book struct {
	mu      sync.Mutex
	kinds   [Kinds]map[Subject]*Finding
	changes uint64

	// These need not outlive the process, since everything is filed once more after a restart.
	spare   map[Subject]bool  // lasting findings that may make way, and whether that is because the ledger has them
	shelved map[mark]struct{} // those of the ledger's that have made way, and so are no news if they are seen again
}

// A mark stands for a subject in less room.
type mark [16]byte

func (s Subject) mark() mark {
	digest := proof.Digest("lanternpost/subject", &s.Kind, &s.Peer, &s.Ref)
	return mark(digest[:])
}

func (b *Book) isShelved(s Subject) bool {
	if len(b.shelved) == 0 {
		return false
	}
	_, ok := b.shelved[s.mark()]
	return ok
}

func overflow(k Kind) Finding {
	return Finding{Kind: k, Detail: "more of this kind than can be listed"}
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
	switch s := f.Subject(); {
	case b.isShelved(s):
		return false
	case b.kinds[f.Kind][s] == nil && s != Subject{Kind: f.Kind} && !b.makeRoom(now, f.Kind):
		f = overflow(f.Kind)
	}
	return b.record(now, f, 1)
}

func (b *Book) record(now time.Time, f Finding, times uint64) (news bool) {
	f = f.Seen(now, times)
	old := b.kinds[f.Kind][f.Subject()]
	if old != nil {
		f.Count, f.First = old.Count+times, old.First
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
		delete(b.spare, f.Subject())
		b.changes++
	} else if b.isShelved(f.Subject()) {
		delete(b.shelved, f.Subject().mark())
	}
}

// Spare lets an open finding make way for a new one: because the ledger has it, or else because this peer can no longer file it.
func (b *Book) Spare(f Finding, filed bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if old := b.kinds[f.Kind][f.Subject()]; old != nil && !old.Resolved {
		if b.spare == nil {
			b.spare, b.shelved = make(map[Subject]bool), make(map[mark]struct{})
		}
		b.spare[f.Subject()] = filed
	}
}

// Withdraw takes out a finding of which this peer can no longer tell whether it holds.
func (b *Book) Withdraw(f Finding) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.kinds[f.Kind][f.Subject()] != nil {
		delete(b.kinds[f.Kind], f.Subject())
		delete(b.spare, f.Subject())
		b.changes++
	}
}

// Open returns the findings of one kind that have not been resolved, in the order of Compare.
func (b *Book) Open(k Kind) (list []Finding) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, f := range b.kinds[k] {
		if !f.Resolved {
			list = append(list, *f)
		}
	}
	slices.SortFunc(list, Compare)
	return list
}

// Names reports whether f is in the book under its own subject, or was until the ledger had it.
func (b *Book) Names(f Finding) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.kinds[f.Kind][f.Subject()] != nil || b.isShelved(f.Subject())
}

// IsOpen reports whether the book [Book.Names] f, and f has not been resolved.
func (b *Book) IsOpen(f Finding) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	old := b.kinds[f.Kind][f.Subject()]
	return old != nil && !old.Resolved || b.isShelved(f.Subject())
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

// makeRoom reports whether there is room for one more finding of a kind, if need be in place of another.
func (b *Book) makeRoom(now time.Time, k Kind) bool {
	var victim *Finding
	listed := 0
	for s, f := range b.kinds[k] {
		if s == (Subject{Kind: k}) {
			continue
		}
		listed++
		if b.mayGo(f) && (victim == nil || sooner(f, victim)) {
			victim = f
		}
	}
	if listed < MaxPerKind || victim == nil {
		return listed < MaxPerKind
	}
	s := victim.Subject()
	if b.spare[s] && len(b.shelved) < maxShelved {
		b.shelved[s.mark()] = struct{}{}
	} else if !victim.Resolved && !k.Lasting() {
		b.record(now, overflow(k), victim.Count)
	}
	delete(b.kinds[k], s)
	delete(b.spare, s)
	return true
}

// mayGo reports whether f may make way. A finding about a peer or a term may never be resolved, so those go by age.
func (b *Book) mayGo(f *Finding) bool {
	_, spare := b.spare[f.Subject()]
	return f.Resolved || spare || !f.Kind.Lasting() && f.Kind != Corruption
}

// sooner reports whether f makes way before g: the resolved go first, and then those last seen longest ago.
func sooner(f, g *Finding) bool {
	if f.Resolved != g.Resolved {
		return f.Resolved
	}
	return cmp.Or(cmp.Compare(f.Last, g.Last), Compare(*f, *g)) < 0
}
