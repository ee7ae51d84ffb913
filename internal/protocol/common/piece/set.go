package piece

import (
	"errors"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/gather"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// ErrEmpty is the failure of a source that sends a piece with no bytes. One that sends wrong bytes fails with proof.ErrContent.
var ErrEmpty = errors.New("it sends no bytes")

// A Set is the pieces of one revision, as they are gathered.
type Set struct {
	*gather.Parts

	ref    proof.Ref
	size   uint32
	pieces []*wire.Piece
}

// NewSet returns an empty set with no sources. Size is at most proof.MaxBlockBytes.
func NewSet(link rpc.Link, peers *flow.Peers, ref proof.Ref, size uint32) *Set {
	s := &Set{ref: ref, size: size, pieces: make([]*wire.Piece, Count(size))}
	s.Parts = gather.New(link, peers, s, slices.Collect(wire.FirstPieces(len(s.pieces)).All())...)
	return s
}

// Request implements [gather.Job].
func (s *Set) Request(index int) (wire.Message, int) {
	return &wire.FetchPiece{Ref: s.ref, Index: index}, min(int(s.size)-index*wire.PieceBytes, wire.PieceBytes)
}

// Accept implements [gather.Job].
func (s *Set) Accept(index int, a rpc.Answer) error {
	p, err := rpc.As[*wire.Piece](a)
	switch {
	case rpc.Is[*wire.Guess](a.Request) && (err != nil || p.Proposal.Ref() != s.ref):
		return gather.ErrWrongGuess
	case err != nil:
		return err
	case len(p.Bytes) == 0:
		return ErrEmpty
	case p.Proposal.Size != s.size || !Matches(p, s.ref, index):
		return fmt.Errorf("piece %d: %w", index, proof.ErrContent)
	}
	s.pieces[index] = p
	return nil
}

// Bytes returns the content, once every piece has come.
func (s *Set) Bytes() []byte {
	bytes := make([]byte, 0, s.size)
	for _, p := range s.pieces {
		bytes = append(bytes, p.Bytes...)
	}
	return bytes
}
