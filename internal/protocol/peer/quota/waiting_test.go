package quota

import (
	"errors"
	"fmt"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestWhatWaitsMakesRoomUntilACollectionHoldsTwiceItsQuota(t *testing.T) {
	const size, quota = 100_000, 1_000_000
	for name, order := range map[string]proof.Change{"delete": {Deleted: true}, "prune": {HideBelow: proof.Revision{Seq: 2}}} {
		t.Run(name, func(t *testing.T) {
			net, s := prooftest.New(1, 1), storetest.NewDisk(proof.StoreID{1}).Open()
			cohort, owner, blocks := net.Seat(proof.Prefix{}), net.Owner.Key(), 0
			if !order.Deleted {
				order.HideBelow.Term = cohort.Charter.Term
			}
			var tracker Tracker
			write := func(name int, seq uint64, data []byte, change proof.Change) error {
				p := cohort.Propose(fmt.Sprint(name), seq, data)
				p.Deleted, p.HideBelow, p.Cancels = change.Deleted, change.HideBelow, change.Cancels
				p.Sign(net.Owner)
				if err := tracker.Check(s, proof.Prefix{}, &p.Bid, &p.Change, quota, false); err != nil && len(data) > 0 {
					return err
				}
				v, err := net.Verifier().Verify(cohort.Prove(p), net.Now)
				if err == nil {
					_, err = s.AddProof(v, data)
				}
				if err := errors.Join(err, tracker.Update(s, []*wire.Route{{Charter: cohort.Charter}})); err != nil {
					t.Fatal(err)
				}
				return nil
			}
			counted := func() int64 {
				return tracker.Answer(new(wire.Weigh), func(proof.Key) int64 { return quota }).(*wire.Weights).Weights[0].Bytes
			}
			for round, want := range []int{9, 9, 0} {
				first := blocks
				for write(blocks, 1, make([]byte, size), proof.Change{}) == nil {
					blocks++
				}
				if held := s.CollectionWeight(owner); blocks-first < want || held > 2*quota {
					t.Fatalf("in round %d, %d blocks fit, and the collection holds %d", round, blocks-first, held)
				}
				for i := first; i < blocks; i++ {
					write(i, 2, nil, order)
				}
				if round == 0 && counted() != 9*store.Weight(0) {
					t.Errorf("with all of it waiting, the stewards are told of %d bytes", counted())
				}
			}
			for i := range blocks {
				write(i, 3, nil, proof.Change{Deleted: order.Deleted, Cancels: true})
			}
			if held := s.CollectionWeight(owner); counted() != held {
				t.Errorf("after the cancels, %d of %d bytes count", counted(), held)
			}
		})
	}
}
