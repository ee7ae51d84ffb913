package store_test

import (
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/storage/store"
)

// Half of each file is erased, and what others have left free holds one block, but not the rest of any file.
func TestAStoreFreesErasedBytesThoughNoFileCanBeRewrittenWhole(t *testing.T) {
	if knownbug.Open(t, "store-7413", "the erased bytes are not freed") {
		return
	}
	w, r := newWorld(), inMemory(t, store.Options{})
	r.disk.SetCapacity(32e6)
	blocks := r.fill(w, 100_000)
	for i := 0; i < len(blocks)-20; i += 2 {
		check(r.write(w.commit(blocks[i].proposal().Name, 2, 0, deleted, keepFrom(2))))
	}
	r.reopen()
	before := r.Usage().Bytes
	r.disk.SetCapacity(before + 200_000)
	for range 5 {
		check(r.settle())
	}
	if after := r.Usage().Bytes; after > before*2/3 {
		t.Errorf("the erased bytes are not freed: it has gone from %d bytes to %d", before, after)
	}
}
