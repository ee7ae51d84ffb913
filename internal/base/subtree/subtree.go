// Package subtree hashes parts of a BLAKE3 tree.
package subtree

import (
	"encoding/binary"
	"math/bits"

	"lukechampine.com/blake3/guts"
)

// At returns the chaining value of the subtree over the bytes at an offset.
func At(offset int, bytes []byte) [32]byte {
	const stride = guts.MaxSIMD * guts.ChunkSize
	hashes := make([][32]byte, 0, (len(bytes)+stride-1)/stride)
	for at := 0; at < len(bytes); at += stride {
		chunk := uint64(offset+at) / guts.ChunkSize
		hashes = append(hashes, output(guts.CompressSlice(bytes[at:min(at+stride, len(bytes))], &guts.IV, chunk, 0)))
	}
	return Join(hashes, 0)
}

// Join returns the hash over adjacent subtrees. BLAKE3 puts on the left the
// greatest power of two that leaves something for the right.
func Join[H ~[32]byte](hashes []H, flags uint32) H {
	if len(hashes) == 1 {
		return hashes[0]
	}
	left := 1 << (bits.Len(uint(len(hashes)-1)) - 1)
	return output(guts.ParentNode(words(Join(hashes[:left], 0)), words(Join(hashes[left:], 0)), &guts.IV, flags))
}

func output(n guts.Node) (h [32]byte) {
	for i, word := range guts.ChainingValue(n) {
		binary.LittleEndian.PutUint32(h[4*i:], word)
	}
	return h
}

func words(h [32]byte) (w [8]uint32) {
	for i := range w {
		w[i] = binary.LittleEndian.Uint32(h[4*i:])
	}
	return w
}
