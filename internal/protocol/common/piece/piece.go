// Package piece cuts a revision into pieces that each prove themselves, and
// tells package gather how to get them from untrusted sources.
//
// A block's content root is a BLAKE3 hash, and so the root of a Merkle tree. A
// piece is one of its subtrees, and travels with the hashes of all the others.
package piece

import (
	"encoding/binary"
	"math/bits"

	"lukechampine.com/blake3/guts"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// Count returns the number of pieces in size bytes.
func Count(size uint32) int { return int((int64(size) + wire.PieceBytes - 1) / wire.PieceBytes) }

// Cut returns the pieces of a proposal's content. They alias it.
func Cut(p *proof.Proposal, content []byte) []*wire.Piece {
	pieces := make([]*wire.Piece, Count(uint32(len(content))))
	var hashes []proof.Hash
	if len(pieces) > 1 {
		hashes = make([]proof.Hash, len(pieces))
	}
	for i := range pieces {
		bytes := content[i*wire.PieceBytes : min((i+1)*wire.PieceBytes, len(content))]
		pieces[i] = &wire.Piece{Proposal: *p, Hashes: hashes, Bytes: bytes}
		if hashes != nil {
			hashes[i] = hashAt(i*wire.PieceBytes, bytes)
		}
	}
	return pieces
}

// Matches reports whether p is the index'th piece of the proposal that ref names.
// Whether that proposal is proven is another question.
func Matches(p *wire.Piece, ref proof.Ref, index int) bool {
	size, count := int(p.Proposal.Size), Count(p.Proposal.Size)
	switch {
	case p.Proposal.Size > proof.MaxBlockBytes || index >= count || len(p.Bytes) != min(size-index*wire.PieceBytes, wire.PieceBytes) || p.Proposal.Ref() != ref:
		return false
	case count == 1:
		return len(p.Hashes) == 0 && p.Proposal.CheckContent(p.Bytes) == nil
	}
	return len(p.Hashes) == count && join(p.Hashes, guts.FlagRoot) == p.Proposal.Content && hashAt(index*wire.PieceBytes, p.Bytes) == p.Hashes[index]
}

// hashAt returns the chaining value of the subtree over the bytes at an offset.
func hashAt(offset int, bytes []byte) proof.Hash {
	const stride = guts.MaxSIMD * guts.ChunkSize
	hashes := make([]proof.Hash, 0, wire.PieceBytes/stride)
	for at := 0; at < len(bytes); at += stride {
		chunk := uint64(offset+at) / guts.ChunkSize
		hashes = append(hashes, output(guts.CompressSlice(bytes[at:min(at+stride, len(bytes))], &guts.IV, chunk, 0)))
	}
	return join(hashes, 0)
}

// join returns the hash over adjacent subtrees. BLAKE3 puts on the left the
// greatest power of two that leaves something for the right.
func join(hashes []proof.Hash, flags uint32) proof.Hash {
	if len(hashes) == 1 {
		return hashes[0]
	}
	left := 1 << (bits.Len(uint(len(hashes)-1)) - 1)
	return output(guts.ParentNode(words(join(hashes[:left], 0)), words(join(hashes[left:], 0)), &guts.IV, flags))
}

func output(n guts.Node) (h proof.Hash) {
	for i, word := range guts.ChainingValue(n) {
		binary.LittleEndian.PutUint32(h[4*i:], word)
	}
	return h
}

func words(h proof.Hash) (w [8]uint32) {
	for i := range w {
		w[i] = binary.LittleEndian.Uint32(h[4*i:])
	}
	return w
}
