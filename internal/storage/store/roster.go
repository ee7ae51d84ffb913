package store

import (
	"encoding/binary"

	"lanternpost.org/lanternpost/proof"
)

const (
	// rosterBits, which take 128 KiB, mistake 1 block in 100 for a known one at a usual peer.
	rosterBits = 1 << 20
	// Beyond maxRostered blocks a roster rules out too few to be worth a longer start.
	maxRostered = rosterBits / 4
)

// A roster is a Bloom filter of the blocks that have a head. Every first write and every
// repaired copy is of a block that has none, which the index is slow to find out.
// Blocks leave it only at a restart. A nil roster rules nothing out.
type roster [rosterBits / 64]uint64

// place returns a block's word, and its three bits there.
func (r *roster) place(block proof.BlockID) (word *uint64, bits uint64) {
	h := binary.LittleEndian.Uint64(block[16:]) // an id is a hash, though a cohort's share their first bytes
	return &r[h%uint64(len(r))], 1<<(h>>58) | 1<<(h>>52%64) | 1<<(h>>46%64)
}

func (r *roster) add(block proof.BlockID) {
	if r != nil {
		word, bits := r.place(block)
		*word |= bits
	}
}

func (r *roster) lacks(block proof.BlockID) bool {
	if r == nil {
		return false
	}
	word, bits := r.place(block)
	return *word&bits != bits
}

// readRoster returns the roster of the index. Should the walk fail, so does every use of the index.
func (s *Store) readRoster() *roster {
	r, blocks := new(roster), 0
	for key := range s.index.Walk(headShelf.all()) {
		blocks++
		if blocks > maxRostered {
			return nil
		}
		r.add(proof.BlockID(key[1:]))
	}
	return r
}
