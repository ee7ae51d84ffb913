package store_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
)

// anHourLater gives upkeep a turn now, and more after an hour.
func (r *rig) anHourLater() error {
	_ = r.settle()
	r.now = r.now.Add(time.Hour)
	return r.settle()
}

func (r *rig) failOneSync() {
	r.disk.FailSyncs(syscall.EIO)
	wantError(r.t, r.Sync(), seglog.ErrSync)
	r.disk.FailSyncs(nil)
}

// A holder must note a release before it drops the copy, so a leave needs the store to write.
func TestAStoreWritesAgainOnceItsDiskSyncsAgain(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	id, doubtful, later := r.ID(), w.commit("doubtful", 1, 100_000), w.commit("later", 1, 100)
	check(r.write(doubtful))
	changes := r.Changes()
	r.disk.FailSyncs(syscall.EIO)
	wantError(t, r.Sync(), seglog.ErrSync)
	wantError(t, r.anHourLater(), seglog.ErrSync)
	r.disk.FailSyncs(nil)
	wantError(t, changes.Sync(), seglog.ErrSync)
	if err := errors.Join(r.anHourLater(), changes.Sync(), r.write(later), r.Sync()); err != nil || r.Full() {
		t.Fatalf("the disk has been well for an hour: %v", err)
	}
	r.mustHave(doubtful, later)
	r.disk.Crash()
	r.open()
	r.mustHave(doubtful, later)
	equal(t, "the id", r.ID(), id)
}

func TestAStoreDoesNotGoOnWithoutWhatAFailedSyncHasDropped(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	doubtful := w.commit("doubtful", 1, 100)
	check(r.write(doubtful))
	r.disk.Corrupt(doubtful.data)
	r.failOneSync()
	wantError(t, r.anHourLater(), seglog.ErrSync)
	wantError(t, r.Sync(), seglog.ErrSync)
}

func TestAPowerCutWhileAStoreGetsOverAFailedSyncLosesNothing(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	saved, doubtful := w.commit("saved", 1, 100), w.commit("doubtful", 1, 8000)
	check(errors.Join(r.write(saved), r.Sync()))
	cutPowerDuring(r, func(f *rig) {
		check(f.write(doubtful))
		f.failOneSync()
	}, (*rig).anHourLater, func(after *rig, finished bool) {
		if after.mustHave(saved); finished {
			after.mustHave(doubtful)
		}
	})
}
