package ledger

import (
	"math/bits"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// Prefixes split as the network grows, and cannot merge again, since a charter
// has one predecessor. So a split must follow growth that will last: peers that
// inviters have vouched for in small numbers, and that have stayed for a long time.

const (
	// maxSponsored is how many peers of one sponsor count towards a split. It is
	// enough for one invitation to take a new network to a dozen cohorts and more.
	maxSponsored = 16

	splitsPerHeartbeat = 256
)

// sponsorOf returns whom an invitation's peers are counted under: their operator, or else the invitation itself.
func (s *State) sponsorOf(in *record.Invitation) proof.Hash {
	if in.Operator != "" {
		return proof.ContentRoot([]byte(in.Operator))
	}
	return in.Hash(s.genesis.Network)
}

// vouch counts one more peer of a sponsor, or with a sign of -1 one fewer.
func (pl *pool) vouch(sponsor proof.Hash, sign int) {
	before := pl.sponsors[sponsor]
	pl.vouched += min(before+sign, maxSponsored) - min(before, maxSponsored)
	if pl.sponsors[sponsor] += sign; before+sign == 0 {
		delete(pl.sponsors, sponsor)
	}
}

// depthFor returns the longest prefixes that leave so many peers with at most
// SeatsPerPeer seats each. With hardly more peers than seats in a cohort, all
// cohorts would be much the same, so there are fewer.
func (s *State) depthFor(peers int) uint8 {
	n := s.genesis.CohortSize
	cohorts := max(min(peers*s.genesis.SeatsPerPeer/n, (peers-n)*s.genesis.SeatsPerPeer), 1)
	return uint8(min(bits.Len(uint(cohorts))-1, proof.MaxPrefixBits))
}

// grow issues the first charters. Later it doubles the cohorts whenever there have been peers
// enough for a whole WriteOff, which is how long the network waits before it calls a change lasting.
func (s *State) grow() {
	switch {
	case len(s.cohorts) == 0:
		if s.pool.size() >= s.genesis.FoundingPeers {
			s.found()
		}
	case s.depthFor(s.pool.vouched) <= s.depth:
		s.splitAt = 0
	case s.splitAt == 0:
		s.splitAt = s.clock.up + span(s.timing.WriteOff)
	case s.splitAt <= s.clock.up:
		s.deepen()
		s.splitAt = 0
		s.grow()
	}
}

func (s *State) found() {
	s.depth = s.depthFor(s.genesis.FoundingPeers)
	for k := range uint64(1) << s.depth {
		prefix := proof.Prefix{Bits: k << (64 - s.depth), Len: s.depth}
		seats := make([]seat, s.genesis.CohortSize)
		for i := range seats {
			seats[i] = s.seatFor(prefix, s.heir(prefix, seats, i))
			seats[i].since = 0 // there is nothing to copy
		}
		s.issue(&cohort{charter: s.draft(prefix, seats), seats: seats, readyAt: s.clock.up})
	}
	s.bookTurns()
}

// deepen has every cohort split in two, a few in each heartbeat.
func (s *State) deepen() {
	s.depth++
	var turn proof.Duration
	for c := range s.within(proof.Prefix{}) {
		s.dates.set(c.prefix(), s.clock.now.Add(turn/splitsPerHeartbeat*s.timing.Heartbeat))
		turn++
	}
	s.bookTurns() // smaller seats fit where larger ones did not
}

func (s *State) bookTurns() {
	for _, p := range s.roll {
		s.bookTurn(p)
	}
}
