package store_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"syscall"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

func failSync(t *testing.T, r *rig) {
	r.disk.FailSyncs(syscall.EIO)
	wantError(t, r.Sync(), seglog.ErrSync)
	r.disk.FailSyncs(nil)
	r.startAnew()
}

func TestAStoreListsItsProposalsForAHandoverAfterAFailedSync(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	voted, doubtful := w.commit("voted", 1, 100), w.commit("doubtful", 1, 100)
	check(r.AddPending(voted.proposal(), voted.data))
	check(r.Sync())
	check(r.AddPending(doubtful.proposal(), doubtful.data))
	failSync(t, r)
	listed, err := r.Pendings(proof.Prefix{}, proof.Ref{}, math.MaxUint64, 0)
	if err != nil || len(listed) != 1 || listed[0].Ref() != voted.Ref() {
		t.Fatalf("%d proposals are listed: %v", len(listed), err)
	}
	equal(t, "the bytes", string(must(r.Bytes(voted.Ref()))), string(voted.data))
}

func TestAProposalThatAFailedSyncHasDroppedHidesNoVote(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	voted, doubtful := w.commit("block", 1, 100), w.commit("block", 2, 100)
	check(r.AddPending(voted.proposal(), voted.data))
	check(r.Sync())
	check(r.AddPending(doubtful.proposal(), doubtful.data))
	failSync(t, r)
	equal(t, "the highest", must(r.Pendings(proof.Prefix{}, proof.Ref{}, math.MaxUint64, 0))[0].Ref(), voted.Ref())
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
	r.disk.FailSyncs(syscall.EIO)
	wantError(t, r.Sync(), seglog.ErrSync)
	r.disk.FailSyncs(nil)
	equal(t, "the health", r.Health(), store.Unreadable)
	for _, ref := range []proof.Ref{voted.Ref(), bare.Ref(), whole.Ref()} {
		equal(t, "being unreadable before any read", r.CannotRead(ref), true)
		equal(t, "being durable", r.Durable(ref), false)
		wantError(t, errorOf(r.Top(ref.Block)), seglog.ErrSync)
		wantError(t, errorOf(r.Proof(ref)), seglog.ErrSync)
		wantError(t, errorOf(r.Bytes(ref)), seglog.ErrSync)
	}
	old := r.Store
	r.startAnew()
	wantError(t, old.Sync(), seglog.ErrSync)
	for _, ref := range []proof.Ref{voted.Ref(), whole.Ref()} {
		wantError(t, errorOf(r.Proof(ref)), store.ErrNotFound)
	}
	equal(t, "having the bytes of the bare proof", must(r.Entry(bare.Ref())).Held, false)
}

func TestASyncedRevisionIsServedThoughTheSyncOfItsStampHasFailed(t *testing.T) {
	failTheSyncOfAStamp(t, inMemory(t, store.Options{}))
}

func TestASyncedRevisionIsServedThoughAFailedSyncHasDroppedItsStampFromTheCache(t *testing.T) {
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
	r.disk.FailSyncs(nil)
	r.startAnew()
	r.mustHave(kept...)
}

func TestAVoteIsHandedOverThoughTheSyncOfItsProofHasFailed(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	voted := w.commit("voted", 1, 100)
	check(r.AddPending(voted.proposal(), voted.data))
	check(r.Sync())
	must(r.AddProof(voted.Verified, nil))
	failSync(t, r)
	if _, err := r.Proof(voted.Ref()); err != nil && len(must(r.Pendings(proof.Prefix{}, proof.Ref{}, math.MaxUint64, 0))) == 0 {
		t.Errorf("neither the vote nor its proof is served: %v", err)
	}
}

// The disk has refused even to cut off what it failed to sync.
func TestAStoreThatOnlyReadsServesWhatWasDurableAndChangesNothing(t *testing.T) {
	w, r := newWorld(), onDisk(t, store.Options{KeepsSpare: true})
	saved, doubtful := w.commit("saved", 1, 100), w.commit("doubtful", 1, 100)
	check(errors.Join(r.write(saved), r.Sync(), r.write(doubtful)))
	resting := copyOf(t, r)
	before := contentsOf(resting.dir)
	resting.options = store.Options{After: r.Trail(), ReadOnly: true, KeepsSpare: true}
	resting.open()
	equal(t, "being full and unwritable", resting.Full() && resting.Health() == store.Unwritable, true)
	wantError(t, resting.write(w.commit("later", 1, 100)), syscall.EROFS)
	resting.persevere()
	resting.mustHave(saved)
	equal(t, "being durable", resting.Durable(saved.Ref()), true)
	wantError(t, errorOf(resting.Proposal(doubtful.Ref())), store.ErrNotFound)
	equal(t, "the id", resting.ID(), r.ID())
	_ = resting.Close()
	equal(t, "whether the folder is as it was", maps.Equal(contentsOf(resting.dir), before), true)

	other := onDisk(t, store.Options{})
	check(other.Close())
	if s, err := store.Open(other.dir, resting.options); err == nil {
		t.Errorf("another store is taken for durable, and closing it gives %v", s.Close())
	}
}
