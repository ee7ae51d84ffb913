package year

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/lab/clerk"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

const (
	// ticksPerHeartbeat makes blocks a second apart with the public timers.
	ticksPerHeartbeat = 5
	// handoverTicks is the time from a charter until its members report that they are ready, if they can be.
	handoverTicks = 2
)

// seating is the keeper while the stewards run. It tells the ledger what peers and stewards would, and obeys its charters.
type seating struct {
	*world
	ledger   *clerk.Clerk
	byID     map[proof.Key]*peer
	byPrefix map[proof.Prefix]*cohort

	handovers []*handover // in the order in which they are due
	unnoticed []silence
}

// A handover is the members' attempt to get ready in a new term.
type handover struct {
	*cohort
	charter *ledger.Charter
	from    [][]*peer // the members of each term that it takes over from
	due     time.Duration
}

// A silence is a peer that has stopped, and when the stewards will notice.
type silence struct {
	peer *peer
	at   time.Duration
}

// A report is what a peer has told the ledger of its copying.
type report struct {
	number     uint64
	seen, told []proof.Prefix
}

// found returns a network whose first members have all their bytes.
func found(p *Plan) (*seating, error) {
	c, err := clerk.New(p.Threshold, p.CohortSize, func(g *proof.Genesis) {
		g.FoundingPeers, g.SeatsPerPeer, g.Timing = p.modelPeers(), p.SeatsPerPeer, p.Timing
		g.Rules = int(record.Level7) // level 8 seats alike, but another genesis is another draw of the cohorts
	})
	if err != nil {
		return nil, err
	}
	w := &world{Plan: p, dice: rand.New(rand.NewPCG(p.Seed, 0)), tick: p.Timing.Heartbeat.Std() / ticksPerHeartbeat, steady: true, counts: new(counts)}
	s := &seating{world: w, ledger: c, byID: make(map[proof.Key]*peer), byPrefix: make(map[proof.Prefix]*cohort)}
	w.keeper, w.untilNext = s, w.dice.ExpFloat64()
	for range p.modelPeers() {
		s.join()
	}
	for len(w.cohorts) == 0 {
		if w.now += w.tick; w.now > p.Timing.Silence.Std() {
			return nil, errors.New("the ledger has seated nobody")
		}
		outcome, err := c.Block(s.time())
		if err != nil {
			return nil, err
		}
		for _, ch := range outcome.Charters {
			s.seatFounders(ch)
		}
	}
	w.seatBytes = p.Bytes / p.scale() / float64(len(w.cohorts))
	return s, nil
}

func (s *seating) seatFounders(ch *ledger.Charter) {
	c := &cohort{number: len(s.cohorts), prefix: ch.Prefix, members: s.membersOf(ch), extent: 1}
	for _, p := range c.members {
		h := c.hold(p)
		if h.fill, h.outlived, h.role = 1, 1, member; !p.liar {
			c.intact = 1
		}
	}
	s.cohorts, s.byPrefix[c.prefix] = append(s.cohorts, c), c
}

func (s *seating) time() proof.Time { return s.ledger.Founded().Add(proof.Duration(s.now)) }

func (s *seating) membersOf(ch *ledger.Charter) []*peer {
	members := make([]*peer, len(ch.Members))
	for i, m := range ch.Members {
		members[i] = s.byID[m.ID]
	}
	return members
}

func (s *seating) join() {
	p := &peer{
		identity: prooftest.Secret("peer %d of seed %d", len(s.byID), s.Seed),
		liar:     s.dice.Float64() < s.Liars, ignorer: s.dice.Float64() < s.Ignorers, dark: s.dice.Float64() < s.Dark,
	}
	p.id = p.identity.Key()
	s.byID[p.id], s.present = p, append(s.present, p)
	operator := ""
	if p.dark && s.DarkNamed {
		operator = "one ISP"
	}
	s.ledger.Enrol(p.identity, s.Disk, operator)
}

func (s *seating) departed(p *peer) {
	if p.leaving {
		s.ledger.Leave(p.identity)
	}
	s.join()
}

func (s *seating) stopped(p *peer) {
	lastHeard := s.now - time.Duration(s.dice.Float64()*float64(s.Timing.Heartbeat))
	s.unnoticed = append(s.unnoticed, silence{p, lastHeard + ledger.SilentAfter(&s.Timing) + ledger.LookEvery(&s.Timing)/2})
}

func (s *seating) step() error {
	s.unnoticed = slices.DeleteFunc(s.unnoticed, func(u silence) bool {
		if u.at <= s.now {
			s.ledger.Miss(u.peer.id)
		}
		return u.at <= s.now
	})
	s.finishHandovers()
	if s.every(s.Timing.Reconcile / 2) {
		s.release()
	}
	if at, ok := s.ledger.NextBlock(s.tick); !ok || at > s.time() {
		return nil
	}
	outcome, err := s.ledger.Block(s.time())
	for _, r := range outcome.Reports {
		if c := s.byPrefix[r.Prefix]; r.Event == record.OpenedIncomplete && c != nil {
			if s.counts.gaps++; !c.stalled && s.canHandOver(c.members) && (c.handover == nil || s.canFinish(c.handover)) {
				s.counts.needlessGaps++
			}
		}
	}
	for _, ch := range outcome.Charters {
		c := s.byPrefix[ch.Prefix]
		if c == nil {
			return errors.New("the ledger has split or merged cohorts, which this model does not follow")
		}
		s.seat(c, ch)
	}
	return err
}

