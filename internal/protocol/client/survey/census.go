package survey

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A roll is whom a survey asks, and where they sit.
type roll struct {
	peers []proof.Contact
	seats seating
	// gone has the peers that have been silent for so long that they have no seats. They are not asked.
	gone []proof.Key
	// elsewhere has the other addresses of peers on whose address too few stewards agree.
	elsewhere map[proof.Key][]proof.Contact
	// unlisted counts the cohorts that should be in seats, and are known not to be.
	unlisted int
	// remembered has the routes that are from an earlier call, and may be days out of date.
	remembered []*quorum.Route
	// part has the cohorts that stand for all, if only some are asked.
	part sample
	// standIn says that these are only the few peers whom a stalled roll call has asked.
	standIn bool
}

// A respondent is one peer in a census. It is neither silent nor heard until its question has ended.
type respondent struct {
	proof.Contact
	seated   bool
	silent   bool         // it was asked for its status, and gave none
	diskless bool         // it is silent because its disk is out of service, as it says
	said     *wire.Status // nil until it is heard
	reported bool         // it has given its findings
	stalls   bool         // it has let a question about parts time out, and is not asked another
}

// A census is the questions that one survey puts to peers. It waits for members apart from
// the others, so that a peer without a seat has no bearing on what is learned of any cohort.
type census struct {
	poller
	roll
	byID     map[proof.Key]*respondent
	findings merger
	// The questions to members that have yet to end: about their status, and about their findings.
	statuses, books int
	ended           int // of all questions
}

func (s Surveyor) newCensus(link rpc.Link, r roll) *census {
	c := &census{poller: poller{link: link}, roll: r, byID: make(map[proof.Key]*respondent, len(r.peers))}
	c.findings = merger{merged: make(map[subject]*Finding), seats: r.seats, faults: s.Verifier.Genesis().Faults(), now: link.Now()}
	c.alive = func() { s.progress(c.ended, c.ended+len(c.queued)+len(c.out)) }
	for _, peer := range r.peers {
		c.byID[peer.ID] = &respondent{Contact: peer}
	}
	for _, members := range r.seats {
		for _, id := range members {
			c.byID[id].seated = true
		}
	}
	return c
}

// inOrder returns the respondents, members first.
func (c *census) inOrder() []*respondent {
	var members, others []*respondent
	for _, peer := range c.peers {
		if r := c.byID[peer.ID]; r.seated {
			members = append(members, r)
		} else {
			others = append(others, r)
		}
	}
	return append(members, others...)
}

// put asks a peer, at each of its addresses until it answers. Open counts the question meanwhile, if it is to a member.
func (c *census) put(r *respondent, request wire.Message, open *int, take func(rpc.Answer)) {
	c.putWithin(r, request, shortLimit, open, take)
}

func (c *census) putWithin(r *respondent, request wire.Message, limit time.Duration, open *int, take func(rpc.Answer)) {
	weight := count(r.seated)
	*open += weight
	c.ask(r.Contact, request, limit, func(a rpc.Answer) {
		*open, c.ended = *open-weight, c.ended+1
		if others := c.elsewhere[r.ID]; len(others) > 0 && errors.Is(a.Err, rpc.ErrUnreachable) {
			r.Contact, c.elsewhere[r.ID] = others[0], others[1:]
			c.putWithin(r, request, limit, open, take)
			return
		}
		delete(c.elsewhere, r.ID)
		take(a)
	})
}

// askStatus asks a peer for its status, and then for its findings if it answers.
func (c *census) askStatus(r *respondent, heard func(*wire.Status) *wire.Status) {
	c.put(r, new(wire.AskStatus), &c.statuses, func(a rpc.Answer) {
		reply, err := rpc.As[*wire.Status](a)
		if err != nil {
			r.silent = !errors.Is(err, wire.ErrBusy) // one that is busy is within reach, and has told us nothing
			if f, ok := errors.AsType[*wire.Failure](err); ok && f.Detail == wire.DiskOutOfService {
				r.diskless = true
				c.askFindings(r)
			}
			return
		}
		r.said = heard(reply)
		c.askFindings(r)
	})
}

func (c *census) askFindings(r *respondent) {
	c.putWithin(r, new(wire.ListFindings), longLimit, &c.books, func(a rpc.Answer) {
		if reply, err := rpc.As[*wire.Findings](a); err == nil {
			r.reported = true
			c.takeFindings(r, reply)
		}
	})
}

