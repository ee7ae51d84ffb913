package store

import (
	"encoding/binary"

	"lanternpost.org/lanternpost/proof"
)

const (
	// filterBits, which take 128 KiB, mistake 1 block in 100 for a known one at a usual peer.
	filterBits = 1 << 20
	// Beyond maxFiltered blocks the filter rules out too few to be worth a longer start.
	maxFiltered = filterBits / 4
	// An index beyond this size is taken to have more than that, so that a start need not read them to find out.
	maxFilteredIndexBytes = 1 << 30
)

// A bloomFilter knows which blocks have a head. Every first write and every
// repaired copy is of a block that has none, which the index is slow to find out.
// Blocks leave it only at a restart. A nil filter rules nothing out.
type bloomFilter [filterBits / 64]uint64

// place returns a block's word, and its three bits there.
func (f *bloomFilter) place(block proof.BlockID) (word *uint64, bits uint64) {
	h := binary.LittleEndian.Uint64(block[16:]) // an id is a hash, though a cohort's share their first bytes
	return &f[h%uint64(len(f))], 1<<(h>>58) | 1<<(h>>52%64) | 1<<(h>>46%64)
}

func (f *bloomFilter) add(block proof.BlockID) {
	if f != nil {
		word, bits := f.place(block)
		*word |= bits
	}
}

func (f *bloomFilter) lacks(block proof.BlockID) bool {
	if f == nil {
		return false
	}
	word, bits := f.place(block)
	return *word&bits != bits
}

// readFilter returns the filter of the index. Should the walk fail, so does every use of the index.
func (s *Store) readFilter() *bloomFilter {
	if s.index.SavedBytes() > maxFilteredIndexBytes {
		return nil
	}
	f, blocks := new(bloomFilter), 0
	for key := range s.index.Walk(headSpace.all()) {
		blocks++
		if blocks > maxFiltered {
			return nil
		}
		f.add(proof.BlockID(key[1:]))
	}
	return f
}
