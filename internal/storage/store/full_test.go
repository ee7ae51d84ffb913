package store_test

import (
	"errors"
	"fmt"
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

// An order to prune repeats the newest content, as client.Prune makes it. docs/operating.md
// says that a peer at its --max-disk "still serves, and takes orders to delete and prune".
func TestAFullStoreTakesTheOrderThatWouldEmptyIt(t *testing.T) {
	if knownbug.Open(t, "repair-15") {
		return
	}
	w, r := newWorld(), inMemory(t, store.Options{MaxBytes: 16e6})
	var newest commit
	seq := uint64(1)
	for ; ; seq++ {
		c := w.commit("atlas", seq, 100_000)
		if err := r.write(c); errors.Is(err, store.ErrFull) {
			break
		}
		newest = c
	}
	held := r.Usage().Revisions
	p := w.cohort.Propose("atlas", seq+1, newest.data)
	p.KeepFrom = newest.Revision()
	p.Sign(w.Owner)
	order := w.verify(w.cohort.Prove(p), w.Now)

	if err := r.AddPending(p, newest.data); err != nil {
		t.Errorf("it cannot vote for the order: %v", err)
	}
	if _, err := r.AddProof(order, nil); err != nil {
		t.Errorf("it does not even take the order's bare proof, as reconcile brings it: %v", err)
	}
	check(r.settle())
	if u := r.Usage(); u.Revisions > 2 {
		t.Errorf("it still holds %d of %d revisions, and is full: %v", u.Revisions, held, r.Full())
	}
}

// A full member goes on taking its cohort's proofs, until those have used up their room as well.
func TestAStoreThatIsFullOfProofsTooStillTakesADeleteThatPrunes(t *testing.T) {
	if knownbug.Open(t, "repair-15") {
		return
	}
	w, r := newWorld(), inMemory(t, store.Options{MaxBytes: 16e6})
	seq := uint64(1)
	for r.write(w.commit("atlas", seq, 100_000)) == nil {
		seq++
	}
	for i := 0; errorOf(r.AddProof(w.commit(fmt.Sprint("block ", i), 1, 10).Verified, nil)) == nil; {
		i++
	}
	order := w.commit("atlas", seq+1, 0, keepFrom(seq+1), func(p *proof.Proposal) { p.Deleted = true })
	if _, err := r.AddProof(order.Verified, nil); err != nil {
		t.Errorf("it refuses an empty order that would free %d revisions: %v", seq-1, err)
	}
}
