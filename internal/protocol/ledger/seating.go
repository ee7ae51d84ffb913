package ledger

import (
	"cmp"
	"iter"
	"math/bits"
	"math/rand/v2"
	"slices"

	"lanternpost.org/lanternpost/proof"
)

const (
	// A peer's weight is its capacity in units. Nobody can check a claim of
	// capacity, so the cap bounds what a false one wins.
	unitBytes     = 8 << 30
	maxWeight     = 16
	defaultWeight = 4

	// A vacancy goes to the best of a few peers drawn at random, or of more if
	// none of those is fit.
	choices    = 32
	maxChoices = 256

	splitsPerHeartbeat = 256
)

func (p *peer) weight() int {
	if p.Capacity == 0 {
		return defaultWeight
	}
	return int(min(max(p.Capacity/unitBytes, 1), maxWeight))
}

// A pool is the peers that can be given a seat. Each stays in its slot while
// others come and go, so that nobody steers a draw by coming or going.
type pool struct {
	slots  []*peer
	free   []int
	weight int
}

func (pl *pool) size() int { return len(pl.slots) - len(pl.free) }

func (pl *pool) add(p *peer) {
	if last := len(pl.free) - 1; last >= 0 {
		p.slot, pl.free = pl.free[last], pl.free[:last]
		pl.slots[p.slot] = p
	} else {
		p.slot, pl.slots = len(pl.slots), append(pl.slots, p)
	}
}

func (pl *pool) remove(p *peer) { pl.slots[p.slot], pl.free = nil, append(pl.free, p.slot) }

// sample yields peers at random: each once if they are few, else without end.
func (pl *pool) sample(dice *rand.ChaCha8) iter.Seq[*peer] {
	mask := uint64(1)<<bits.Len(uint(len(pl.slots))) - 1
	return func(yield func(*peer) bool) {
		few := pl.size() <= choices
		var seen []*peer
		for !few || len(seen) < pl.size() {
			i := dice.Uint64() & mask
			if i >= uint64(len(pl.slots)) || pl.slots[i] == nil || slices.Contains(seen, pl.slots[i]) {
				continue
			}
			if few {
				seen = append(seen, pl.slots[i])
			}
			if !yield(pl.slots[i]) {
				return
			}
		}
	}
}

// clashes returns how many members share p's operator, apart from the one in the i'th seat.
func clashes(seats []seat, i int, p *peer) (n int) {
	for j, st := range seats {
		if j != i && st.peer != nil && p.Operator != "" && st.Operator == p.Operator {
			n++
		}
	}
	return n
}

// draw chooses a peer for the i'th seat. It returns nil only if every peer of
// the pool is a member already.
func (s *State) draw(prefix proof.Prefix, seats []seat, i int) (best *peer) {
	var drawn, bestFlaws int
	size, which := breadth(prefix.Len), proof.Hash{byte(i)}
	for p := range s.pool.sample(s.beacon.dice("seat", &prefix, &which)) {
		drawn++
		if drawn > choices && best != nil && (bestFlaws == 0 || drawn > maxChoices) {
			break
		}
		if holds(seats, p) {
			continue
		}
		// Keeping operators apart is not worth over twice a peer's share.
		flaws := clashes(seats, i, p)
		if p.load > 2*s.fairLoad(p) {
			flaws = proof.MaxSigners
		}
		if best == nil || cmp.Or(cmp.Compare(flaws, bestFlaws), compareLoad(p, size, best, size)) < 0 {
			best, bestFlaws = p, flaws
		}
	}
	return best
}

// seatFor starts a tenure. Its length varies, so that members who came
// together do not go together, and leaves time to wait for a calm moment.
func (s *State) seatFor(prefix proof.Prefix, p *peer) seat {
	sixteenth := max(uint64(span(s.timing.Tenure))/16, 1)
	length := 8*sixteenth + s.beacon.dice("tenure", &prefix, &p.ID).Uint64()%(7*sixteenth)
	return seat{peer: p, since: s.clock.now, until: s.clock.now + proof.Time(length)}
}

// fittingDepth returns the longest prefixes that leave the mean peer with at
// most SeatsPerPeer seats. With hardly more peers than seats in a cohort, all
// cohorts would be much the same, so there are fewer.
func (s *State) fittingDepth() uint8 {
	peers, n := s.pool.size(), s.genesis.CohortSize
	cohorts := max(min(peers*s.genesis.SeatsPerPeer/n, (peers-n)*s.genesis.SeatsPerPeer), 1)
	return uint8(min(bits.Len(uint(cohorts))-1, proof.MaxPrefixBits))
}

// grow issues the first charters, and later has prefixes split. They never merge.
func (s *State) grow() {
	switch depth := s.fittingDepth(); {
	case len(s.cohorts) == 0 && s.pool.size() >= s.genesis.FoundingPeers:
		s.depth = depth
		s.found()
	case len(s.cohorts) > 0 && depth > s.depth:
		s.depth = depth
		var turn proof.Duration
		for c := range s.within(proof.Prefix{}) {
			s.dates.set(c.prefix(), s.clock.now.Add(turn/splitsPerHeartbeat*s.timing.Heartbeat))
			turn++
		}
		for _, p := range s.pool.slots { // smaller seats fit where larger ones did not
			if p != nil {
				s.bookTurn(p)
			}
		}
	}
}

func (s *State) found() {
	for k := range uint64(1) << s.depth {
		prefix := proof.Prefix{Bits: k << (64 - s.depth), Len: s.depth}
		seats := make([]seat, s.genesis.CohortSize)
		for i := range seats {
			seats[i] = s.seatFor(prefix, s.draw(prefix, seats, i))
			seats[i].since = 0 // there is nothing to copy
		}
		s.issue(&cohort{charter: s.draft(prefix, seats), seats: seats, readyAt: s.clock.up})
	}
}
