package quota

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// The owner saves one block. Each later proposal is marked as an order to prune that, and none is ever published.
func TestOrdersToPruneThatAreNeverPublishedStopAtTheQuota(t *testing.T) {
	const size, quota = proof.MaxBlockBytes, 2 * proof.MaxBlockBytes
	net, s := prooftest.New(5, 7), storetest.NewDisk(proof.StoreID{1}).Open()
	cohort, data := net.Seat(proof.Prefix{}), make([]byte, size)
	v, err := net.Verifier().Verify(cohort.Commit("atlas", 1, data), net.Now)
	if err == nil {
		_, err = s.AddProof(v, data)
	}
	if err != nil {
		t.Fatal(err)
	}
	var tracker Tracker
	for seq := uint64(2); seq < 200; seq++ {
		data[0]++
		p := cohort.Propose("atlas", seq, data)
		p.KeepFrom = p.Revision
		p.Sign(net.Owner)
		// As a member does before it votes. The stewards have long since said that the quota is spent.
		if err := tracker.Check(s, proof.Prefix{}, &p.Bid, &p.Change, quota, true); errors.Is(err, wire.ErrQuota) {
			break
		}
		if err := s.AddPending(p, data); err != nil {
			t.Fatal(err)
		}
	}
	if held := s.Usage().Collections[net.Owner.Key()]; held > 2*quota {
		t.Errorf("a member has voted for, and keeps, %d MiB of a collection whose quota is %d MiB", held>>20, quota>>20)
	}
}

