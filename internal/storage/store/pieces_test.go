package store_test

import (
	"bytes"
	"testing"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// readPieces returns how many bytes of the log it has taken to read each piece of c by itself, as its members would between them.
func (r *rig) readPieces(c commit) (read int) {
	r.t.Helper()
	r.disk.FailReads(func(_ string, _ int64, n int) error {
		read += n
		return nil
	})
	defer r.disk.FailReads(nil)
	var joined []byte
	for index := range wire.PieceCount(uint32(len(c.data))) {
		p := r.Piece(c.Ref(), index)
		if p == nil || !p.Is(index) || p.Proposal.Ref() != c.Ref() {
			r.t.Fatalf("piece %d of %d bytes is missing or wrong", index, len(c.data))
		}
		joined = append(joined, p.Bytes...)
	}
	if !bytes.Equal(joined, c.data) || r.Piece(c.Ref(), wire.MaxPieces) != nil {
		r.t.Error("the pieces are not the block")
	}
	return read
}

func TestABlocksPiecesTakeItFromDiskOnce(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	written, repaired := w.commit("atlas", 1, proof.MaxBlockBytes), w.commit("folio", 1, wire.PieceBytes+1)
	check(r.write(written))
	must(r.AddProof(repaired.Verified, nil))
	must(r.AddBytes(repaired.Ref(), repaired.data))
	for _, step := range []func(){func() {}, r.reopen, r.rebuild} {
		step()
		for _, c := range []commit{written, repaired} {
			read := r.readPieces(c)
			if t.Logf("%d bytes for %d", read, len(c.data)); read > len(c.data)*21/20 {
				t.Error("that is too many")
			}
		}
	}
}

func TestPiecesCanStillBeReadAloneAfterACompaction(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	kept, dropped := w.commit("atlas", 1, 3*wire.PieceBytes), w.commit("folio", 1, proof.MaxBlockBytes)
	check(r.write(kept))
	check(r.write(dropped))
	before := r.disk.Files()
	check(r.Remove(dropped.Ref()))
	check(r.settle())
	if after := r.disk.Files(); after[0] == before[0] {
		t.Fatalf("%v were not compacted", after)
	}
	r.readPieces(kept)
}

func TestDamageToAPieceOrItsHashesIsNeverServed(t *testing.T) {
	w, r := newWorld(), inMemory(t, store.Options{})
	c, other := w.commit("atlas", 1, 3*wire.PieceBytes), w.commit("folio", 1, 3*wire.PieceBytes)
	check(r.write(c))
	check(r.write(other))

	r.corrupt(c.data[wire.PieceBytes:][:32])
	if r.Piece(c.Ref(), 0) == nil || r.Piece(c.Ref(), 1) != nil {
		t.Error("the sound piece was not served, or the damaged one was")
	}
	wantError(t, errorOf(r.Bytes(c.Ref())), store.ErrCorrupt)

	id := r.ID()
	r.corrupt(wire.PieceHashes(other.data)[2][:])
	if r.Piece(other.Ref(), 0) != nil {
		t.Error("a piece was served with false hashes")
	}
	r.rebuild()
	r.mustHave(other)
	equal(t, "the store's id", r.ID(), id)
}
