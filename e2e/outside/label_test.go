package outside

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"strconv"
)

// label returns the block that add tries first for a folder's label, as the specification of folders gives it.
func (n *network) label(folder string) string {
	collection, err := hex.DecodeString(n.Collection)
	must(n.t, err)
	pattern := func(name string) uint16 {
		id := sha256.Sum256([]byte("lanternpost/block\x00" + string(collection) + name))
		return binary.BigEndian.Uint16(id[:]) % (1 << 14)
	}
	const shelf = ".lanternpost/labels/"
	for number, want := 0, pattern(shelf); ; number++ {
		if name := shelf + folder + " #" + strconv.Itoa(number); pattern(name) == want {
			return name
		}
	}
}
