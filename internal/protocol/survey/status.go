package survey

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Status is a verdict on a network, with the figures behind it. With the ledger
// out of reach, Epoch is the newest term in sight, Peers counts those that
// answered, gaps are those that members show, and the ledger's other figures are zero.
type Status struct {
	Verdict

	Epoch   proof.Term `json:"epoch"`
	Peers   int        `json:"peers"` // that are live
	Silent  int        `json:"silent_peers"`
	Evicted int        `json:"evicted_peers"`
	Stewardship

	Cohorts      int `json:"cohorts"`
	InHandover   int `json:"cohorts_in_handover"`
	Incomplete   int `json:"cohorts_incomplete"`
	WrittenOff   int `json:"write_offs"`           // that the stewards have not acknowledged
	Concentrated int `json:"cohorts_concentrated"` // one operator has more than f seats
	Unlisted     int `json:"cohorts_unlisted"`     // the survey did not learn who sits in them

	Revisions uint64 `json:"revisions"`
	// Lost counts the proven revisions whose bytes have been served by nobody for a long time.
	Lost int `json:"revisions_lost"`
	// Backlog counts the copies that seats lack, and all those of a seat that does not answer.
	Backlog uint64 `json:"repair_backlog"`
	// Stuck counts those of them that nobody served when last asked.
	Stuck uint64 `json:"repair_stuck"`
	// Deferred counts those that stand-ins do not fetch, because the members who have them are expected back.
	Deferred uint64 `json:"repair_deferred"`
	// Seconds estimates when the others will be in place. It is nil until most of them are under way.
	Seconds *float64 `json:"repair_seconds"`

	Coverage
	CutShort bool           `json:"cut_short"` // the time ran out before every peer had had its chance to answer
	Unsaved  bool           `json:"-"`         // see [Surveyor]
	ByCohort []CohortStatus `json:"-"`         // sorted by prefix
	ByPeer   []PeerStatus   `json:"-"`         // those that answered, sorted by id
	Findings []Finding      `json:"-"`         // the gravest first
	// Sampled is the number of cohorts that were asked, if not all were.
	// Revisions and repair are then estimates.
	Sampled int `json:"-"`
}

// UnderWay returns the part of the backlog that waits for nothing but its turn.
func (s *Status) UnderWay() uint64 { return s.Backlog - min(s.Stuck+s.Deferred, s.Backlog) }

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
	Silent    int    // members that are known to be seated, and did not answer
	Answered  int    // members
	Writable  int    // of those, how many have an open term and room on disk
	Complete  int    // of those that answered, how many have that many proofs
	Fetching  int    // of those, how many lack bytes, for this cohort or another
}

// Unreachable reports whether all the members that saved some write could be among the silent.
func (c CohortStatus) Unreachable(g *proof.Genesis) bool { return c.Silent >= g.Threshold }

// A seating is the members of each cohort. It keeps a peer from speaking for a seat that it does not have.
type seating map[proof.Prefix][]proof.Key

// has reports whether a peer sits in a block's cohort.
func (s seating) has(peer proof.Key, block proof.BlockID) bool {
	for length := range uint8(proof.MaxPrefixBits + 1) {
		if slices.Contains(s[block.Prefix(length)], peer) {
			return true
		}
	}
	return false
}

// Status asks the stewards and every peer. It fails only if nobody answers.
func (s Surveyor) Status(link rpc.Link) (*Status, error) {
	l := s.ledger(link, true)
	peers, seats := s.everyone(link, l)
	return s.status(link, l, peers, seats, nil)
}