// seat begins a new term. Its newcomers fetch nothing until a heartbeat has told them that their seats are not bare.
func (s *seating) seat(c *cohort, ch *ledger.Charter) {
	c.members = s.membersOf(ch)
	for _, h := range c.holders {
		if h.seated() && !slices.Contains(c.members, h.peer) {
			h.role, h.leftAt = former, s.now
		}
	}
	for _, p := range c.members {
		h := c.holding(p)
		if h == nil && !p.stopped {
			h = c.hold(p)
			s.counts.moves++
		}
		if h != nil && h.role == former {
			h.role = standIn
			s.wake(p)
		}
	}
	c.handover = &handover{cohort: c, charter: ch, due: s.now + handoverTicks*s.tick}
	for _, past := range s.ledger.Past(c.prefix) {
		if past.Term >= ch.Since {
			c.handover.from = append(c.handover.from, s.membersOf(past))
		}
	}
	c.stalled = !s.canFinish(c.handover)
	s.handovers = append(s.handovers, c.handover)
}

func (s *seating) canHandOver(members []*peer) bool {
	return countIf(members, func(p *peer) bool { return !p.stopped && !p.ignorer }) >= s.Threshold
}

func (s *seating) canFinish(h *handover) bool {
	return !slices.ContainsFunc(h.from, func(members []*peer) bool { return !s.canHandOver(members) })
}

// finishHandovers has members report the terms that they could take over. One that they could not is never tried again,
// since nobody comes back.
func (s *seating) finishHandovers() {
	var reporters []*peer
	var ready map[*peer][]record.Readiness
	for ; len(s.handovers) > 0 && s.handovers[0].due <= s.now; s.handovers = s.handovers[1:] {
		h := s.handovers[0]
		if h.handover != h {
			continue
		}
		if h.handover, h.stalled = nil, !s.canFinish(h); h.stalled {
			continue
		}
		s.opened(h.cohort)
		r := record.Readiness{Prefix: h.prefix, Term: h.charter.Term, Progress: record.Whole}
		if h.charter.Incomplete() {
			r.Progress = record.Searching
		}
		if ready == nil {
			ready = make(map[*peer][]record.Readiness)
		}
		for _, p := range h.members {
			if ready[p] = append(ready[p], r); len(ready[p]) == 1 && !p.stopped {
				reporters = append(reporters, p)
			}
		}
	}
	for _, p := range reporters {
		for some := range slices.Chunk(ready[p], record.MaxReady) {
			s.ledger.Send(p.identity, &record.Ready{Seats: some})
		}
	}
}

func (s *seating) fetched(p *peer) {
	if slices.ContainsFunc(p.holdings, func(h *holding) bool { return h.role == standIn }) {
		s.heedBare(p)
	}
	if s.every(s.Timing.Lease) && !p.stopped {
		s.reportCopying(p)
	}
}

func (s *seating) heedBare(p *peer) {
	for _, lease := range s.ledger.Leases(p.id, p.id, s.ledger.Date(), nil) {
		c := s.byPrefix[lease.Prefix]
		if h := c.holding(p); h.role == standIn && lease.Bare>>slices.Index(c.members, p)&1 == 0 {
			if h.role, h.sweep = member, (sweep{turn: p.rounds}); h.whole() {
				s.completed(h)
			}
		}
	}
}

// reportCopying follows package membership: a peer names the seats that it has been copying for a lease, when there is a new one or half are done.
func (s *seating) reportCopying(p *peer) {
	r := &p.report
	var now, behind []proof.Prefix
	for _, h := range p.holdings {
		if prefix := h.cohort.prefix; h.wanted() {
			if now = append(now, prefix); slices.Contains(r.seen, prefix) && len(behind) < record.MaxReady {
				behind = append(behind, prefix)
			}
		}
	}
	r.seen = now
	if len(r.told) > 0 && 2*len(behind) <= len(r.told) || slices.ContainsFunc(behind, func(p proof.Prefix) bool { return !slices.Contains(r.told, p) }) {
		known, _ := s.ledger.Peer(p.id)
		r.number, r.told = r.number+1, behind
		s.ledger.Send(p.identity, &record.Behind{Enrolment: known.Enrolment, Number: r.number, Seats: behind})
	}
}

// release has former members drop their copies after the grace, where every member has the bytes.
func (s *seating) release() {
	for _, c := range s.cohorts {
		i := slices.IndexFunc(c.holders, func(h *holding) bool { return h.role == former && s.now-h.leftAt >= s.Timing.Release.Std() })
		if i >= 0 && countIf(c.holders, func(h *holding) bool { return h.seated() && h.whole() }) == len(c.members) {
			s.drop(c.holders[i])
		}
	}
}

// hosts returns each cohort's hosts in order, as the directory draws them now, without its members.
func (s *seating) hosts() [][]*peer {
	table, _ := s.ledger.Directory()
	hosts := make([][]*peer, len(s.cohorts))
	for i, c := range s.cohorts {
		for _, contact := range table.Hosts(c.prefix, s.ledger.Cohort(c.prefix.First()).Term) {
			if p := s.byID[contact.ID]; !slices.Contains(c.members, p) {
				hosts[i] = append(hosts[i], p)
			}
		}
	}
	return hosts
}
