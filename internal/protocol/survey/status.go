package survey

import (
	"cmp"
	"math"
	"slices"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Status is a network in a few numbers. With the ledger out of reach, Epoch is
// the newest term in sight, Peers counts those that answered, and the ledger's
// other figures are zero.
type Status struct {
	Epoch   proof.Term `json:"epoch"`
	Peers   int        `json:"peers"` // that are live
	Silent  int        `json:"silent_peers"`
	Evicted int        `json:"evicted_peers"`

	Cohorts    int `json:"cohorts"`
	InHandover int `json:"cohorts_in_handover"`
	Incomplete int `json:"cohorts_incomplete"`
	Unheard    int `json:"cohorts_unheard"` // too few members answered to say what they lack

	Revisions uint64 `json:"revisions"`
	// Backlog counts the copies that seats lack, and all those of a seat that does not answer.
	Backlog uint64 `json:"repair_backlog"`
	// Stuck counts those of them that nobody served when last asked.
	Stuck uint64 `json:"repair_stuck"`
	// Seconds estimates when the others will be in place. It is nil until most of them are under way.
	Seconds *float64 `json:"repair_seconds"`

	Coverage
	ByCohort []CohortStatus `json:"-"` // sorted by prefix
	ByPeer   []PeerStatus   `json:"-"` // those that answered, sorted by id
	// Sampled is the number of cohorts that were asked, if not all were.
	// Revisions and repair are then estimates, and Unheard is of those cohorts.
	Sampled int `json:"-"`
}

// PeerStatus is one peer's word on itself.
type PeerStatus struct {
	ID                        proof.Key
	Seats                     int
	Revisions, Bytes, Backlog uint64
}

// CohortStatus is what the members of one cohort say of it.
type CohortStatus struct {
	Prefix    proof.Prefix
	Revisions uint64 // that an honest member knows of
	Answered  int    // members
	Complete  int    // of those, how many have that many proofs
	Fetching  int    // of those, how many lack bytes, for this cohort or another
}

// Status asks the stewards and every peer. It fails only if nobody answers.
func (s Surveyor) Status(link rpc.Link) (*Status, error) {
	l := s.ledger(link, false)
	return s.status(link, l, s.everyone(link, l), nil)
}

// status goes by the cohorts of a sample, if there is one, and scales what they say to the whole network.
func (s Surveyor) status(link rpc.Link, l *ledger, asked []proof.Contact, part sample) (*Status, error) {
	status := new(Status)
	var peers []*wire.Status
	status.Coverage = pollPeers(link, l, asked, new(wire.AskStatus), func(id proof.Key, reply *wire.Status) {
		status.ByPeer = append(status.ByPeer, PeerStatus{id, len(reply.Seats), reply.Revisions, reply.Bytes, reply.Backlog.Copies})
		peers = append(peers, part.narrow(reply))
	})
	slices.SortFunc(status.ByPeer, func(a, b PeerStatus) int { return a.ID.Compare(b.ID) })
	if err := status.check(); err != nil {
		return nil, err
	}
	status.tally(s.Verifier.Genesis(), peers)
	part.widen(status)
	if l == nil {
		status.Peers, status.Cohorts = len(peers), len(status.ByCohort)
		if routes := s.knownRoutes(); len(routes) > 0 {
			status.Epoch = routes[0].Charter.Term
		}
		return status, nil
	}
	status.Epoch = figure(l, func(r *record.Status) proof.Term { return r.Epoch })
	status.Peers = figure(l, func(r *record.Status) int { return r.Peers[record.Live] })
	status.Silent = figure(l, func(r *record.Status) int { return r.Peers[record.Silent] + r.Peers[record.Absent] })
	status.Evicted = figure(l, func(r *record.Status) int { return r.Peers[record.Evicted] })
	status.Cohorts = figure(l, func(r *record.Status) int { return r.Cohorts })
	status.InHandover = figure(l, func(r *record.Status) int { return r.Unready })
	status.Incomplete = figure(l, func(r *record.Status) int { return r.Incomplete })
	status.Unheard = max(cmp.Or(status.Sampled, status.Cohorts)-len(status.ByCohort), 0)
	return status, nil
}

// tally adds up the repair that is left. No peer is believed to lack more than
// its neighbours say that there is.
func (s *Status) tally(g *proof.Genesis, peers []*wire.Status) {
	sizes := s.sizeCohorts(g, peers)
	var jobs []job
	for _, p := range peers {
		var share, lacking uint64
		for _, seat := range p.Seats {
			size := sizes[seat.Prefix]
			share, lacking = share+size, lacking+size-min(size, seat.Revisions)
		}
		wanted := min(p.Backlog.Copies, share)
		stuck := min(p.Backlog.Stuck, wanted)
		s.Backlog, s.Stuck = s.Backlog+wanted, s.Stuck+stuck
		j := job{copies: lacking + wanted - stuck, perMinute: p.Backlog.PerMinute}
		if j.copies > 0 && j.perMinute > 0 {
			jobs = append(jobs, j)
		}
	}
	s.Seconds = estimate(jobs, s.Backlog-s.Stuck)
}

// A job is the repair that one peer is at work on.
type job struct{ copies, perMinute uint64 }

// estimate returns the seconds until so many copies are made, or nil if most are in
// no job: how fast others go says nothing of a seat that is waiting for its peer.
func estimate(jobs []job, copies uint64) *float64 {
	if copies == 0 {
		return new(0.0)
	}
	var begun uint64
	var rates []uint64
	for _, j := range jobs {
		begun, rates = begun+j.copies, append(rates, j.perMinute)
	}
	if 2*begun <= copies {
		return nil
	}
	// Peers work side by side, so repair ends with the slowest. None is believed to be slower than most.
	usual := median(rates)
	minutes := float64(copies) / float64(usual) / float64(len(jobs))
	for _, j := range jobs {
		minutes = max(minutes, float64(j.copies)/float64(max(usual, j.perMinute)))
	}
	return new(math.Ceil(60 * minutes))
}

// sizeCohorts returns how many revisions each cohort has, and counts the proofs that its seats lack.
func (s *Status) sizeCohorts(g *proof.Genesis, peers []*wire.Status) map[proof.Prefix]uint64 {
	byPrefix := func(a, b wire.SeatStatus) int { return a.Prefix.Compare(b.Prefix) }
	type claim struct {
		revisions uint64
		fetching  bool
	}
	claims := make(map[proof.Prefix][]claim)
	for _, p := range peers {
		slices.SortFunc(p.Seats, byPrefix)
		p.Seats = slices.CompactFunc(p.Seats, func(a, b wire.SeatStatus) bool { return a.Prefix == b.Prefix })
		for _, seat := range p.Seats {
			claims[seat.Prefix] = append(claims[seat.Prefix], claim{min(seat.Revisions, maxCount), p.Backlog.Copies > 0})
		}
	}
	sizes := make(map[proof.Prefix]uint64)
	for prefix, counts := range claims {
		if len(counts) <= g.Faults() {
			continue
		}
		slices.SortFunc(counts, func(a, b claim) int { return cmp.Compare(b.revisions, a.revisions) })
		counts = counts[:min(len(counts), g.CohortSize)]
		c := CohortStatus{Prefix: prefix, Revisions: counts[g.Faults()].revisions, Answered: len(counts)}
		s.Backlog += uint64(g.CohortSize-c.Answered) * c.Revisions
		for _, count := range counts {
			if count.revisions < c.Revisions {
				s.Backlog += c.Revisions - count.revisions
				continue
			}
			c.Complete++
			if count.fetching {
				c.Fetching++
			}
		}
		sizes[prefix] = c.Revisions
		s.Revisions += c.Revisions
		s.ByCohort = append(s.ByCohort, c)
	}
	slices.SortFunc(s.ByCohort, func(a, b CohortStatus) int { return a.Prefix.Compare(b.Prefix) })
	return sizes
}
