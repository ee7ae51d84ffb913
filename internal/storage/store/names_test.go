package store_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

// names asks until the store has put the names in order.
func (r *rig) names(collection proof.Key, span proof.Prefix, prefix, after string, limit int) ([]store.Named, error) {
	for {
		if list, err := r.Names(collection, span, prefix, after, limit); !errors.Is(err, store.ErrIndexing) {
			return list, err
		}
	}
}

func spell(list []store.Named, err error) string {
	check(err)
	var words []string
	for _, n := range list {
		if words = append(words, fmt.Sprintf("%s@%d", n.Name, n.Newest.Revision.Seq)); n.Deleted {
			words = append(words, "deleted")
		}
	}
	return strings.Join(words, " ")
}

func TestNamesAreThoseOfProvenBlocksInOrder(t *testing.T) {
	onBoth(t, store.Options{}, func(t *testing.T, w *world, r *rig) {
		list := func(prefix, after string, limit int) string {
			return spell(r.names(w.Owner.Key(), proof.Prefix{}, prefix, after, limit))
		}
		equal(t, "an empty store", list("", "", 0), "")
		released, pending := w.commit("b/released", 1, 10), w.commit("b/pending", 1, 10)
		check(r.AddPending(pending.proposal(), pending.data))
		for _, c := range []commit{w.commit("c", 1, 10), w.commit("b/empty", 1, 0), w.commit("b/", 1, 10), w.commit("a", 1, 10), released} {
			check(r.write(c))
		}
		equal(t, "at first", list("", "", 0), "a@1 b/@1 b/empty@1 b/released@1 c@1")
		check(r.write(pending))
		check(r.write(w.commit("a", 2, 10)))
		check(r.write(w.commit("c", 2, 0, func(p *proof.Proposal) { p.Deleted = true })))
		check(r.Remove(released.Ref()))
		for _, restart := range []func(){func() {}, r.reopen, r.rebuild} {
			restart()
			equal(t, "all", list("", "", 0), "a@2 b/@1 b/empty@1 b/pending@1 c@2 deleted")
			equal(t, "a prefix", list("b/", "", 0), "b/@1 b/empty@1 b/pending@1")
			equal(t, "a page", list("b/", "b/", 1), "b/empty@1")
			equal(t, "after the prefix", list("b/", "b/\xff", 0), "")
			equal(t, "one span", spell(r.names(w.Owner.Key(), pending.Ref().Block.Prefix(24), "", "", 0)), "b/pending@1")
			equal(t, "another collection", spell(r.names(proof.Key{1}, proof.Prefix{}, "", "", 0)), "")
		}
	})
}

// addBlocks gives a collection some blocks, and returns their names.
func addBlocks(r *rig, template commit, collection proof.Key, prefix string, n int) (names []string) {
	p := *template.Proof()
	for i := range n {
		p.Proposal.Collection, p.Proposal.Name = collection, fmt.Sprintf("%s%05d", prefix, i)
		check(r.AddUnverified(&p, template.data))
		names = append(names, p.Proposal.Name)
	}
	return names
}

func TestBlocksWrittenWhileNamesAreIndexedAreListed(t *testing.T) {
	r, template := inMemory(t, store.Options{}), newWorldOf(5, 7).commit("template", 1, 1)
	want := addBlocks(r, template, proof.Key{1}, "old ", 2000)
	addBlocks(r, template, proof.Key{2}, "other ", 100)
	r.ForgetNames()
	for step := 0; ; step++ {
		list, err := r.Names(proof.Key{1}, proof.Prefix{}, "", "", 0)
		if errors.Is(err, store.ErrIndexing) {
			want = append(want, addBlocks(r, template, proof.Key{1}, fmt.Sprint("step ", step), 20)...)
			r.reopen()
			continue
		}
		check(err)
		if step < 3 || !slices.EqualFunc(list, want, func(n store.Named, name string) bool { return n.Name == name }) {
			t.Fatalf("after %d steps it lists %d names of %d", step, len(list), len(want))
		}
		return
	}
}

// A client gives up on a member after three seconds, and the member's handovers wait for the same two workers as its listings.
func TestNoStepOfIndexingTakesLongOnASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, template := inMemory(t, store.Options{}), newWorldOf(5, 7).commit("template", 1, 1)
		want := addBlocks(r, template, proof.Key{1}, "", 1200)
		r.ForgetNames()
		r.reopen()
		r.disk.FailReads(func(string, int64, int) error {
			time.Sleep(10 * time.Millisecond)
			return nil
		})
		for {
			began := time.Now()
			list, err := r.Names(proof.Key{1}, proof.Prefix{}, "", "", 0)
			if took := time.Since(began); took > time.Second/2 {
				t.Fatalf("a step took %v", took)
			} else if !errors.Is(err, store.ErrIndexing) {
				equal(t, "the number of names", len(must(list, err)), len(want))
				return
			}
		}
	})
}

func TestNamesOutlastARestartAndGoWithTheirBlocks(t *testing.T) {
	r, template := inMemory(t, store.Options{}), newWorldOf(5, 7).commit("template", 1, 1)
	addBlocks(r, template, proof.Key{1}, "", 1200)
	r.reopen()
	list := must(r.Names(proof.Key{1}, proof.Prefix{}, "", "", 0))
	equal(t, "the number of names", len(list), 1200)
	for _, n := range list[100:] {
		check(r.Remove(n.Newest.Ref))
	}
	for range 100 {
		check(r.Maintain(time.Now()))
	}
	equal(t, "the names in the index", r.IndexedNames(), 100)
	equal(t, "the names that are listed", len(must(r.Names(proof.Key{1}, proof.Prefix{}, "", "", 0))), 100)
}

func BenchmarkNames(b *testing.B) {
	const million = 1_000_000
	r, _ := loaded(b, million, million, 1)
	owner, seat := newWorldOf(5, 7).Owner.Key(), proof.Prefix{Len: 4}
	b.Run("first page after a start", func(b *testing.B) {
		for b.Loop() {
			r.reopen()
			must(r.names(owner, seat, "", "", 1))
		}
	})
	b.Run("page of 100", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			must(r.names(owner, seat, "", fmt.Sprint("block ", i*7919%900_000), 100))
		}
	})
}
