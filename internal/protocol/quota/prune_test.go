package quota

import (
	"errors"
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// The owner saves one block. Each later proposal is marked as an order to prune that, and none is ever published.
func TestOrdersToPruneThatAreNeverPublishedStopAtTheQuota(t *testing.T) {
	if knownbug.Open(t, "repair-9") {
		return
	}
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
	if held := s.CollectionBytes(net.Owner.Key()); held > 2*quota {
		t.Errorf("a member has voted for, and keeps, %d MiB of a collection whose quota is %d MiB", held>>20, quota>>20)
	}
}

// The same, but the owner gathers all the votes first and then publishes every proof. One revision pays for them all.
func TestOrdersToPruneOneRevisionDoNotSaveAHundredBeyondTheQuota(t *testing.T) {
	if knownbug.Open(t, "repair-9") {
		return
	}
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
