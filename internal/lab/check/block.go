package check

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"lanternpost.org/lanternpost/internal/lab/history"
)

// A call is one of the history's Calls, and its place among them.
type call struct {
	*history.Call
	index int
}

// proven reports whether the call returned a revision whose proof is good.
func (c *call) proven() bool { return c.Outcome == history.OK && c.Verified }

func (c *call) saved() bool { return c.Op.IsWrite() && c.proven() }

// namesWinner reports whether the call is a conflict that says which saved revision it has lost to.
func (c *call) namesWinner() bool { return c.Outcome == history.Conflict && !c.Revision.IsZero() }

func (c *call) String() string {
	s := fmt.Sprintf("client %d's %v", c.Client, c.Op)
	if c.Op != history.Get && c.Op != history.Put && c.Op != history.Delete {
		s += fmt.Sprintf(" %v", c.Want)
	}
	s += fmt.Sprintf(" (%v to %v: %v", c.Start.Round(time.Microsecond), c.End.Round(time.Microsecond), c.Outcome)
	if c.Outcome == history.OK || c.namesWinner() {
		s += fmt.Sprintf(" %v", c.Revision)
	}
	return s + ")"
}

// A block is all that is known of one block. No promise about calls spans two.
type block struct {
	id      history.Block
	calls   []*call                    // by End
	commits []*call                    // for each revision, oldest first, the first call to return its proof
	writes  map[history.Digest][]*call // by the content sent
	orders  []*call                    // the deletes and prunes that took effect, or may have
}

func blocks(h *history.History) iter.Seq[*block] {
	// The keys are copied so that sorting does not chase pointers.
	type key struct {
		block history.Block
		end   time.Duration
		call  call
	}
	keys := make([]key, len(h.Calls))
	for i := range h.Calls {
		c := &h.Calls[i]
		keys[i] = key{c.Block, c.End, call{c, i}}
	}
	slices.SortFunc(keys, func(a, b key) int {
		return cmp.Or(cmp.Compare(a.block, b.block), cmp.Compare(a.end, b.end))
	})
	return func(yield func(*block) bool) {
		for i := 0; i < len(keys); {
			id := keys[i].block
			var calls []*call
			for ; i < len(keys) && keys[i].block == id; i++ {
				calls = append(calls, &keys[i].call)
			}
			if !yield(newBlock(id, calls)) {
				return
			}
		}
	}
}

func newBlock(id history.Block, calls []*call) *block {
	b := &block{id: id, calls: calls, writes: make(map[history.Digest][]*call)}
	seen := make(map[history.Revision]bool)
	for _, c := range calls {
		if c.Op.Sends() {
			b.writes[c.Content] = append(b.writes[c.Content], c)
		} else if c.Op.IsWrite() && (c.Outcome == history.OK || c.Outcome == history.Unknown) {
			b.orders = append(b.orders, c)
		}
		if c.proven() && !seen[c.Revision] {
			seen[c.Revision] = true
			b.commits = append(b.commits, c)
		}
	}
	slices.SortFunc(b.commits, func(x, y *call) int { return x.Revision.Compare(y.Revision) })
	return b
}

// find returns the place of a revision among the commits.
func (b *block) find(r history.Revision) (int, bool) {
	return slices.BinarySearchFunc(b.commits, r, func(c *call, r history.Revision) int { return c.Revision.Compare(r) })
}

// source returns the write that sent the bytes that c returned, or nil unless
// there is exactly one. A delete or a prune is its own source.
func (b *block) source(c *call) *call {
	if c.Op.IsWrite() && !c.Op.Sends() {
		return c
	}
	if writes := b.writes[c.Content]; len(writes) == 1 {
		return writes[0]
	}
	return nil
}

// shown returns the newest revision that a read's answer can stand for. "Absent" names
// none, so it stands for the newest tombstone that may have been written by then.
func (b *block) shown(read *call, skew time.Duration) history.Revision {
	newest := read.Revision
	for _, w := range b.orders {
		switch {
		case read.Outcome != history.Absent || w.Op != history.Delete || precedes(read, w, skew):
		case w.Outcome == history.Unknown:
			return history.Revision{Term: math.MaxUint64} // nobody knows which revision it has
		case newest.Before(w.Revision):
			newest = w.Revision
		}
	}
	return newest
}

// mayBeGone reports whether there may be nothing to read of a saved revision, by its owner's wish.
func (b *block) mayBeGone(w *call) bool {
	return w.Op == history.Delete ||
		slices.ContainsFunc(b.orders, func(o *call) bool { return o.Op == history.Prune && w.Revision.Before(o.Want) })
}

// precedes reports whether a had certainly returned before b began.
func precedes(a, b *call, skew time.Duration) bool {
	if a.Machine == b.Machine {
		skew = 0
	}
	return a.End+skew < b.Start
}

// A mark is a revision that a call established by the time it returned.
type mark struct {
	revision history.Revision
	by       *call
}

// A staircase is the rise of the highest mark over time.
type staircase []mark

// with adds a mark. Marks must come in order of End.
func (s staircase) with(m mark) staircase {
	if len(s) > 0 && !s[len(s)-1].revision.Before(m.revision) {
		return s
	}
	return append(s, m)
}

// before returns the highest mark made before t, or the zero mark.
func (s staircase) before(t time.Duration) mark {
	i := sort.Search(len(s), func(i int) bool { return s[i].by.End >= t })
	if i == 0 {
		return mark{}
	}
	return s[i-1]
}

// A timeline is a staircase for marks from many machines. A call is compared
// exactly with its own machine's marks, and with the others' allowing for skew.
type timeline struct {
	skew      time.Duration
	all       staircase
	byMachine map[uint16]staircase
}

func (t *timeline) add(r history.Revision, by *call) {
	t.all = t.all.with(mark{r, by})
	if t.skew > 0 {
		if t.byMachine == nil {
			t.byMachine = make(map[uint16]staircase)
		}
		t.byMachine[by.Machine] = t.byMachine[by.Machine].with(mark{r, by})
	}
}

// before returns the highest mark certainly made before c began.
func (t *timeline) before(c *call) mark {
	far, near := t.all.before(c.Start-t.skew), t.byMachine[c.Machine].before(c.Start)
	if far.revision.Before(near.revision) {
		return near
	}
	return far
}
