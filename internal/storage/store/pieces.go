package store

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A piece travels with the hashes of all the others, so to serve one would take reading them all. Those hashes are therefore
// written right after each long body. The index does not know of them, and nothing depends on them: what is
// found there is used only if it adds up to the proposal's content root. See journal/cold-pieces.md.

// A hashesRecord has the hashes of the pieces of the body before it as its own body.
type hashesRecord struct{ count uint8 }

// hashesAfter is how far they lie beyond the end of that body.
const hashesAfter = seglog.HeaderBytes + 1

func (*hashesRecord) kind() seglog.Kind          { return kindHashes }
func (r *hashesRecord) Code(c *codec.Coder)      { codec.Uint(c, &r.count) }
func (*hashesRecord) apply(*Store, seglog.Place) {}

// appendHashes follows a body that has just been appended. If the log refuses them, that body's pieces only cost more to serve.
func (s *Store) appendHashes(body []byte) {
	var joined []byte
	hashes := wire.PieceHashes(body)
	for _, hash := range hashes {
		joined = append(joined, hash[:]...)
	}
	if len(hashes) > 0 {
		_ = s.append(&hashesRecord{uint8(len(hashes))}, joined)
	}
}

// Piece returns a piece of a proposal, pending or proven, without reading the others. It returns nil if it cannot, for
// whatever reason: the bytes may have been stored without hashes, or be damaged, or have just been moved. [Store.Bytes] then tells.
func (s *Store) Piece(ref proof.Ref, index int) *wire.Piece {
	src, err := view(s, func() (source, error) { return s.find(ref) })
	count := wire.PieceCount(src.size)
	if err != nil || !src.held() || count < 2 || index >= count {
		return nil
	}
	proposal, err := src.proposal()
	if err != nil {
		return nil
	}
	from, hashes := uint32(index*wire.PieceBytes), make([]byte, count*len(proof.Hash{}))
	p := &wire.Piece{Proposal: *proposal, Hashes: make([]proof.Hash, count), Bytes: make([]byte, min(src.size-from, wire.PieceBytes))}
	if !src.log.Peek(src.body.Segment, src.body.Offset+src.body.Length+hashesAfter, hashes) || !src.log.Peek(src.body.Segment, src.body.Offset+from, p.Bytes) {
		return nil
	}
	for i := range p.Hashes {
		hashes = hashes[copy(p.Hashes[i][:], hashes):]
	}
	if !p.Is(index) {
		return nil
	}
	return p
}
