package store_test

import (
	"errors"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/proof"
)

// The first five bytes are the checksum's own polynomial, which changes no checksum. So the log finds the sixth, and no other.
var passesForOneByte = []byte{0xf1, 0x76, 0xec, 0x05, 0x01, 0x40}

func TestAWronglyMendedRecordIsNeitherFatalNorBelieved(t *testing.T) {
	t.Parallel()
	w, r := newWorld(), inMemory(t, store.Options{})
	first, second := w.commit("minutes", 1, 100), w.commit("minutes", 2, 100, keepFrom(1))
	must(r.AddProof(first.Verified, first.data))
	must(r.AddProof(second.Verified, second.data))
	check(errors.Join(r.Sync(), r.SetNote("later", []byte{1}), r.Sync()))
	encoded := slices.Concat(codec.Encode(second.proposal()), codec.Encode(&second.Proof().Votes))
	for at := range len(encoded) + 4 { // and on into the name of the charter
		f := r.fork(func(d *storetest.Disk) {
			equal(t, "finding the record", d.Garble(encoded, at, passesForOneByte), true)
		})
		f.mustHave(first)
		for _, e := range must(f.Scan(proof.Prefix{}, proof.Ref{}, 0)) {
			if e.Ref != first.Ref() && e.Ref != second.Ref() {
				t.Fatalf("damage at %d: the store has %v, which nobody wrote", at, e.Ref)
			}
		}
		if !f.has(second) && f.ID() == r.ID() && len(f.Lost(proof.Prefix{})) == 0 {
			t.Fatalf("damage at %d: a revision has gone in silence", at)
		}
	}
}
