// Package piece cuts a revision into pieces that each prove themselves, and
// tells package gather how to get them from untrusted sources.
//
// A piece is a subtree of the block's hash tree, and travels with the hashes of all the others.
package piece

import (
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// Count returns the number of pieces in size bytes.
func Count(size uint32) int { return wire.PieceCount(size) }

// Cut returns the pieces of a proposal's content. They alias it.
func Cut(p *proof.Proposal, content []byte) []*wire.Piece {
	pieces, hashes := make([]*wire.Piece, Count(uint32(len(content)))), wire.PieceHashes(content)
	for i := range pieces {
		pieces[i] = &wire.Piece{Proposal: *p, Hashes: hashes, Bytes: content[i*wire.PieceBytes : min((i+1)*wire.PieceBytes, len(content))]}
	}
	return pieces
}

// Matches reports whether p is the index'th piece of the proposal that ref names.
// Whether that proposal is proven is another question.
func Matches(p *wire.Piece, ref proof.Ref, index int) bool {
	return p.Proposal.Ref() == ref && p.Is(index)
}
