package ledger

import (
	"cmp"
	"fmt"
	"iter"
	"math/bits"
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A peer is one admitted identity. Only eviction ends an admission, or being
// gone until the ledger needs the room.
type peer struct {
	record.Peer
	silentTo    uint16         // a bit for each steward that does not hear it
	silentAt    uptime         // when a quorum of them first did not
	returnedAt  uptime         // when it was last heard after a whole Silence; zero below level 6
	rekeyAt     uptime         // when its newest voting key may start terms
	changed     proof.Term     // the newest epoch when it last did
	handing     []proof.Prefix // the seats that it had when it departed
	convictions []conviction
	absolved    proof.Term // it does not answer for forks up to this term, having been pardoned or admitted since

	// These are settled at its admission, and nothing that it does later changes them.
	sponsor proof.Hash // see sponsorOf
	granted int64      // the capacity in bytes that its invitation vouches for
	round   uint64     // of the beacon, from whose seed its lot comes
	lot     proof.Hash // which fixes its points on the ring; zero until that round

	seats   []*cohort // in order of prefix
	load    int       // the sum of the breadths of those that are not bare
	backoff backoff

	weight, grantedWeight int64 // of its capacity, and of what was vouched for
	onRing                int   // how many of its points are

	behind       []proof.Prefix // where it says that it is still copying
	behindNumber uint64         // of that list
	copying      int            // the length of that list, but no more than the seats that it had then
	bareSeats    int            // of its seats
	begun        int            // seats that it has been set to copy in a row, each before it could report the last
	begunAt      proof.Time     // the last of those

	location
	away        absences
	vacated     []proof.Prefix // where it may have a place in a seat's line, or a term to hand over
	forfeitedAt proof.Time     // it has no claim to seats that it had left by then
	restedAt    proof.Time     // before which it cannot leave and have its seats back again
}

func (p *peer) live() bool     { return p.Presence == record.Live }
func (p *peer) hasLot() bool   { return p.lot != proof.Hash{} }
func (p *peer) seatable() bool { return p.live() && !p.Leaving && p.hasLot() }

// admitted returns the peer that sent a transaction.
func (s *State) admitted(id proof.Key) (*peer, error) {
	switch p := s.peers[id]; {
	case p == nil:
		return nil, fmt.Errorf("%w: %s is not a peer", ErrSender, id.Short())
	case p.Presence == record.Evicted:
		return nil, ErrEvicted
	default:
		return p, nil
	}
}

func (s *State) enrol(id proof.Key, b *record.Enrol, hash proof.Hash) (change, error) {
	if b.VotingKey == (proof.Key{}) {
		return nil, fmt.Errorf("%w: no voting key", ErrEvidence)
	}
	if s.peers[id] == nil {
		return s.enrolNew(id, b, hash)
	}
	p, err := s.admitted(id)
	if err != nil {
		return nil, err
	}
	if b.Previous != p.Enrolment {
		return nil, ErrStale
	}
	return func() {
		// A new key waits a heartbeat, so that peers that restart together share a term.
		if (b.VotingKey != p.VotingKey || b.Store != p.Store) && p.rekeyAt <= s.clock.up {
			p.rekeyAt = max(s.clock.up+span(s.timing.Heartbeat), p.rekeyAt+span(s.timing.Rekey))
		}
		s.update(p, func() { p.enrol(b, hash) })
	}, nil
}

func (s *State) enrolNew(id proof.Key, b *record.Enrol, hash proof.Hash) (change, error) {
	if _, banned := s.memory.banned[id]; banned {
		return nil, ErrEvicted
	}
	use, err := s.admit(b.Admission)
	if err != nil {
		return nil, err
	}
	if b.Epoch < s.memory.horizon {
		return nil, ErrStale
	}
	return func() {
		use()
		s.makeRoom()
		in := &b.Admission.Invitation
		p := &peer{sponsor: s.sponsorOf(in), granted: cmp.Or(in.CapacityBytes, defaultCapacity), round: s.beacon.unforeseen()}
		p.ID, p.Operator, p.region = id, in.Operator, in.Region
		p.absolved = s.history.epochs // it may be a pardoned peer that the ledger had forgotten
		p.Leaving = true              // so that update finds it counted nowhere
		s.peers[id], s.roll = p, append(s.roll, p)
		s.byID.add(p)
		s.update(p, func() { p.enrol(b, hash) })
	}, nil
}

// enrol also takes the transaction as a sign of life.
func (p *peer) enrol(b *record.Enrol, hash proof.Hash) {
	p.VotingKey, p.Store, p.Addrs, p.Capacity, p.Full = b.VotingKey, b.Store, b.Addrs, b.CapacityBytes, b.Full
	p.Enrolment, p.Presence, p.Leaving, p.silentTo = hash, record.Live, false, 0
	p.Departed, p.handing, p.behind, p.behindNumber, p.copying = false, nil, nil, 0, 0
	p.sighted, p.sightings = 0, nil
}

func (s *State) leave(id proof.Key, b *record.Leave) (change, error) {
	p, err := s.admitted(id)
	if err != nil {
		return nil, err
	}
	if b.Enrolment != p.Enrolment || p.Leaving {
		return nil, ErrStale
	}
	return func() { s.update(p, func() { p.Leaving = true }) }, nil
}

// depart takes a peer's word that it is stopping. It is silent from now until it enrols again, whatever the stewards hear.
func (s *State) depart(id proof.Key, b *record.Depart) (change, error) {
	p, err := s.admitted(id)
	if err != nil {
		return nil, err
	}
	if b.Enrolment != p.Enrolment || p.Departed {
		return nil, ErrStale
	}
	return func() {
		s.update(p, func() { p.Departed = true })
		for _, c := range p.seats {
			p.handing = append(p.handing, c.prefix())
		}
		s.listen(p, p.silentTo)
	}, nil
}

// Needs reports whether a peer that has departed should keep running for now. That is so while a cohort in which
// it then sat has too few other voters, and has the members for a term that would give it enough.
func (s *State) Needs(id proof.Key) bool {
	p := s.peers[id]
	if p == nil {
		return false
	}
	for _, prefix := range p.handing {
		for c := range s.within(prefix) {
			if c.voters() < s.genesis.Threshold && countLive(c.seats) >= s.genesis.Threshold {
				return true
			}
		}
	}
	return false
}

// update runs edit on p, and brings up to date all that depends on p.
func (s *State) update(p *peer, edit func()) {
	was, before := p.seatable(), p.Peer
	s.count(p, -1)
	edit()
	p.changed = s.history.epochs
	s.count(p, +1)
	// Only with so few peers can a cohort have found nobody to seat.
	if p.seatable() && !was && s.pool.size() <= s.genesis.CohortSize+1 {
		for c := range s.within(proof.Prefix{}) {
			s.wake(c)
		}
	}
	s.placeOnRing(p)
	if p.Presence != record.Silent {
		s.silences.cancel(p.ID)
	}
	if s.Level() >= record.Level6 && before.Presence != record.Live && p.live() && s.absentAt(p) <= s.clock.up {
		p.returnedAt = s.clock.up
	}
	s.reviseBackoff(p, before)
	s.notePresence(p, before)
	s.bookTurn(p)
	for _, c := range p.seats {
		c.digestAddrs()
		s.wake(c)
	}
}

// SilentAfter returns how long a steward waits for a heartbeat before it
// observes that a peer is silent. The ledger waits out the rest of the Silence
// itself; learning early is what lets it tell a lost peer from an outage.
// The peer is then missed as its lease ends, unless leases are only a few heartbeats long.
func SilentAfter(t *proof.Timing) time.Duration {
	return min(t.Silence, max(t.Lease-2*t.Heartbeat, 2*t.Heartbeat)).Std()
}

// LookEvery returns how often a steward looks for peers that have fallen silent.
func LookEvery(t *proof.Timing) time.Duration { return t.Heartbeat.Std() / 4 }

// Watched yields each peer that should be sending heartbeats, in order of
// admission, and whether the steward has it on record as silent.
func (s *State) Watched(steward proof.Key) iter.Seq2[proof.Key, bool] { return s.watched(steward, nil) }

// ListenedFor is like Watched, but also yields the leavers and convicts that a handover still needs.
func (s *State) ListenedFor(steward proof.Key) iter.Seq2[proof.Key, bool] {
	needed := make(map[proof.Key]bool)
	for _, c := range s.unready {
		for _, id := range c.oldMembers() {
			needed[id] = true
		}
	}
	return s.watched(steward, needed)
}

func (s *State) watched(steward proof.Key, needed map[proof.Key]bool) iter.Seq2[proof.Key, bool] {
	seat := s.Council().Seat(steward)
	return func(yield func(proof.Key, bool) bool) {
		for _, p := range s.roll {
			if (p.Presence == record.Evicted || p.Leaving && len(p.seats) == 0) && !needed[p.ID] {
				continue
			}
			if !yield(p.ID, seat >= 0 && p.silentTo>>seat&1 == 1) {
				return
			}
		}
	}
}

// Witnesses returns the peers on whose word stewards rely after a cold start: those that are live or seated.
// The seated stay so through an outage. If there are none of either, it is all that may return.
func (s *State) Witnesses() []proof.Key {
	var present, away []proof.Key
	for id := range s.watched(proof.Key{}, nil) {
		if p := s.peers[id]; p.live() || len(p.seats) > 0 {
			present = append(present, id)
		} else {
			away = append(away, id)
		}
	}
	if len(present) == 0 {
		return away
	}
	return present
}

func (s *State) observe(seat int, b *record.Observe) {
	for _, id := range b.Silent {
		if p := s.peers[id]; p != nil {
			s.listen(p, p.silentTo|1<<seat)
		}
	}
	for _, id := range b.Heard {
		if p := s.peers[id]; p != nil {
			s.listen(p, p.silentTo&^(1<<seat))
		}
	}
}

// listen records which stewards do not hear p. It is silent if they are a quorum, or if it has departed.
func (s *State) listen(p *peer, silentTo uint16) {
	was := s.unheard(p)
	p.silentTo = silentTo
	switch silent := s.unheard(p) || p.Departed; {
	case p.Presence == record.Evicted && s.unheard(p) != was: // it stays evicted, but a handover may be waiting for it
		s.update(p, func() { p.silentAt = s.clock.up })
	case silent && p.live():
		s.update(p, func() { p.Presence, p.silentAt = record.Silent, s.clock.up })
		s.silences.set(p.ID, s.absentAt(p))
	case !silent && (p.Presence == record.Silent || p.Presence == record.Absent):
		s.update(p, func() { p.Presence = record.Live })
	}
}

// absentAt returns when p's last silence makes it absent, unless an outage excuses it.
func (s *State) absentAt(p *peer) uptime {
	return p.silentAt + span(s.timing.Silence-proof.Duration(SilentAfter(s.timing)))
}

// unheard reports whether a quorum of the stewards do not hear p.
func (s *State) unheard(p *peer) bool { return bits.OnesCount16(p.silentTo) >= s.Council().Quorum() }

// An outage is the ledger's doubt that silence is the peers' fault.
type outage struct {
	phase phase
	since uptime // when that began
	until uptime // before which silence costs nobody a seat
	dawn  uptime // when the last dark phase ended
}

type phase uint8

const (
	normal phase = iota
	dim          // over half of the peers are silent
	dark         // and too few are left for a cohort, so even the grace period stands still
)

func (s *State) weighOutage() {
	live, now := s.census[record.Live], normal
	grace := s.timing.Silence // for the stragglers, once most are back
	if s.census[record.Silent] > live {
		now, grace = dim, s.timing.Outage
		if live < s.genesis.Threshold {
			now = dark
		}
	}
	o := &s.outage
	if now == o.phase {
		return
	}
	if o.phase == dark {
		o.dawn = s.clock.up
	}
	o.phase, o.since, o.until = now, s.clock.up, s.clock.up+span(grace)
	// One peer that comes and goes can change the phase at will, so nobody's silence is excused for over one Outage in all.
	if due, ok := s.silences.next(); ok {
		o.until = min(o.until, max(due, o.dawn)+span(s.timing.Outage))
	}
}

func (s *State) giveUpOnSilent() {
	for s.outage.phase != dark && s.outage.until <= s.clock.up {
		id, ok := s.silences.take(s.clock.up)
		if !ok {
			return
		}
		p := s.peers[id]
		s.update(p, func() { p.Presence = record.Absent })
	}
}
