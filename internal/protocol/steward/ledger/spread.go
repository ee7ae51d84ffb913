package ledger

import (
	"cmp"
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// Peers that share an operator, a range of addresses or a region may fail together. So an operator gets one seat
// in a cohort, and from level 7 a range or a region gets f, as far as the cohort's candidates allow.
// That only chooses among candidates, so no address and no label brings a peer nearer to a cohort.

// A location is where a peer is. It is zero below level 7.
type location struct {
	region    string // as its invitation says
	addrRange record.AddrRange
	movedAt   proof.Time // when that last changed

	sighted   uint16     // a bit for each steward that has named a range since the peer last enrolled
	sightings []sighting // what those have named, until a quorum agrees
}

type sighting struct {
	addrRange record.AddrRange
	stewards  int
}

// WantsSighting reports whether a steward that gets a peer's heartbeats from a range should tell the ledger.
// Each may do so once for an enrolment, which a peer renews when its addresses change.
func (s *State) WantsSighting(steward proof.Key, seen record.Sighting) bool {
	return s.Level() >= record.Level7 && s.isNews(s.Council().Seat(steward), seen)
}

func (s *State) isNews(seat int, seen record.Sighting) bool {
	p := s.peers[seen.Peer]
	return p != nil && seat >= 0 && seen.Range != 0 && seen.Range != p.addrRange && p.sighted>>seat&1 == 0
}

func (s *State) sight(seat int, b *record.Sightings) {
	for _, seen := range b.Peers {
		if !s.isNews(seat, seen) {
			continue
		}
		p := s.peers[seen.Peer]
		i := slices.IndexFunc(p.sightings, func(si sighting) bool { return si.addrRange == seen.Range })
		if i < 0 {
			i, p.sightings = len(p.sightings), append(p.sightings, sighting{addrRange: seen.Range})
		}
		p.sighted |= 1 << seat
		if p.sightings[i].stewards++; p.sightings[i].stewards >= s.Council().Quorum() {
			s.relocate(p, seen.Range)
		}
	}
}

func (s *State) relocate(p *peer, to record.AddrRange) {
	for _, c := range p.seats {
		s.countConcentrated(c, -1)
	}
	p.addrRange, p.movedAt, p.sightings = to, s.clock.now, nil
	for _, c := range p.seats {
		s.countConcentrated(c, +1)
		s.wake(c)
	}
}

// company counts the members that share something with a peer.
type company struct{ operator, addrRange, region int }

// companyOf leaves out the member in the i'th seat.
func companyOf(seats []seat, i int, p *peer) (n company) {
	for j, st := range seats {
		if j == i || st.peer == nil {
			continue
		}
		if p.Operator != "" && st.Operator == p.Operator {
			n.operator++
		}
		if p.addrRange != 0 && st.addrRange == p.addrRange {
			n.addrRange++
		}
		if p.region != "" && st.region == p.region {
			n.region++
		}
	}
	return n
}

// mostTogether is how many members may share something before their cohort counts as concentrated.
func (s *State) mostTogether() int { return max(s.genesis.Faults(), 1) }

// operatorWeight puts operators before locations, since only an operator can make its peers lie. No crowding reaches worstCrowding.
const operatorWeight, worstCrowding = 2 * proof.MaxSigners, operatorWeight * proof.MaxSigners

// crowding says how badly p would fit in the i'th seat.
func (s *State) crowding(seats []seat, i int, p *peer) int {
	n, others := companyOf(seats, i, p), s.mostTogether()-1
	return operatorWeight*n.operator + max(n.addrRange-others, 0) + max(n.region-others, 0)
}

// oneTooMany reports whether the i'th member is among over f who share something.
func (s *State) oneTooMany(seats []seat, i int) bool {
	n := companyOf(seats, i, seats[i].peer)
	return max(n.operator, n.addrRange, n.region) >= s.mostTogether()
}

func (s *State) countConcentrated(c *cohort, sign int) {
	for i := range c.seats {
		if s.oneTooMany(c.seats, i) {
			s.concentrated += sign
			return
		}
	}
}

// spread moves one seat of a concentrated cohort, if that helps. Of members that are alike, the one goes that came to the seat or to
// its range last, so that nobody can unseat another by moving in beside it.
func (r *review) spread() bool {
	if r.Level() < record.Level7 || !r.calm(r.cohort) || r.partner(r.cohort) != nil {
		return false
	}
	var best move
	retry := min(r.timing.Charter/2, longestRest)
	arrived := func(m move) proof.Time { return max(m.seats[m.i].since, m.from().movedAt) }
	concentrated := false
	for i, st := range r.cohort.seats {
		if !r.oneTooMany(r.cohort.seats, i) {
			continue
		}
		if concentrated = true; !r.reached(r.settles) || !r.rested(r.cohort) {
			return false
		}
		switch m := (move{r.cohort, i, r.heir(r.prefix(), r.cohort.seats, i)}); {
		case m.to == nil || st.bare || r.overloaded(m.to) || r.gain(m) <= 0:
		case !r.keepsUp(m) || r.unreported(m.to) >= r.movesPerTurn(m.to):
			retry = r.timing.Handover
		case best.cohort == nil || cmp.Or(r.gain(m)-r.gain(best), cmp.Compare(arrived(m), arrived(best))) > 0:
			best = m
		}
	}
	if best.cohort != nil {
		r.seats[best.i] = r.pass(r.prefix(), r.seats[best.i], best.to)
	} else if concentrated {
		r.reached(r.clock.now.Add(retry))
	}
	return best.cohort != nil
}

func (l *location) Code(c *codec.Coder) {
	c.String(&l.region, record.MaxRegionBytes)
	codec.Uint(c, &l.addrRange)
	codec.Uint(c, &l.movedAt)
	codec.Uint(c, &l.sighted)
	codec.ListFunc(c, &l.sightings, proof.MaxSigners, func(si *sighting) {
		codec.Uint(c, &si.addrRange)
		codec.Uint(c, &si.stewards)
	})
}
