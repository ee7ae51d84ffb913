package survey

import (
	"math"
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// GlancePeers is the most peers that a glance questions.
const GlancePeers = 256

// Glance is Status at a cost that does not grow with the network. If there are over
// GlancePeers, it asks only the members of some cohorts that are spread evenly over the ids.
func (s Surveyor) Glance(link rpc.Link) (*Status, error) {
	return hedged(s, link, s.shortRollCall, s.status)
}

// shortRollCall is rollCall for a glance.
func (s Surveyor) shortRollCall(link rpc.Link) (*ledger, roll) {
	l, changes := s.ledger(link, true), len(s.Verifier.Successions())
	if l == nil || figure(l, admitted) <= GlancePeers {
		if r := s.everyone(link, l, shortWalk); l == nil && len(s.Verifier.Successions()) > changes {
			return s.shortRollCall(link) // the peers have shown that other stewards serve now
		} else if len(r.peers) <= GlancePeers {
			return l, r
		}
	}
	var part sample
	var unlisted int
	var remembered []*quorum.Route
	if l != nil {
		part, unlisted = s.sample(link, l)
	} else {
		part, remembered, _ = s.charters(link, 0)
		part = part[:min(len(part), s.sampleSize())]
	}
	return l, roll{peers: members(part, nil), seats: part.seating(), unlisted: unlisted, remembered: remembered, part: part}
}

func admitted(r *wire.Ledger) (n int) {
	for _, count := range r.Status.Peers {
		n += count
	}
	return n
}

// A sample is some cohorts that stand for all. An empty one stands for no sampling.
type sample []*quorum.Route

func (s Surveyor) sampleSize() int { return GlancePeers / s.Verifier.Genesis().CohortSize }

// sample takes the same places each time, so that a change in the figures is a change in the network.
// Enough stewards must show each that one is honest, since a liar could show a cohort that has long gone. It counts the places where they do not.
func (s Surveyor) sample(link rpc.Link, l *ledger) (part sample, unlisted int) {
	places, shown, faults := make([]proof.BlockID, s.sampleSize()), make([]int, s.sampleSize()), l.council.Faults()
	p := poller{link: link, alive: l.alive}
	for i := range places {
		places[i] = proof.Prefix{Bits: math.MaxUint64 / uint64(len(places)) * uint64(i), Len: 64}.First()
		s.locate(&p, l, places[i], i, func(ok bool) { shown[i] += count(ok) })
	}
	p.run(func() bool { return p.idle() || slices.Min(shown) > faults })
	for i, at := range places {
		if route := s.Routes.Known(at); route == nil || shown[i] <= faults {
			unlisted++
		} else if !part.covers(at) {
			part = append(part, route)
		}
	}
	return part, unlisted
}

// locate asks enough stewards for a block's route, from the first'th on, and returns how many. It learns the newest that
// is shown, and tells take of each answer whether it has shown one.
func (s Surveyor) locate(p *poller, l *ledger, block proof.BlockID, first int, take func(ok bool)) (asked int) {
	asked = min(2*l.council.Faults()+1, len(l.heard))
	for k := range asked {
		p.ask(l.heard[(first+k)%len(l.heard)].Contact, &wire.Locate{Block: block}, askTimeout, func(a rpc.Answer) {
			located, err := rpc.As[*wire.Located](a)
			if err != nil || located.Route == nil || !located.Route.Charter.Prefix.Contains(block) {
				take(false)
				return
			}
			_, err = s.Routes.Learn(located.Route) // which checks it
			take(err == nil)
		})
	}
	return asked
}

func (part sample) seating() seating {
	seats := make(seating)
	for _, route := range part {
		for _, m := range route.Charter.Members {
			seats[route.Charter.Prefix] = append(seats[route.Charter.Prefix], m.ID)
		}
	}
	return seats
}

func (part sample) covers(id proof.BlockID) bool {
	return slices.ContainsFunc(part, func(r *quorum.Route) bool { return r.Charter.Prefix.Contains(id) })
}

// narrow cuts a peer's status down to its seats in the sample.
func (part sample) narrow(p *wire.Status) *wire.Status {
	all := len(p.Seats)
	if len(part) == 0 || all == 0 {
		return p
	}
	p.Seats = slices.DeleteFunc(p.Seats, func(seat wire.SeatStatus) bool {
		return !slices.ContainsFunc(part, func(r *quorum.Route) bool { return r.Charter.Prefix == seat.Prefix })
	})
	scale(float64(len(p.Seats))/float64(all), &p.Backlog.Copies, &p.Backlog.Stuck, &p.Backlog.Deferred, &p.Backlog.PerMinute)
	p.Spares = uint32(math.Ceil(float64(p.Spares) * float64(len(p.Seats)) / float64(all)))
	return p
}

// widen turns the sample's figures into estimates for the network.
func (part sample) widen(s *Status) {
	if len(part) == 0 {
		return
	}
	var share float64
	for _, route := range part {
		share += route.Charter.Prefix.Share()
	}
	s.Sampled = len(part)
	scale(1/share, &s.Revisions, &s.Backlog, &s.Stuck, &s.Deferred, &s.Spares)
}

// scale rounds up, so that a little never turns into none.
func scale(factor float64, figures ...*uint64) {
	for _, n := range figures {
		*n = uint64(math.Ceil(min(float64(*n)*factor, math.MaxInt64)))
	}
}
