package ledger

import (
	"math/bits"
	"slices"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// Prefixes split as the network grows, and merge again when it shrinks. A merge
// moves half of all bytes, so a split waits for growth that is likely to last: peers
// that inviters have vouched for in small numbers, and that have stayed for a long time.
// From level 7 it waits only a seventh as long if there are too few seats for all to have one.

const (
	// maxSponsored is how many peers of one sponsor count towards a split. It is
	// enough for one invitation to take a new network to a dozen cohorts and more.
	maxSponsored = 16

	reviewsPerHeartbeat = 256

	// Cohorts are made small enough for small peers to hold one. But that is not done for the smallest fiftieth
	// of the peers, nor for those with under a 256th of the mean weight, nor beyond the cohorts that 100,000 peers have.
	smallestLeftOut, mostBelowMean, maxFineDepth = 50, 256, 17

	// crowdedSeats is as many as splits may give to a peer that has far more than its share.
	crowdedSeats = 256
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

// fineDepth returns the shortest prefixes at which a small peer's share is a whole seat, if only so many of the pool counted.
// It goes by what invitations vouch for, so that nobody can multiply the cohorts by claiming little.
func (s *State) fineDepth(counted int) uint8 {
	n, peers := int64(s.genesis.CohortSize), int64(s.pool.size())
	if s.Level() < record.Level7 || peers <= n {
		return 0
	}
	whole, smaller := s.wholeWeight(), 0
	for _, b := range s.pool.grants {
		if b.weight*peers*mostBelowMean < whole*n {
			continue
		}
		if smaller += b.peers; int64(smaller*smallestLeftOut) > peers {
			cohorts := min(max((whole+b.weight-1)/b.weight*int64(counted)/peers, 1), 1<<maxFineDepth)
			return min(uint8(bits.Len64(uint64(cohorts-1))), s.depthFor(int(whole*n/b.weight*int64(counted)/peers)))
		}
	}
	return 0
}

// resize issues the first charters. Later it splits or merges the cohorts whenever their number has
// been wrong for a whole WriteOff, which is how long the network waits before it calls a change lasting.
func (s *State) resize() {
	switch wanted := s.wantedDepth(); {
	case len(s.cohorts) == 0:
		if s.pool.size() >= s.genesis.FoundingPeers {
			s.found()
		}
	case wanted == s.depth:
		s.resizeAt = 0
	case s.resizeAt == 0:
		s.resizeAt = s.clock.up + span(s.timing.WriteOff)
	case s.resizeDue() <= s.clock.up:
		s.setDepth(wanted)
		s.resizeAt = 0
		s.resize()
	}
}

// short reports whether the cohorts are too few for the peers all to have a seat.
func (s *State) short() bool { return s.fineDepth(s.pool.vouched) > s.depth }

// resizeDue returns when the number of cohorts changes, if it stays wrong.
func (s *State) resizeDue() uptime {
	if s.resizeAt != 0 && s.short() {
		return s.resizeAt - span(s.timing.WriteOff)*6/7
	}
	return s.resizeAt
}

// wantedDepth returns the length that prefixes should have next. There are never fewer cohorts than the genesis asks for.
func (s *State) wantedDepth() uint8 {
	least := max(s.depthFor(s.pool.vouched), s.fineDepth(s.pool.vouched))
	most := max(s.depthFor(max(s.pool.size(), s.genesis.FoundingPeers)), s.fineDepth(s.pool.size()))
	switch {
	case s.short():
		return least
	case least > s.depth:
		return s.depth + 1
	case most >= s.depth:
		return s.depth
	case s.Level() < record.Level7:
		return s.depth - 1
	}
	return most
}

// hasRoomToSplit holds a split back while a member has very many seats, and far more than its share. Otherwise
// the founders of a network that has grown a thousandfold would have to run ten thousand cohorts each.
func (r *review) hasRoomToSplit() bool {
	crowded := func(st seat) bool {
		return len(st.seats) >= crowdedSeats && st.seatable() && st.load > 4*r.fairLoad(st.peer)
	}
	return r.Level() < record.Level7 || !slices.ContainsFunc(r.seats, crowded) || r.reached(r.clock.now.Add(r.timing.Handover))
}

func (s *State) found() {
	s.depth = max(s.depthFor(s.genesis.FoundingPeers), s.fineDepth(s.genesis.FoundingPeers))
	s.rescale()
	for k := range uint64(1) << s.depth {
		prefix := proof.Prefix{Bits: k << (64 - s.depth), Len: s.depth}
		seats := make([]seat, s.genesis.CohortSize)
		for i := range seats {
			seats[i] = s.seatFor(prefix, s.heir(prefix, seats, i))
			seats[i].line = []holder{{id: seats[i].ID, until: seats[i].until}}
			seats[i].since = 0 // there is nothing to copy
		}
		s.issue(&cohort{charter: s.draft(prefix, seats), seats: seats, readyAt: s.clock.up})
	}
	s.bookTurns()
}

// setDepth has every cohort split, or start to merge, a few in each heartbeat.
func (s *State) setDepth(depth uint8) {
	s.depth = depth
	s.rescale()
	s.bookReviews()
	s.bookTurns() // smaller seats fit where larger ones did not
}

// bookReviews has every cohort reviewed, a few in each heartbeat.
func (s *State) bookReviews() {
	var turn proof.Duration
	for c := range s.within(proof.Prefix{}) {
		s.dates.set(c.prefix(), s.clock.now.Add(turn/reviewsPerHeartbeat*s.timing.Heartbeat))
		turn++
	}
}

func (s *State) bookTurns() {
	for _, p := range s.roll {
		s.bookTurn(p)
	}
}

// Two siblings merge in two stages. First the high half takes on the members of the low half, whose
// candidates are also those of the whole. It does so one seat at a time, as in any rotation, so no block is
// ever short of holders. Once both have the same members, one charter follows the two, and nothing need be copied.

// partner returns the cohort with which c is to merge, or nil.
// Where only one half has lost terms they stay apart, or the other's blocks would seem to have a gap too.
func (s *State) partner(c *cohort) *cohort {
	if c.prefix().Len <= s.depth {
		return nil
	}
	sibling := s.cohorts[c.prefix().Sibling()]
	if sibling == nil || sibling.charter.Gap != c.charter.Gap {
		return nil
	}
	return sibling
}

// converge takes the next step towards a merge, if one is due.
func (r *review) converge() {
	partner := r.partner(r.cohort)
	if partner == nil || !r.calm(r.cohort) || !r.calm(partner) {
		return
	}
	if r.Level() >= record.Level7 { // a replacement that waits for its turn has not happened
		r.seats = r.cohort.seats
	}
	out := slices.IndexFunc(r.seats, func(st seat) bool { return !holds(partner.seats, st.peer) })
	in := slices.IndexFunc(partner.seats, func(st seat) bool { return !holds(r.seats, st.peer) && st.seatable() && !st.Full })
	switch {
	case partner.prefix().Bits > r.prefix().Bits:
		r.wake(partner) // it is the high half that acts
	case out < 0:
		r.merge(partner, r.cohort)
	case in >= 0 && r.seats[out].live() && r.reached(r.settles):
		r.carryOut(move{r.cohort, out, partner.seats[in].peer})
	}
}

// merge issues one charter in place of two that are ready, and have the same members.
func (s *State) merge(low, high *cohort) {
	next := s.successor(low, low.prefix().Truncate(low.prefix().Len-1), low.seats)
	next.past = []*Charter{low.charter, high.charter}
	if low.charter.Term < high.charter.Term {
		slices.Reverse(next.past)
	}
	next.charter.Previous = proof.Merged(low.charter.Hash(), high.charter.Hash())
	next.charter.Since = min(low.charter.Term, high.charter.Term)
	next.settles = max(low.settles, high.settles)
	next.forgetDated()
	s.remove(high)
	s.supersede(low, next)
}
