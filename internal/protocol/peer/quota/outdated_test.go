package quota

import (
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestWeightsAreOutdatedOnceACollectionHasGrownByAPartOfItsQuota(t *testing.T) {
	net := prooftest.New(5, 7)
	cohort, s := net.Seat(proof.Prefix{}), storetest.NewDisk(proof.StoreID{1}).Open()
	v, err := net.Verifier().Verify(cohort.Commit("atlas", 1, make([]byte, mib)), net.Now)
	if err == nil {
		_, err = s.AddProof(v, nil)
	}
	var tracker Tracker
	outdated := func(quota int64) bool { return tracker.Outdated(s, func(proof.Key) int64 { return quota }) }
	if err != nil || !outdated(100*mib) || outdated(10_000*mib) || outdated(0) {
		t.Errorf("it does not go by the quota: %v", err)
	}
	if err := tracker.Update(s, []*wire.Route{{Charter: cohort.Charter}}); err != nil || outdated(100*mib) {
		t.Errorf("new weights are outdated: %v", err)
	}
}

// An answer has no age, so whoever adds it up takes it for that of the last heartbeat.
func TestAnAnswerHasAllThatTheSeatHasTaken(t *testing.T) {
	if knownbug.Open(t, "store-6713", "the answer lacks a revision") {
		return
	}
	net := prooftest.New(5, 7)
	cohort, s := net.Seat(proof.Prefix{}), storetest.NewDisk(proof.StoreID{1}).Open()
	var tracker Tracker
	v, err := net.Verifier().Verify(cohort.Commit("atlas", 1, make([]byte, mib)), net.Now)
	if err == nil {
		err = tracker.Update(s, []*wire.Route{{Charter: cohort.Charter}})
	}
	if err == nil {
		_, err = s.AddProof(v, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	if w, ok := tracker.Answer(new(wire.Weigh), func(proof.Key) int64 { return 2 * mib }).(*wire.Weights); ok && len(w.Weights) == 0 {
		t.Error("the answer lacks a revision, and does not say so")
	}
}
