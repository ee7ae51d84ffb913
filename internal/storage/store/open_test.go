package store_test

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
)

// The store has a prune that an earlier release noted only in the index, and one revision that truly lacks its bytes.
func TestAHalfDonePruneIsNoLossIfTheIndexWentBeforeTheConversion(t *testing.T) {
	if knownbug.Limit(t, "store-477", "revisions seem to lack their bytes") {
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