// coverage counts the peers that have been heard in some sense.
func (c *census) coverage(l *ledger, heard func(*respondent) bool) Coverage {
	coverage := Coverage{Asked: len(c.byID), Ledger: l != nil, Unread: l != nil && l.unread}
	for _, r := range c.byID {
		coverage.Unanswered += count(!heard(r))
	}
	return coverage
}

// silentPeers returns those that did not answer and those that have gone, in order.
func (c *census) silentPeers() []proof.Key {
	silent := append([]proof.Key{}, c.gone...)
	for id, r := range c.byID {
		if r.silent {
			silent = append(silent, id)
		}
	}
	slices.SortFunc(silent, proof.Key.Compare)
	return silent
}

// said returns the status of each peer that has been heard.
func (c *census) said() map[proof.Key]*wire.Status {
	said := make(map[proof.Key]*wire.Status, len(c.byID))
	for id, r := range c.byID {
		if r.said != nil {
			said[id] = r.said
		}
	}
	return said
}

// settleTime is how long the last members get to finish a write that the others have
// saved. That takes a round trip and a sync, which fit into it on any line that a peer can serve from.
const settleTime = askTimeout / 6

// A place is one peer's seat in one cohort.
type place struct {
	prefix proof.Prefix
	peer   proof.Key
}

// lookAgain asks the members that seem to be behind once more, and gives each the better of its answers.
// A busy network always has writes and handovers in flight, and those are not faults. It also asks all the members
// of a cohort whose fingerprints differ, and returns the seats that have stood still apart from the others.
func (c *census) lookAgain(sizes map[proof.Prefix]uint64, part sample) (astray map[place]bool) {
	astray, again := make(map[place]bool), make(map[proof.Key]bool)
	for id, r := range c.byID {
		if r.seated && r.said != nil && isBehind(r.said, sizes) {
			again[id] = true
		}
	}
	disputed := slices.DeleteFunc(slices.SortedFunc(maps.Keys(c.seats), proof.Prefix.Compare), c.agrees)
	for _, prefix := range disputed {
		for _, id := range c.seats[prefix] {
			again[id] = c.byID[id].said != nil
		}
	}
	still := c.look(again, part)
	busy := slices.DeleteFunc(disputed, func(prefix proof.Prefix) bool {
		return markAstray(astray, prefix, c.seats[prefix], func(id proof.Key) (proof.Hash, bool) {
			if !still[place{prefix, id}] {
				return proof.Hash{}, false
			}
			return seatIn(c.byID[id].said, prefix).Fingerprint, true
		}) || c.agrees(prefix)
	})
	for some := range slices.Chunk(busy, maxBusy) {
		c.compareParts(some, astray)
	}
	return astray
}

// maxBusy is how many cohorts have their parts compared at a time. Their questions go out together, so the two looks are close.
const maxBusy = maxAsking

// compareParts is for cohorts that are too busy for their fingerprints to stand still. It looks twice at those of their parts.
func (c *census) compareParts(cohorts []proof.Prefix, astray map[place]bool) {
	before := c.askParts(cohorts, astray)
	c.runFor(settleTime)
	after := c.askParts(cohorts, astray)
	for _, prefix := range cohorts {
		for i := range 1 << wire.PartBits {
			markAstray(astray, prefix, c.seats[prefix], func(id proof.Key) (uint64, bool) {
				first, second := before[place{prefix, id}], after[place{prefix, id}]
				if first == nil || second == nil {
					return 0, false
				}
				return second.Prints[i], first.Prints[i] == second.Prints[i]
			})
		}
	}
}

// askParts marks as astray the members that give none, since nothing shows that they have what the others have.
// One that has handed over its seat meanwhile is excused.
func (c *census) askParts(cohorts []proof.Prefix, astray map[place]bool) map[place]*wire.Parts {
	parts := make(map[place]*wire.Parts)
	for _, prefix := range cohorts {
		for _, id := range c.seats[prefix] {
			if r, seat := c.byID[id], (place{prefix, id}); r.stalls {
				astray[seat] = true
			} else if r.said != nil {
				c.put(r, &wire.AskParts{Prefix: prefix}, &c.statuses, func(a rpc.Answer) {
					var err error
					if parts[seat], err = rpc.As[*wire.Parts](a); err != nil && !errors.Is(err, wire.ErrMissing) {
						astray[seat] = true
					}
					r.stalls = r.stalls || errors.Is(a.Err, rpc.ErrUnreachable)
				})
			}
		}
	}
	c.run(func() bool { return c.statuses == 0 })
	return parts
}

