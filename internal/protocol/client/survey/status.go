package survey

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Status is a verdict on a network, with the figures behind it. With the ledger
// out of reach, Epoch is the newest term in sight, Peers counts those that
// answered, Cohorts those whose members were found, gaps are those that members show, and the ledger's other figures are zero.
type Status struct {
	Verdict

	Epoch   proof.Term `json:"epoch"`
	Peers   int        `json:"peers"` // that are live
	Silent  int        `json:"silent_peers"`
	Evicted int        `json:"evicted_peers"`
	// SilentIDs names the peers that did not answer this survey and, unless there are hundreds, those that the stewards have given up on.
	SilentIDs []proof.Key `json:"silent_peer_ids"`
	Stewardship
	Levels
	Releases []Release `json:"releases"` // that the stewards and peers who answered say that they run

	Cohorts      int `json:"cohorts"`
	InHandover   int `json:"cohorts_in_handover"`
	Incomplete   int `json:"cohorts_incomplete"`
	WrittenOff   int `json:"write_offs"`           // that the stewards have not acknowledged
	Concentrated int `json:"cohorts_concentrated"` // one operator has more than f seats
	Unlisted     int `json:"cohorts_unlisted"`     // the survey did not learn who sits in them

	// LastWriteOff is the epoch of the latest write-off that the stewards list. Unlike Epoch, it is the same whenever a voter looks.
	LastWriteOff proof.Term `json:"-"`

	Revisions uint64 `json:"revisions"`
	// Partial means that too few members of some cohort were heard to count what it has, so Revisions and Backlog may be higher.
	Partial bool `json:"counts_partial"`
	// Lost counts the revisions that the ledger or more than f members report as lost, less those that the survey has read.
	Lost int `json:"revisions_lost"`
	// Reads says what came of reading a few of those, and of the Unproven. Only a read that fails makes them damage.
	Reads Reads `json:"loss_reads"`
	// Spilled counts the cohorts that have had more losses than the ledger has room to name, and have yet to say that all are back.
	Spilled int `json:"cohorts_with_more_losses"`
	// Unbacked counts the proven revisions whose bytes nobody serves either, but of which nothing shows that they were saved.
	Unbacked   int      `json:"revisions_unbacked"`
	UnbackedIn []string `json:"-"` // the first few of their collections
	// Unproven counts the revisions whose proofs more members have found damaged than can be lying, and have not got back.
	// It leaves out those whose loss the stewards have acknowledged.
	Unproven int `json:"proofs_lost"`
	// Backlog counts the copies that seats lack, and all those of a seat that does not answer.
	Backlog uint64 `json:"repair_backlog"`
	// Stuck counts those of them that nobody served when last asked.
	Stuck uint64 `json:"repair_stuck"`
	// Deferred counts those that stand-ins do not fetch, because the members who have them are expected back.
	Deferred uint64 `json:"repair_deferred"`
	// Spares counts the copies of stuck cohorts' blocks that peers with no seat there say that they keep, or are making.
	Spares uint64 `json:"spare_copies"`
	// Seconds estimates when the others will be in place. It is nil until most of them are under way.
	Seconds *float64 `json:"repair_seconds"`

	// ScrubSeconds is the age of the oldest of the seated peers' last completed scrubs, counted from its beginning. Those peers have
	// read and hashed all that they hold since then. It is their own word, and nil if none has completed one.
	ScrubSeconds *uint32 `json:"oldest_scrub_seconds"`
	// Unscrubbed counts the seated peers that have answered, and have yet to complete their first scrub.
	Unscrubbed int `json:"peers_unscrubbed"`

	Coverage
	CutShort bool           `json:"cut_short"` // the time ran out before every peer had had its chance to answer
	Diskless int            `json:"-"`         // seated peers that say that their disks are out of service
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

// AtLeast returns the words that go before the figures for revisions and repair, if those are partial.
func (s *Status) AtLeast() string {
	if s.Partial {
		return "at least "
	}
	return ""
}

// PeerStatus is one peer's word on itself.
type PeerStatus struct {
	ID                        proof.Key
	Seats                     int
	Revisions, Bytes, Backlog uint64
	Runs                      wire.Program
}

// CohortStatus is what the members of one cohort say of it.
type CohortStatus struct {
	Prefix    proof.Prefix
	Revisions uint64 // that an honest member knows of
	Silent    int    // members that are known to be seated, were asked, and did not answer
	Unheard   int    // members that were too busy, or had yet to answer when the time ran out
	Answered  int    // members
	Reported  int    // of those, how many gave their findings too
	Writable  int    // of those, how many have an open term and room on disk
	Termless  int    // of those that answered, how many have no open term, as after a restart
	Full      int    // of those that answered, how many have no room on disk
	Complete  int    // of those that answered, how many have that many proofs, the same as the others, and have lost none
	Fetching  int    // of those, how many lack bytes, for this cohort or another

	// Gap says that more than f members show lost terms, which have neither come back nor been acknowledged.
	Gap bool
	// LastingGap says that they show terms that were written off, acknowledged or not. Readers are told of those for good.
	LastingGap bool

	// Members that answered, and are not complete whatever they say.
	Evicted     int
	Withholding int // by the word of more than f others
	// Unserved says that those and the silent members are t or more, and that the survey has failed to read what they are said to withhold.
	Unserved bool
}

// A seating is the members of each cohort. It keeps a peer from speaking for a seat that it does not have.
type seating map[proof.Prefix][]proof.Key

// cohortOf returns a block's cohort, if a peer sits in it.
func (s seating) cohortOf(peer proof.Key, block proof.BlockID) (_ proof.Prefix, seated bool) {
	for length := range uint8(proof.MaxPrefixBits + 1) {
		if prefix := block.Prefix(length); slices.Contains(s[prefix], peer) {
			return prefix, true
		}
	}
	return proof.Prefix{}, false
}

// coversAll reports whether every block has a cohort. The stewards may split and merge cohorts while they are listing them.
func (s seating) coversAll() bool {
	var share float64
	for prefix := range s {
		share += prefix.Share()
	}
	return share >= 1
}

// Status asks the stewards and every peer. It fails only if nobody answers.
func (s Surveyor) Status(link rpc.Link) (*Status, error) {
	return hedged(s, link, s.rollCall, s.status)
}

// rollCall asks the stewards, and finds every peer. If it is the peers who show that other stewards serve now, it asks those.
func (s Surveyor) rollCall(link rpc.Link) (*ledger, roll) {
	for {
		l, changes := s.ledger(link, true), len(s.Verifier.Successions())
		if r := s.everyone(link, l, longWalk); l != nil || len(s.Verifier.Successions()) == changes {
			return l, r
		}
	}
}

// status goes by the cohorts of a sample, if there is one, and scales what they say to the whole network.
func (s Surveyor) status(link rpc.Link, l *ledger, r roll) (*Status, error) {
	g, status, c, part := s.Verifier.Genesis(), new(Status), s.newCensus(link, r), r.part
	reports := s.newChecker(c, l)
	reports.beginWithLedger()
	for _, peer := range c.inOrder() {
		c.askStatus(peer, func(reply *wire.Status) *wire.Status {
			status.ByPeer = append(status.ByPeer, PeerStatus{peer.ID, len(reply.Seats), reply.Revisions, reply.Bytes, reply.Backlog.Copies, reply.Runs})
			if !peer.seated {
				return new(wire.Status)
			}
			status.tallyScrub(reply.ScrubSeconds)
			return part.narrow(reply)
		})
	}
	c.run(func() bool { return c.statuses == 0 })
	outdated := c.outdated(s)
	sizes := cohortSizes(g, r.seats, c.said())
	astray := c.lookAgain(sizes, part)
	c.run(func() bool { return c.books == 0 })
	status.CutShort = link.Err() != nil
	c.run(c.idle) // for those without a seat

	slices.SortFunc(status.ByPeer, func(a, b PeerStatus) int { return a.ID.Compare(b.ID) })
	status.Coverage = c.coverage(l, func(r *respondent) bool { return r.said != nil })
	waits := l.waits(link, g, s.Verifier.Council())
	troubles := council.ExplainAll(s.Verifier.Council(), waits)
	if err := status.check(); err != nil && len(troubles) > 0 { // as at a founding, before any peer has joined
		return nil, fmt.Errorf("%w. %s", err, strings.Join(troubles, " "))
	} else if err != nil {
		return nil, err
	}
	status.Findings = s.conclude(c, l, waits).List
	status.tallyMissing(g)
	var holes []proof.Ref
	for _, prefix := range slices.SortedFunc(maps.Keys(r.seats), proof.Prefix.Compare) {
		holes = append(holes, status.tallyCohort(g, c, prefix, sizes[prefix], astray, l.acknowledged())...)
		if last := &status.ByCohort[len(status.ByCohort)-1]; outdated[prefix] {
			last.Silent, last.Unheard = 0, last.Silent+last.Unheard
		}
	}
	status.Unproven = len(holes)
	reports.check(status, holes)
	status.tallyRepair(sizes, c.said())
	part.widen(status)

	status.Stewardship = l.stewardship(g, s.Verifier.Council())
	status.Troubles = troubles
	if pair := s.Verifier.Equivocation(); pair != nil {
		status.SignedTwice = pair[0].Number
	}
	if l == nil {
		status.Peers, status.Cohorts = status.Asked-status.Unanswered, len(r.seats)
		status.Unlisted = count(len(part) == 0 && !r.seats.coversAll())
		if routes := s.knownRoutes(); len(routes) > 0 {
			status.Epoch = routes[0].Charter.Term
		}
	} else {
		status.readLedger(l)
		status.Levels = l.levels(g)
		if status.Unlisted = r.unlisted; len(part) == 0 {
			status.Unlisted = max(status.Cohorts-len(r.seats), count(status.Cohorts > 0 && !r.seats.coversAll()))
		}
	}
	// Among t members who answer, more than f have each saved revision.
	status.Partial = status.Unlisted > 0 || slices.ContainsFunc(status.ByCohort, func(c CohortStatus) bool { return c.Answered < g.Threshold })
	status.SilentIDs, status.Unsaved, status.Releases = c.silentPeers(), s.Unsaved, releases(l, status.ByPeer)
	for _, peer := range c.byID {
		status.Diskless += count(peer.seated && peer.diskless)
	}
	status.Verdict = Judge(g, status)
	return status, nil
}

func (s *Status) tallyScrub(seconds uint32) {
	if seconds == 0 {
		s.Unscrubbed++
	} else if s.ScrubSeconds == nil || seconds > *s.ScrubSeconds {
		s.ScrubSeconds = &seconds
	}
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
	for _, r := range l.reports {
		if r.Event == record.WrittenOff {
			s.LastWriteOff = max(s.LastWriteOff, r.Term)
		}
	}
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

// tallyCohort describes a cohort, and counts the gap that its members show and the proofs that its seats lack.
// It returns the revisions whose proofs more than f of them have lost.
func (s *Status) tallyCohort(g *proof.Genesis, from *census, prefix proof.Prefix, size uint64, astray map[place]bool, acknowledged proof.Term) (unproven []proof.Ref) {
	c, holes := CohortStatus{Prefix: prefix, Revisions: size}, make(map[proof.Ref]int)
	var incomplete, writtenOff, lasting int // members who say so
	// Stewards that are a block apart can between them list more members than there are seats.
	members := from.seats[prefix]
	withholders := from.findings.withholders(members)
	for _, id := range members[:min(len(members), g.CohortSize)] {
		r := from.byID[id]
		if r.said == nil {
			c.Silent, c.Unheard = c.Silent+count(r.silent), c.Unheard+count(!r.silent)
			continue
		}
		seat := seatIn(r.said, prefix)
		evicted, withholds := from.findings.isEvicted(id), slices.Contains(withholders, id)
		c.Answered, c.Reported, c.Writable = c.Answered+1, c.Reported+count(r.reported), c.Writable+count(seat.Open && !r.said.Full && !evicted)
		c.Termless, c.Full = c.Termless+count(!seat.Open), c.Full+count(r.said.Full)
		c.Evicted, c.Withholding = c.Evicted+count(evicted), c.Withholding+count(withholds)
		lasting += count(seat.Gap.From == 0 && seat.Gap.To != 0)
		if seat.Gap.From != 0 {
			incomplete++
		} else if seat.Gap.To > acknowledged {
			writtenOff++
		}
		for i, ref := range r.said.Holes {
			if prefix.Contains(ref.Block) && !slices.Contains(r.said.Holes[:i], ref) {
				if holes[ref]++; holes[ref] == g.Faults()+1 && !from.findings.accepts(ref) {
					unproven = append(unproven, ref)
				}
			}
		}
		if seat.Revisions < size {
			s.Backlog += size - seat.Revisions
		} else if seat.Lost == 0 && !astray[place{prefix, id}] && !evicted && !withholds {
			c.Complete, c.Fetching = c.Complete+1, c.Fetching+count(r.said.Backlog.Copies > 0)
		}
	}
	c.LastingGap = lasting > g.Faults()
	if c.Gap = incomplete+writtenOff > g.Faults(); writtenOff > g.Faults() {
		s.WrittenOff++
	} else if c.Gap {
		s.Incomplete++
	}
	s.Backlog += uint64(g.CohortSize-c.Answered-c.Unheard) * size
	s.Revisions += size
	s.ByCohort = append(s.ByCohort, c)
	return unproven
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
		s.Spares += uint64(min(p.Spares, wire.MaxSeats))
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
