package store_test

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"os"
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

// Notes say what a store has dropped, set aside or pruned.
func TestAWronglyMendedNoteIsNotBelieved(t *testing.T) {
	t.Parallel()
	const key, value = "a long enough key", "and its true value"
	r := inMemory(t, store.Options{})
	check(errors.Join(r.SetNote(key, []byte(value)), r.Sync(), r.SetNote("later", []byte{1}), r.Sync()))
	for at := range len(key+value) - len(passesForOneByte) {
		for _, mask := range [][]byte{passesForOneByte, {1}} {
			f := r.fork(func(d *storetest.Disk) { equal(t, "finding the note", d.Garble([]byte(key), at, mask), true) })
			got, _ := f.Note(key)
			if right, kept := string(got) == value, f.ID() == r.ID(); right != kept || kept != (len(mask) == 1) {
				t.Fatalf("%d damaged bytes at %d: the note is %q, and that the id is kept is %v", len(mask), at, got, kept)
			}
		}
	}
}

func TestAWronglyMendedRecordDoesNotEndTheReadingOfRemains(t *testing.T) {
	w, r := newWorld(), onDisk(t, store.Options{})
	first, second := w.commit("minutes", 1, 100), w.commit("atlas", 1, 100)
	must(r.AddProof(first.Verified, first.data))
	must(r.AddProof(second.Verified, second.data))
	check(r.Close())
	path, encoded := r.segments()[0], codec.Encode(first.proposal())
	whole := must(os.ReadFile(path))
	for at := range len(encoded) - len(passesForOneByte) {
		garbled := slices.Clone(whole)
		part := garbled[bytes.Index(whole, encoded)+at:]
		subtle.XORBytes(part, part, passesForOneByte)
		check(os.WriteFile(path, garbled, 0o600))
		remains, err := store.ReadRemains(r.dir, w.Owner.Key(), store.NewParts())
		if err != nil {
			t.Fatalf("damage at %d: %v", at, err)
		}
		if proofs, _ := remains.Proofs(); len(proofs) != 1 || proofs[0].Proposal.Ref() != second.Ref() || remains.Flaws != 1 {
			t.Fatalf("damage at %d: it finds %d proofs and %d flaws", at, len(proofs), remains.Flaws)
		}
	}
}
