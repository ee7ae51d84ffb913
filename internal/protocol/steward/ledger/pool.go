package ledger

import (
	"math/bits"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A pool is the peers that can be given a seat.
type pool struct {
	ring
	peers           int
	weight          int64              // the sum of theirs
	weights, grants histogram          // of what they have, and of what their invitations vouch for
	sponsors        map[proof.Hash]int // how many of them each has
	vouched         int                // how many of them count towards a split

	// These are zero below level 7, where every peer has as many points.
	pointWeight int64 // that buys one point on the ring; a power of two
	sharedOutAt int64 // the whole weight when every peer's share was last looked at
}

func (pl *pool) size() int { return pl.peers }

// count adds p to the totals, or with a sign of -1 takes it out.
func (s *State) count(p *peer, sign int) {
	if sign > 0 {
		p.weight, p.grantedWeight = s.weigh(p.capacity()), s.weigh(p.granted)
	}
	if !p.Leaving {
		s.census[p.Presence] += sign
	}
	if p.live() {
		s.copying += sign * p.copying
	}
	if p.seatable() {
		s.pool.peers += sign
		s.pool.weight += int64(sign) * p.weight
		s.pool.weights.count(p.weight, sign)
		s.pool.grants.count(p.grantedWeight, sign)
		s.pool.vouch(p.sponsor, sign)
	}
}

const (
	// pointsPerPeer is how many points each peer has below level 7.
	pointsPerPeer = 16
	// meanPoints is about the least that they have on average from level 7. It is no less
	// than a peer's usual number of seats, so that it meets other peers in each.
	meanPoints = 12
)

// pointsFor returns how many of its points p has on the ring. They are always the first of those that its lot
// gives it. So by claiming less, or more again, it can only give up points and have the same ones back.
func (s *State) pointsFor(p *peer) int {
	switch unit := s.pool.pointWeight; {
	case !p.seatable():
		return 0
	case unit == 0:
		return pointsPerPeer
	default:
		enough := int64(max(4<<s.depth, 1024)) // to be a candidate everywhere, if its share is that large
		return int(min(max((p.weight+unit/2)/unit, 1), enough))
	}
}

// idealPointWeight would make three points for every two seats, or meanPoints for each peer if that is more.
func (s *State) idealPointWeight() int64 {
	n := s.genesis.CohortSize
	points := max(meanPoints*s.pool.size(), 3*n<<s.depth/2)
	return max(s.wholeWeight()*int64(min(n, s.pool.size()))/int64(points), 1)
}

// placeOnRing gives p the points that it should have now. Every peer's change only when the
// ideal has moved well past the next power of two, so that no few peers can tip it to and fro.
func (s *State) placeOnRing(p *peer) {
	if s.Level() >= record.Level7 {
		if ideal, unit := s.idealPointWeight(), s.pool.pointWeight; 5*max(ideal, unit) > 8*min(ideal, unit) {
			s.rescale()
			return
		}
	}
	s.pool.set(p, s.pointsFor(p))
}

// rescale takes the power of two that is nearest to the ideal.
func (s *State) rescale() {
	if s.Level() >= record.Level7 {
		s.pool.pointWeight = 1 << (bits.Len64(uint64(s.idealPointWeight()*1414/1000)) - 1)
		s.pool.rebuild(s.roll, s.pointsFor)
	}
}

// reweigh is for a network that has just been raised to level 7.
func (s *State) reweigh() {
	for _, p := range s.roll {
		s.count(p, -1)
		s.count(p, +1)
	}
	s.rescale()
}

func (im *image) codeShares(c *codec.Coder) {
	codec.Uint(c, &im.pool.pointWeight)
	codec.Uint(c, &im.pool.sharedOutAt)
	for _, p := range im.roll {
		codec.Uint(c, &p.behindNumber)
		codec.List(c, &p.behind, record.MaxReady)
		codec.Uint(c, &p.copying)
		codec.Uint(c, &p.begun)
		codec.Uint(c, &p.begunAt)
	}
}