// status goes by the cohorts of a sample, if there is one, and scales what they say to the whole network.
func (s Surveyor) status(link rpc.Link, l *ledger, peers []proof.Contact, seats seating, part sample) (*Status, error) {
	g, status, said := s.Verifier.Genesis(), new(Status), make(map[proof.Key]*wire.Status)
	status.Coverage = pollPeers(link, l, peers, new(wire.AskStatus), func(id proof.Key, reply *wire.Status) {
		status.ByPeer = append(status.ByPeer, PeerStatus{id, len(reply.Seats), reply.Revisions, reply.Bytes, reply.Backlog.Copies})
		said[id] = part.narrow(reply)
	})
	slices.SortFunc(status.ByPeer, func(a, b PeerStatus) int { return a.ID.Compare(b.ID) })
	if err := status.check(); err != nil {
		return nil, err
	}
	status.CutShort = link.Err() != nil
	if seats == nil {
		seats = claimedSeats(g, said)
	}
	sizes := cohortSizes(g, seats, said)
	peers = slices.DeleteFunc(peers, func(p proof.Contact) bool { return said[p.ID] == nil }) // so as not to wait for them again
	lookAgain(link, peers, sizes, said, part)
	status.tallyCohorts(g, seats, sizes, said, l.acknowledged())
	status.tallyRepair(sizes, said)
	part.widen(status)
	if found, err := s.gatherFindings(link, l, peers, seats); err == nil {
		status.Findings, status.Lost = found.List, found.lost(g)
	}

	status.Stewardship = l.stewardship(s.Verifier.Council())
	if pair := s.Verifier.Equivocation(); pair != nil {
		status.SignedTwice = pair[0].Number
	}
	if l == nil {
		status.Peers, status.Cohorts = len(said), len(seats)
		if routes := s.knownRoutes(); len(routes) > 0 {
			status.Epoch = routes[0].Charter.Term
		}
	} else {
		status.readLedger(l)
		if len(part) == 0 {
			status.Unlisted = max(status.Cohorts-len(seats), 0)
		}
	}
	status.Unsaved = s.Unsaved
	status.Verdict = Judge(g, status)
	return status, nil
}

func (s *Status) readLedger(l *ledger) {
	s.Epoch = figure(l, func(r *wire.Ledger) proof.Term { return r.Status.Epoch })
	count := func(of func(*record.Status) int) int {
		return figure(l, func(r *wire.Ledger) int { return of(&r.Status) })
	}
	s.Peers = count(func(r *record.Status) int { return r.Peers[record.Live] })
	s.Silent = count(func(r *record.Status) int { return r.Peers[record.Silent] + r.Peers[record.Absent] })
	s.Evicted = count(func(r *record.Status) int { return r.Peers[record.Evicted] })
	s.Cohorts = count(func(r *record.Status) int { return r.Cohorts })
	s.InHandover = count(func(r *record.Status) int { return r.Unready })
	// The members were asked later than the stewards, and may have shown a gap that is newer than these figures.
	s.Incomplete = max(s.Incomplete, count(func(r *record.Status) int { return r.Incomplete }))
	s.WrittenOff = cmp.Or(count(func(r *record.Status) int { return r.Unacknowledged() }), s.WrittenOff)
	s.Concentrated = count(func(r *record.Status) int { return r.Concentrated })
}

// claimedSeats stands in for the ledger's seating, with the cohorts that an honest peer says it sits in.
func claimedSeats(g *proof.Genesis, said map[proof.Key]*wire.Status) seating {
	seats := make(seating)
	for _, id := range slices.SortedFunc(maps.Keys(said), proof.Key.Compare) {
		for _, seat := range said[id].Seats {
			if !slices.Contains(seats[seat.Prefix], id) {
				seats[seat.Prefix] = append(seats[seat.Prefix], id)
			}
		}
	}
	maps.DeleteFunc(seats, func(_ proof.Prefix, members []proof.Key) bool { return len(members) <= g.Faults() })
	return seats
}

// seatIn returns what a peer says of its seat in a cohort, which is nothing if it knows of none.
func seatIn(p *wire.Status, prefix proof.Prefix) wire.SeatStatus {
	if i := slices.IndexFunc(p.Seats, func(seat wire.SeatStatus) bool { return seat.Prefix == prefix }); i >= 0 {
		return p.Seats[i]
	}
	return wire.SeatStatus{Prefix: prefix}
}

// cohortSizes returns how many revisions each cohort has, which is its (f+1)th highest claim.
// It drops the claims to seats that a peer does not have.
func cohortSizes(g *proof.Genesis, seats seating, said map[proof.Key]*wire.Status) map[proof.Prefix]uint64 {
	sizes, held := make(map[proof.Prefix]uint64), make(map[proof.Key][]wire.SeatStatus)
	for prefix, members := range seats {
		var claims []uint64
		for _, id := range members {
			if p := said[id]; p != nil {
				seat := seatIn(p, prefix)
				claims, held[id] = append(claims, min(seat.Revisions, maxCount)), append(held[id], seat)
			}
		}
		sizes[prefix] = attested(claims, g.Faults())
	}
	for id, p := range said {
		p.Seats = held[id]
	}
	return sizes
}