// The same, but the owner gathers all the votes first and then publishes every proof. One revision pays for them all.
func TestOrdersToPruneOneRevisionDoNotSaveAHundredBeyondTheQuota(t *testing.T) {
	const size, quota = proof.MaxBlockBytes, 2 * proof.MaxBlockBytes
	net, s := prooftest.New(5, 7), storetest.NewDisk(proof.StoreID{1}).Open()
	cohort, verifier, data := net.Seat(proof.Prefix{}), net.Verifier(), make([]byte, size)
	publish := func(p *proof.Proof, bytes []byte) {
		v, err := verifier.Verify(p, net.Now)
		if err == nil {
			_, err = s.AddProof(v, bytes)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	publish(cohort.Commit("atlas", 1, data), data)
	var tracker Tracker
	var voted []*proof.Proposal
	for seq := uint64(2); seq < 102; seq++ {
		data[0]++
		p := cohort.Propose("atlas", seq, data)
		p.KeepFrom = proof.Revision{Term: p.Revision.Term, Seq: 2}
		p.Sign(net.Owner)
		if tracker.Check(s, proof.Prefix{}, &p.Bid, &p.Change, quota, true) != nil {
			break
		}
		if err := s.AddPending(p, data); err != nil {
			t.Fatal(err)
		}
		voted = append(voted, p)
	}
	for _, p := range voted {
		publish(cohort.Prove(p), nil)
	}
	if u := s.Usage(); u.Revisions*size > 2*quota {
		t.Errorf("%d revisions of 1 MiB are saved under a quota of %d MiB", u.Revisions, quota>>20)
	}
}

// pruneAmidLostRaces returns the member's answers to an order that drops two of some revisions, at once and after a minute. Each has won a race.
func pruneAmidLostRaces(t *testing.T, revisions uint64) (first, second error) {
	net, s, now := prooftest.New(5, 7), storetest.NewDisk(proof.StoreID{1}).Open(), time.Duration(0)
	cohort, data := net.Seat(proof.Prefix{}), make([]byte, 1000)
	for seq := uint64(2); seq <= 2*revisions; seq += 2 {
		v, err := net.Verifier().Verify(cohort.Commit("atlas", seq, data), net.Now)
		if err == nil {
			_, err = s.AddProof(v, data)
		}
		if err := errors.Join(err, s.AddPending(cohort.Propose("atlas", seq-1, data), data)); err != nil {
			t.Fatal(err)
		}
	}
	tracker, order := Tracker{Uptime: func() time.Duration { return now }}, cohort.Propose("atlas", 2*revisions+1, data)
	order.KeepFrom = proof.Revision{Term: order.Revision.Term, Seq: 6}
	first = tracker.Check(s, proof.Prefix{}, &order.Bid, &order.Change, 1, true)
	now += firstWait
	return first, tracker.Check(s, proof.Prefix{}, &order.Bid, &order.Change, 1, true)
}

func TestLostRacesDoNotHoldUpAPruneThatFreesMoreThanItAdds(t *testing.T) {
	if err, _ := pruneAmidLostRaces(t, 10); err != nil {
		t.Error(err)
	}
}

func TestAPruneAmidLostRacesPassesAfterAMinute(t *testing.T) {
	for _, revisions := range []uint64{10, 100} {
		if _, err := pruneAmidLostRaces(t, revisions); err != nil {
			t.Error(err)
		}
	}
}

func TestAHundredLostRacesDoNotHoldUpAPrune(t *testing.T) {
	if knownbug.Open(t, "repair-95", "collection is over its quota") {
		return
	}
	if err, _ := pruneAmidLostRaces(t, 100); err != nil {
		t.Error(err)
	}
}

// The owner gathers votes for as many orders as the block pays for. It publishes only the highest, which frees
// least and supersedes the others, and then begins again. The same old revisions must not pay twice.
func TestSupersededOrdersStillCountAgainstAPrune(t *testing.T) {
	const revisions, size = 20, 1000
	net, s := prooftest.New(1, 1), storetest.NewDisk(proof.StoreID{1}).Open()
	cohort, data := net.Seat(proof.Prefix{}), make([]byte, size)
	publish := func(p *proof.Proposal) {
		v, err := net.Verifier().Verify(cohort.Prove(p), net.Now)
		if err == nil {
			_, err = s.AddProof(v, data)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	var tracker Tracker
	order := func(seq, keepFrom uint64) *proof.Proposal {
		p := cohort.Propose("atlas", seq, data)
		p.KeepFrom = proof.Revision{Term: p.Revision.Term, Seq: keepFrom}
		if p.Sign(net.Owner); tracker.Check(s, proof.Prefix{}, &p.Bid, &p.Change, 1, true) != nil || s.AddPending(p, data) != nil {
			return nil
		}
		return p
	}
	for seq := range uint64(revisions) {
		publish(cohort.Propose("atlas", seq+1, data))
	}
	before := s.CollectionWeight(net.Owner.Key())
	for round := uint64(1); round < revisions; round++ {
		highest := order(100*round+99, round+1)
		for i := range uint64(revisions) {
			order(100*round+i, revisions)
		}
		if highest != nil {
			publish(highest)
		}
	}
	if held := s.CollectionWeight(net.Owner.Key()); held <= before || held > 2*before {
		t.Errorf("a block of %d bytes now has %d", before, held)
	}
}

func TestADeleteCanBeCancelledAtASpentQuotaButNotForEver(t *testing.T) {
	net, s := prooftest.New(1, 1), storetest.NewDisk(proof.StoreID{1}).Open()
	cohort, data, seq := net.Seat(proof.Prefix{}), make([]byte, 1000), uint64(0)
	var tracker Tracker
	saves := func(data []byte, cancels bool) bool {
		seq++
		p := cohort.Propose("atlas", seq, data)
		p.Deleted, p.Cancels = data == nil, cancels
		p.Sign(net.Owner)
		if tracker.Check(s, proof.Prefix{}, &p.Bid, &p.Change, 1<<20, seq > 1) != nil {
			return false
		}
		v, err := net.Verifier().Verify(cohort.Prove(p), net.Now)
		if err == nil {
			_, err = s.AddProof(v, data)
		}
		return err == nil
	}
	if !saves(data, false) || !saves(nil, false) || saves(data[1:], true) {
		t.Fatal("a delete is refused, or a cancel with new content passes")
	}
	cancels := 0
	for cancels < 10 && saves(data, true) && saves(nil, false) {
		cancels++
	}
	if cancels == 0 || cancels > 3 {
		t.Errorf("%d cancels have passed", cancels)
	}
}

// Such orders are how S3 deletes a version. They free nothing in their own block.
func TestSmallOrdersPassASpentQuotaOnlyWithinItsGrace(t *testing.T) {
	const quota = 1 << 20
	net, s := prooftest.New(1, 1), storetest.NewDisk(proof.StoreID{1}).Open()
	cohort, seq := net.Seat(proof.Prefix{}), uint64(0)
	var tracker Tracker
	passes := func(size int) bool {
		seq++
		data := make([]byte, size)
		p := cohort.Propose(fmt.Sprint(seq), seq, data)
		p.HideBelow = proof.Revision{Seq: 1}
		p.Sign(net.Owner)
		return tracker.Check(s, proof.Prefix{}, &p.Bid, &p.Change, quota, true) == nil && s.AddPending(p, data) == nil
	}
	if passes(maxOverdrawnBytes + 1) {
		t.Error("a large one passes")
	}
	for seq < 100 && passes(maxOverdrawnBytes) {
	}
	if held := s.CollectionWeight(net.Owner.Key()); held < grace(quota)/2 || held > grace(quota) {
		t.Errorf("they have taken %d bytes, and the grace is %d", held, grace(quota))
	}
}
