package wire

import (
	"lukechampine.com/blake3/guts"

	"lanternpost.org/lanternpost/internal/base/subtree"
	"lanternpost.org/lanternpost/proof"
)

// A block's content root is a BLAKE3 hash, and so the root of a Merkle tree. A piece is one of its subtrees.

// PieceCount returns the number of pieces in size bytes.
func PieceCount(size uint32) int { return int((int64(size) + PieceBytes - 1) / PieceBytes) }

// PieceHashes returns [Piece.Hashes] for some content.
func PieceHashes(content []byte) (hashes []proof.Hash) {
	for at := 0; at < len(content) && len(content) > PieceBytes; at += PieceBytes {
		hashes = append(hashes, subtree.At(at, content[at:min(at+PieceBytes, len(content))]))
	}
	return hashes
}

// Is reports whether m is the index'th piece of its proposal.
func (m *Piece) Is(index int) bool {
	size, count := int(m.Proposal.Size), PieceCount(m.Proposal.Size)
	switch {
	case m.Proposal.Size > proof.MaxBlockBytes || index >= count || len(m.Bytes) != min(size-index*PieceBytes, PieceBytes):
		return false
	case count == 1:
		return len(m.Hashes) == 0 && m.Proposal.CheckContent(m.Bytes) == nil
	}
	return len(m.Hashes) == count && subtree.Join(m.Hashes, guts.FlagRoot) == m.Proposal.Content && subtree.At(index*PieceBytes, m.Bytes) == m.Hashes[index]
}
