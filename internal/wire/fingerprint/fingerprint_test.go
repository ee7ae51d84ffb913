package fingerprint

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// A set is a source that counts what is read from it.
type set struct {
	items     []Item
	trie      *Trie
	random    *rand.ChaCha8
	read      int
	afterRead func()
}

// newSet returns n items, half of them revisions of one block.
func newSet(n int) *set {
	s := &set{random: rand.NewChaCha8([32]byte{})}
	for i := range n {
		it := s.draw()
		if i%2 == 0 {
			it.Block = proof.BlockID{0xab}
		}
		s.items = append(s.items, it)
	}
	slices.SortFunc(s.items, Compare)
	s.trie = NewTrie(s.list, nil)
	return s
}

func (s *set) draw() (it Item) {
	s.random.Read(it.Block[:])
	s.random.Read(it.Hash[:])
	return it
}

func (s *set) add(it Item) {
	i, _ := slices.BinarySearchFunc(s.items, it, Compare)
	s.items = slices.Insert(s.items, i, it)
	s.trie.Touch(it.Ref)
}

func (s *set) in(span proof.Prefix) []Item {
	rest := s.items[sort.Search(len(s.items), func(i int) bool { return Tag(s.items[i].Ref) >= span.Bits }):]
	return rest[:sort.Search(len(rest), func(i int) bool { return !Contains(span, rest[i].Ref) })]
}

func (s *set) list(span proof.Prefix, limit int) ([]Item, error) {
	items := s.in(span)
	if limit > 0 {
		items = items[:min(limit, len(items))]
	}
	items, s.read = slices.Clone(items), s.read+len(items)
	if s.afterRead != nil {
		s.afterRead()
	}
	return items, nil
}

func (s *set) check(t *testing.T, span proof.Prefix) {
	t.Helper()
	if got, err := s.trie.Summary(span); err != nil || got != Of(span, s.in(span)) {
		t.Fatalf("span %v: summary of %d items (error %v) is not that of the %d in the set", span, got.Count, err, len(s.in(span)))
	}
}

func TestSummaryDependsOnTheSetAlone(t *testing.T) {
	s := newSet(2000)
	for step := 0; len(s.items) > 0; step++ {
		i := int(s.random.Uint64() % uint64(len(s.items)))
		gone := s.items[i]
		s.items = slices.Delete(s.items, i, i+1)
		s.trie.Touch(gone.Ref)
		if step%3 == 0 {
			s.add(s.draw())
		}
		if step%5 == 0 || len(s.items) < 2*LeafItems {
			s.check(t, spanOf(Tag(gone.Ref), uint8(step%(tagBits+1))))
			s.check(t, proof.Prefix{})
		}
	}
}

func TestEveryFieldOfAnItemCounts(t *testing.T) {
	s := newSet(100)
	for _, edit := range []func(*Item){
		func(it *Item) { it.Block[31]++ },
		func(it *Item) { it.Revision.Term++ },
		func(it *Item) { it.Revision.Seq++ },
		func(it *Item) { it.Hash[31]++ },
		func(it *Item) { it.Unanchored = true },
	} {
		edited := slices.Clone(s.items)
		if edit(&edited[50]); Of(proof.Prefix{}, edited) == Of(proof.Prefix{}, s.items) {
			t.Fatalf("%+v passes for %+v", edited[50], s.items[50])
		}
	}
}

func TestItemsWithOneTagAreALeaf(t *testing.T) {
	s := newSet(0)
	for seq := range uint64(2 * batchItems) {
		s.add(Item{Ref: proof.Ref{Revision: proof.Revision{Term: 1, Seq: seq}}})
	}
	s.check(t, proof.Prefix{})
}

func TestSavedTrieReadsOnlyAroundAChange(t *testing.T) {
	s := newSet(50_000)
	s.check(t, proof.Prefix{})
	s.trie, s.read = NewTrie(s.list, s.trie.Changes()), 0
	if s.check(t, proof.Prefix{}); s.read > 0 {
		t.Fatalf("read %d items of an unchanged set", s.read)
	}
	busy := s.draw()
	busy.Block = proof.BlockID{0xab}
	s.add(busy)
	if s.check(t, proof.Prefix{}); s.read > 2*batchItems {
		t.Fatalf("read %d items after one change", s.read)
	}
}

func TestChangeDuringASummaryIsInTheNext(t *testing.T) {
	s := newSet(5000)
	s.afterRead = func() { s.add(s.draw()) }
	if _, err := s.trie.Summary(proof.Prefix{}); err != nil {
		t.Fatal(err)
	}
	s.afterRead = nil
	s.check(t, proof.Prefix{})
}

func FuzzDecode(f *testing.F) {
	f.Add(codec.Encode(&Item{Unanchored: true}))
	f.Add(codec.Encode(&Summary{Count: 1}))
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, v := range []codec.Value{new(Item), new(Summary)} {
			if codec.Decode(b, v) == nil && !bytes.Equal(codec.Encode(v), b) {
				t.Fatalf("a %T has two encodings", v)
			}
		}
	})
}