func isBehind(p *wire.Status, sizes map[proof.Prefix]uint64) bool {
	return p.Backlog.Copies > 0 || slices.ContainsFunc(p.Seats, func(seat wire.SeatStatus) bool {
		return !seat.Open || seat.Lost > 0 || seat.Revisions < sizes[seat.Prefix]
	})
}

// agrees reports whether the members of a cohort that have been heard all have one fingerprint.
func (c *census) agrees(prefix proof.Prefix) bool {
	var prints []proof.Hash
	for _, id := range c.seats[prefix] {
		if said := c.byID[id].said; said != nil {
			prints = append(prints, seatIn(said, prefix).Fingerprint)
		}
	}
	return len(slices.Compact(prints)) <= 1
}

// look asks some peers again after settleTime, and returns the seats whose fingerprints have not changed.
// One that does not answer stands by what it has said.
func (c *census) look(peers map[proof.Key]bool, part sample) (still map[place]bool) {
	if still = make(map[place]bool); len(peers) == 0 {
		return still
	}
	var wanting []*respondent // that lack bytes now, and did not before
	c.runFor(settleTime)
	for _, r := range c.inOrder() {
		if !peers[r.ID] {
			continue
		}
		for _, seat := range r.said.Seats {
			still[place{seat.Prefix, r.ID}] = true
		}
		c.put(r, new(wire.AskStatus), &c.statuses, func(a rpc.Answer) {
			if reply, err := rpc.As[*wire.Status](a); err == nil {
				if part.narrow(reply); r.said.Backlog.Copies == 0 && reply.Backlog.Copies > 0 {
					r.said.Backlog, wanting = reply.Backlog, append(wanting, r)
				}
				for _, prefix := range takeBetter(r.said, reply) {
					delete(still, place{prefix, r.ID})
				}
			}
		})
	}
	c.run(func() bool { return c.statuses == 0 })
	c.lookAtBacklogs(wanting, part)
	return still
}

// lookAtBacklogs asks a third time those whose first backlog shows nothing, since they may then have lacked the proofs too.
func (c *census) lookAtBacklogs(peers []*respondent, part sample) {
	if len(peers) == 0 {
		return
	}
	c.runFor(settleTime)
	for _, r := range peers {
		c.put(r, new(wire.AskStatus), &c.statuses, func(a rpc.Answer) {
			if reply, err := rpc.As[*wire.Status](a); err == nil {
				takeSmaller(&r.said.Backlog, part.narrow(reply).Backlog)
			}
		})
	}
	c.run(func() bool { return c.statuses == 0 })
}

// takeSmaller leaves out of a backlog what a later one shows to have been in flight.
func takeSmaller(b *wire.Backlog, later wire.Backlog) {
	// What a stand-in does not fetch is no write in flight, though its proofs may have come only just now.
	b.Copies, b.Deferred = max(min(b.Copies, later.Copies), later.Deferred), later.Deferred
}

// takeBetter brings a peer's status up to date with a later one, and returns the cohorts in which its fingerprint has changed.
func takeBetter(p, later *wire.Status) (changed []proof.Prefix) {
	takeSmaller(&p.Backlog, later.Backlog)
	p.Holes = later.Holes
	for i := range p.Seats {
		seat := &p.Seats[i]
		now := seatIn(later, seat.Prefix)
		if now.Fingerprint != seat.Fingerprint {
			changed = append(changed, seat.Prefix)
		}
		seat.Revisions, seat.Open = max(seat.Revisions, now.Revisions), seat.Open || now.Open
		seat.Gap, seat.Fingerprint, seat.Lost = cmp.Or(now.Gap, seat.Gap), now.Fingerprint, now.Lost
	}
	return changed
}

// markAstray reports whether some members have stood still and differ, which no write in
// flight explains. It marks those that do not have the most common of their fingerprints.
func markAstray[F comparable](astray map[place]bool, prefix proof.Prefix, members []proof.Key, look func(proof.Key) (fingerprint F, still bool)) bool {
	groups := make(map[F][]proof.Key)
	var largest F
	for _, id := range members {
		if own, still := look(id); still {
			if groups[own] = append(groups[own], id); len(groups[own]) > len(groups[largest]) {
				largest = own
			}
		}
	}
	delete(groups, largest)
	for _, group := range groups {
		for _, id := range group {
			astray[place{prefix, id}] = true
		}
	}
	return len(groups) > 0
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}
