package store_test

import (
	"fmt"
	"math"
	"syscall"
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

func failSync(t *testing.T, r *rig) {
	r.disk.FailSyncs(syscall.EIO)
	wantError(t, r.Sync(), seglog.ErrSync)
	r.disk.FailSyncs(nil)
}

func TestAStoreListsItsProposalsForAHandoverAfterAFailedSync(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	voted, doubtful := w.commit("voted", 1, 100), w.commit("doubtful", 1, 100)
	check(r.AddPending(voted.proposal(), voted.data))
	check(r.Sync())
	check(r.AddPending(doubtful.proposal(), doubtful.data))
	failSync(t, r)
	listed, err := r.Pendings(proof.Prefix{}, proof.BlockID{}, math.MaxUint64, 0)
	if err != nil || len(listed) != 1 || listed[0].Ref() != voted.Ref() {
		t.Fatalf("%d proposals are listed: %v", len(listed), err)
	}
	equal(t, "the bytes", string(must(r.Bytes(voted.Ref()))), string(voted.data))
	wantError(t, r.Sync(), seglog.ErrSync)
}

func TestAProposalThatAFailedSyncHasDroppedHidesNoVote(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	voted, doubtful := w.commit("block", 1, 100), w.commit("block", 2, 100)
	check(r.AddPending(voted.proposal(), voted.data))
	check(r.Sync())
	check(r.AddPending(doubtful.proposal(), doubtful.data))
	failSync(t, r)
	equal(t, "the highest", must(r.Pendings(proof.Prefix{}, proof.BlockID{}, math.MaxUint64, 0))[0].Ref(), voted.Ref())
	equal(t, "the first of the block", must(r.PendingOf(voted.Ref().Block, 1))[0], voted.Ref())
}

func TestWhatWasNeverDurableIsNotShownAfterAFailedSync(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	voted, bare, whole := w.commit("voted", 1, 100), w.commit("bare", 1, 100), w.commit("whole", 1, 100)
	check(r.AddPending(voted.proposal(), voted.data))
	must(r.AddProof(bare.Verified, nil))
	check(r.Sync())
	must(r.AddProof(voted.Verified, nil))
	must(r.AddProof(bare.Verified, bare.data))
	must(r.AddProof(whole.Verified, whole.data))
	must(r.AddProof(w.stamped(whole).Verified, nil)) // it stands in for a proof that is not durable either
	failSync(t, r)
	for _, ref := range []proof.Ref{voted.Ref(), bare.Ref(), whole.Ref()} {
		equal(t, "being unreadable before any read", r.CannotRead(ref), true)
	}
	for _, ref := range []proof.Ref{voted.Ref(), whole.Ref()} {
		_, err := r.Proof(ref)
		wantError(t, err, store.ErrUnreadable)
	}
	for _, ref := range []proof.Ref{bare.Ref(), whole.Ref()} {
		_, err := r.Bytes(ref)
		wantError(t, err, store.ErrUnreadable)
	}
	must(r.Proof(bare.Ref()))
}

func TestASyncedRevisionIsServedThoughTheSyncOfItsStampHasFailed(t *testing.T) {
	failTheSyncOfAStamp(t, inMemory(t, store.Options{}))
}

func TestASyncedRevisionIsServedThoughAFailedSyncHasDroppedItsStampFromTheCache(t *testing.T) {
	if knownbug.Open(t, "store-944", "is not served") {
		return
	}
	r := inMemory(t, store.Options{})
	r.disk.ForgetWhatSyncsFail()
	failTheSyncOfAStamp(t, r)
}

func failTheSyncOfAStamp(t *testing.T, r *rig) {
	w := newWorld()
	saved := w.commit("saved", 1, 100)
	check(r.write(saved))
	check(r.Sync())
	stamped := w.stamped(saved)
	must(r.AddProof(stamped.Verified, nil))
	failSync(t, r)
	if _, err := r.Proof(saved.Ref()); err != nil || !r.has(stamped) && !r.has(saved) {
		t.Fatalf("a synced revision is not served: %v", err)
	}
	r.open()
	r.mustHave(saved)
}

func TestWhatCompactionHasMovedIsServedAfterAFailedSync(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{MaxBytes: 2 << 20})
	kept, _ := fragment(w, r)
	r.reopen() // so that compaction can begin without a sync
	for range 3 {
		check(r.write(w.commit(fmt.Sprint(w.random.Uint64()), 1, 8000)))
	}
	r.disk.FailSyncs(syscall.EIO)
	wantError(t, r.settle(), seglog.ErrSync)
	r.mustHave(kept...)
}

func TestAVoteIsHandedOverThoughTheSyncOfItsProofHasFailed(t *testing.T) {
	if knownbug.Open(t, "store-1053", "neither the vote nor its proof") {
		return
	}
	w, r := newWorld(), inMemory(t, store.Options{})
	voted := w.commit("voted", 1, 100)
	check(r.AddPending(voted.proposal(), voted.data))
	check(r.Sync())
	must(r.AddProof(voted.Verified, nil))
	failSync(t, r)
	if _, err := r.Proof(voted.Ref()); err != nil && len(must(r.Pendings(proof.Prefix{}, proof.BlockID{}, math.MaxUint64, 0))) == 0 {
		t.Errorf("neither the vote nor its proof is served: %v", err)
	}
}