// settleTime is how long the last members get to finish a write that the others have
// saved. That takes a round trip and a sync, which fit into it on any line that a peer can serve from.
const settleTime = askTimeout / 6

// lookAgain asks the peers that seem to be behind once more, and gives each the better of its two
// answers. A busy network always has writes and handovers in flight, and those are not faults.
func lookAgain(link rpc.Link, peers []proof.Contact, sizes map[proof.Prefix]uint64, said map[proof.Key]*wire.Status, part sample) {
	behind := slices.DeleteFunc(slices.Clone(peers), func(c proof.Contact) bool {
		p := said[c.ID]
		return p.Backlog.Copies == 0 && !slices.ContainsFunc(p.Seats, func(seat wire.SeatStatus) bool {
			return !seat.Open || seat.Revisions < sizes[seat.Prefix]
		})
	})
	if len(behind) == 0 || rpc.Sleep(link, settleTime) != nil {
		return
	}
	pollPeers(link, nil, behind, new(wire.AskStatus), func(id proof.Key, reply *wire.Status) {
		p := said[id]
		later := part.narrow(reply).Backlog
		// What a stand-in does not fetch is no write in flight, though its proofs may have come only just now.
		p.Backlog.Copies, p.Backlog.Deferred = max(min(p.Backlog.Copies, later.Copies), later.Deferred), later.Deferred
		for i, seat := range p.Seats {
			later := seatIn(reply, seat.Prefix)
			p.Seats[i].Revisions, p.Seats[i].Open = max(seat.Revisions, later.Revisions), seat.Open || later.Open
			p.Seats[i].Gap = cmp.Or(later.Gap, seat.Gap)
		}
	})
}

// tallyCohorts describes each cohort, and counts the gaps that its members show and the proofs that its seats lack.
func (s *Status) tallyCohorts(g *proof.Genesis, seats seating, sizes map[proof.Prefix]uint64, said map[proof.Key]*wire.Status, acknowledged proof.Term) {
	for _, prefix := range slices.SortedFunc(maps.Keys(seats), proof.Prefix.Compare) {
		c := CohortStatus{Prefix: prefix, Revisions: sizes[prefix]}
		var incomplete, writtenOff int // members who say so
		// Stewards that are a block apart can between them list more members than there are seats.
		for _, id := range seats[prefix][:min(len(seats[prefix]), g.CohortSize)] {
			p := said[id]
			if p == nil {
				c.Silent++
				continue
			}
			c.Answered++
			seat := seatIn(p, prefix)
			if seat.Gap.From != 0 {
				incomplete++
			} else if seat.Gap.To > acknowledged {
				writtenOff++
			}
			if seat.Open && !p.Full {
				c.Writable++
			}
			if seat.Revisions < c.Revisions {
				s.Backlog += c.Revisions - seat.Revisions
				continue
			}
			c.Complete++
			if p.Backlog.Copies > 0 {
				c.Fetching++
			}
		}
		if writtenOff > g.Faults() {
			s.WrittenOff++
		} else if incomplete+writtenOff > g.Faults() {
			s.Incomplete++
		}
		s.Backlog += uint64(g.CohortSize-c.Answered) * c.Revisions
		s.Revisions += c.Revisions
		s.ByCohort = append(s.ByCohort, c)
	}
}

// tallyRepair adds the bytes that are still to be fetched, and estimates when all will be done.
// No peer is believed to lack more than its neighbours say that there is.
func (s *Status) tallyRepair(sizes map[proof.Prefix]uint64, said map[proof.Key]*wire.Status) {
	var jobs []job
	for _, p := range said {
		var share, lacking uint64
		for _, seat := range p.Seats {
			size := sizes[seat.Prefix]
			share, lacking = share+size, lacking+size-min(size, seat.Revisions)
		}
		wanted := min(p.Backlog.Copies, share)
		stuck := min(p.Backlog.Stuck, wanted)
		deferred := min(p.Backlog.Deferred, wanted-stuck)
		s.Backlog, s.Stuck, s.Deferred = s.Backlog+wanted, s.Stuck+stuck, s.Deferred+deferred
		j := job{copies: lacking + wanted - stuck - deferred, perMinute: p.Backlog.PerMinute}
		if j.copies > 0 && j.perMinute > 0 {
			jobs = append(jobs, j)
		}
	}
	s.Seconds = estimate(jobs, s.UnderWay())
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
