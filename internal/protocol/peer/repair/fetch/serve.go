package fetch

import (
	"fmt"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/wire"
)

// maxServing is how many revisions are kept in memory while they leave in pieces.
const maxServing = 16

func (r *Fetcher) ServeBlocks(m *wire.FetchBlocks) (*wire.Blocks, error) {
	blocks, total := make([]wire.Bytes, len(m.Refs)), 0
	for i, ref := range m.Refs {
		bytes, err := r.Bytes(ref)
		if err != nil && !core.Gone(err) {
			return nil, err
		}
		total += len(bytes)
		if total > flow.PartBytes {
			return nil, fmt.Errorf("%w: more bytes than one reply can carry", wire.ErrInvalid)
		}
		blocks[i].Bytes = bytes
	}
	return &wire.Blocks{Blocks: blocks}, nil
}

// ServePiece keeps a revision in memory until its last piece has left, so as to read and check it once.
func (r *Fetcher) ServePiece(m *wire.CopyPiece) (*wire.Piece, error) {
	pieces, ok := r.serving.Get(m.Ref)
	if !ok {
		proposal, err := r.Store.Proposal(m.Ref)
		var bytes []byte
		if err == nil {
			bytes, err = r.Bytes(m.Ref)
		}
		if core.Gone(err) {
			return nil, wire.ErrMissing
		} else if err != nil {
			return nil, err
		}
		pieces = piece.Cut(proposal, bytes)
		r.serving.Put(m.Ref, pieces)
	}
	if m.Index >= len(pieces)-1 {
		r.serving.Delete(m.Ref)
	}
	if m.Index >= len(pieces) {
		return nil, fmt.Errorf("%w: no such piece", wire.ErrInvalid)
	}
	return pieces[m.Index], nil
}
