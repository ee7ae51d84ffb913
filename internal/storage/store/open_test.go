package store_test

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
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

func TestListingOneCollectionDoesNotPushOutTheNamesOfAnother(t *testing.T) {
	if knownbug.Open(t, "store-484", "the names were read from the log again") {
		return
	}
	r, template := inMemory(t, store.Options{}), newWorldOf(5, 7).commit("template", 1, 1)
	r.LimitNameMemory(8000) // for about 150 names
	for _, collection := range []proof.Key{{1}, {2}} {
		addBlocks(r, template, collection, "", 100)
	}
	check(r.settle())
	readsToList := func(collection proof.Key) (reads int) {
		r.disk.FailReads(func(string, int64, int) error { reads++; return nil })
		defer r.disk.FailReads(nil)
		must(r.names(collection, proof.Prefix{}, "", "", 0))
		return reads
	}
	readsToList(proof.Key{1})
	alone := readsToList(proof.Key{1})
	readsToList(proof.Key{2})
	if reads := readsToList(proof.Key{1}); reads > alone+10 {
		t.Errorf("after a stranger's listing, the names were read from the log again, in %d reads and not %d", reads, alone)
	}
}
