package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/storage/store"
)

// The store has a prune that an earlier release noted only in the index, and one revision that truly lacks its bytes.
func TestAHalfDonePruneIsNoLossIfTheIndexWentBeforeTheConversion(t *testing.T) {
	if knownbug.Open(t, "store-477", "revisions seem to lack their bytes") {
		return
	}
	r := &rig{t: t, dir: releasedStore(t), options: small}
	check(os.RemoveAll(filepath.Join(r.dir, "index")))
	r.open()
	defer r.Close()
	if n := r.Usage().Wanted; n > 1 {
		t.Errorf("%d revisions seem to lack their bytes, and all but one were pruned", n)
	}
}

// A holder must note a release before it drops the copy, so a leave needs the store to write.
func TestAStoreWritesAgainOnceItsDiskSyncsAgain(t *testing.T) {
	if knownbug.Open(t, "store-487", "the disk has been well for an hour") {
		return
	}
	w, r := newWorld(), inMemory(t, store.Options{})
	check(r.write(w.commit("doubtful", 1, 100)))
	r.disk.FailSyncs(errors.New("the disk is unwell"))
	equal(t, "whether the sync failed", r.Sync() != nil, true)
	r.disk.FailSyncs(nil)
	r.now = w.Now.Std().Add(time.Hour)
	_ = r.settle()
	if err := errors.Join(r.write(w.commit("later", 1, 100)), r.Sync()); err != nil {
		t.Errorf("the disk has been well for an hour: %v", err)
	}
}
