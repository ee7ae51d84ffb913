package ledger

import (
	"cmp"
	"math/bits"
	"slices"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

const (
	// Below level 7 a peer's weight is its capacity in units, up to a limit.
	unitBytes = 8 << 30
	maxWeight = 16

	// From level 7 it is the capacity in MiB, between limits that keep the arithmetic exact enough and within 64 bits.
	weightBytes                 = 1 << 20
	leastCapacity, mostCapacity = 16 << 20, 1 << 50
	// weightBits are kept of it. That loses under 2%, and leaves few different weights.
	weightBits = 7

	// defaultCapacity is what a peer is taken to have if its invitation does not say.
	defaultCapacity = 4 * unitBytes
)

// capacity is what p's inviter has vouched for, or less if p says that it has less.
func (p *peer) capacity() int64 { return p.CountedCapacity(p.granted) }

func (s *State) weigh(capacity int64) int64 {
	if s.Level() < record.Level7 {
		return min(max(capacity/unitBytes, 1), maxWeight)
	}
	weight := min(max(capacity, leastCapacity), mostCapacity) / weightBytes
	dropped := max(bits.Len64(uint64(weight))-weightBits, 0)
	return weight >> dropped << dropped
}

// A histogram counts peers by weight, the lightest first.
type histogram []bar

type bar struct {
	weight int64
	peers  int
}

// count adds a peer, or with a sign of -1 takes one out.
func (h *histogram) count(weight int64, sign int) {
	i, found := slices.BinarySearchFunc(*h, weight, func(b bar, w int64) int { return cmp.Compare(b.weight, w) })
	if !found {
		*h = slices.Insert(*h, i, bar{weight: weight})
	}
	if (*h)[i].peers += sign; (*h)[i].peers == 0 {
		*h = slices.Delete(*h, i, i+1)
	}
}

// wholeWeight returns the weight whose share is a seat in every cohort. That is one n'th of all
// the weight, unless some peers have more than that: the rest of their disks is of no use.
func (s *State) wholeWeight() int64 {
	rest, seats := s.pool.weight, int64(max(min(s.genesis.CohortSize, s.pool.size()), 1))
	for _, b := range slices.Backward(s.pool.weights) {
		if b.weight*seats <= rest {
			break
		}
		rest, seats = rest-b.weight*int64(b.peers), seats-int64(b.peers)
	}
	return max(rest/seats, 1)
}

// breadth returns how much of the id space lies under a prefix of a length.
// Loads are sums of breadths, so that a split changes nobody's.
func breadth(length uint8) int { return 1 << (proof.MaxPrefixBits - length) }

// fairLoad returns p's share, by weight, of all seats.
func (s *State) fairLoad(p *peer) int {
	if s.Level() < record.Level7 {
		return int(int64(breadth(0)*s.genesis.CohortSize) * p.weight / s.pool.weight)
	}
	whole := s.wholeWeight()
	return int(int64(breadth(0)) * min(p.weight, whole) / whole)
}

// Worth returns what a heartbeat tells a peer of its share.
func (s *State) Worth(id proof.Key) wire.Worth {
	p, unit := s.peers[id], int64(weightBytes)
	if p == nil {
		return wire.Worth{}
	} else if s.Level() < record.Level7 {
		unit = unitBytes
	}
	return wire.Worth{SeatsBytes: int64(p.load) * s.wholeWeight() / int64(breadth(0)) * unit, VouchedBytes: p.granted}
}

// brimming reports whether p has as many seats as one peer can run, whatever its disk.
func (s *State) brimming(p *peer) bool {
	return s.Level() >= record.Level7 && len(p.seats) >= wire.MaxSeats
}

// compareLoad compares what p and q would carry for their weights with dp and dq more.
func compareLoad(p *peer, dp int, q *peer, dq int) int {
	return cmp.Compare(int64(p.load+dp)*q.weight, int64(q.load+dq)*p.weight)
}
