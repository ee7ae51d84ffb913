package archive

import (
	"encoding/binary"

	"lanternpost.org/lanternpost/proof"
)

// Chunks end where a rolling hash of the content says so, not at fixed offsets.
// An insertion then changes the chunk it falls in, instead of all that follow.
// Readers do not depend on where the cuts are, but changing them would make the
// next add upload every large file again.
const (
	minChunkBytes = 384 << 10
	cutBits       = 17 // a cut comes 128 KiB after the minimum, on average

	// An object's chunks begin with this much more, since a third of what a chunk costs to write does not depend on its size.
	objectLeadBytes = 384 << 10
	// objectChunksAhead is about as many bytes as chunksAhead.
	objectChunksAhead = 10
)

// gear gives each byte a fixed random value.
var gear = func() (table [256]uint64) {
	for i := range table {
		hash := proof.ContentRoot([]byte{byte(i)})
		table[i] = binary.BigEndian.Uint64(hash[:])
	}
	return table
}()

// cut returns the length of the first chunk of data.
func cut(data []byte) int {
	data = data[:min(len(data), proof.MaxBlockBytes)]
	var hash uint64 // of the last 64 bytes: earlier ones have been shifted out
	for i := minChunkBytes; i < len(data); i++ {
		hash = hash<<1 + gear[data[i]]
		if hash>>(64-cutBits) == 0 {
			return i + 1
		}
	}
	return len(data)
}
