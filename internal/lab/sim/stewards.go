package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/protocol/steward/stewardship"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A steward is the shipped server in front of its own copy of the shipped ledger.
type steward struct {
	host
	seat     int
	identity proof.Secret

	// On its disk.
	state   *ledger.State
	applied int    // how many blocks of the log
	marks   []byte // as last saved

	up         bool
	appliedAt  time.Time // when it applied the last block
	startedAt  int       // the length of the log when it started
	peerServer *stewardship.Server
	waiting    []func() // submissions that wait for a block

	behindUntil time.Duration // it answers peers, but hears of no new block

	// A steward that lies takes part in consensus, but shows peers the ledger as it once was. So it goes on
	// granting leases in old terms, and hides revocations. It also tells new members that all leases have ended.
	stale *ledger.State // nil if it is honest
}

func (s *steward) String() string { return fmt.Sprint("steward", s.seat) }

func (w *world) newSteward(seat int) *steward {
	s := &steward{seat: seat, identity: w.keys.Stewards[seat], state: ledger.New(w.genesis)}
	s.host = w.newHost(s.identity.Key())
	s.start()
	return s
}

func (s *steward) start() {
	if s.up {
		return
	}
	s.up, s.startedAt, s.ledger.wanted = true, len(s.ledger.log), true
	s.peerServer = stewardship.New(stewardship.Config{
		ID: s.id, Verifier: s.verifier, Marks: stewardship.LoadMarks(s.marks), CaughtUp: s.caughtUp,
		Read:        func(f func(*ledger.State)) { f(cmp.Or(s.stale, s.state)) },
		SignedEpoch: s.ledger.signedEpoch,
		Spent:       func() *wire.Spent { return new(wire.Spent) },
		Now:         s.clock,
		LastBlock:   func() time.Time { return s.appliedAt },
	})
	timing := &s.genesis.Timing
	s.spawn(0, func(t *task) {
		for t.sleep(ledger.LookEvery(timing)) {
			s.peerServer.Tick()
			s.catchUp()
			s.observe()
		}
	})
	s.spawn(0, func(t *task) {
		for t.sleep(timing.Lease.Std()) {
			s.saveMarks()
		}
	})
}

// saveMarks is called far less often than a real steward saves them, as if its disk lost writes that it had synced.
func (s *steward) saveMarks() { s.marks = s.peerServer.Marks.File() }

// crash loses whom it has heard, the leases that it has granted, and the latest marks.
func (s *steward) crash() {
	s.up, s.waiting = false, nil
	s.life++
}

func (s *steward) turnLiar() {
	var err error
	if s.stale, err = ledger.Restore(s.genesis, s.state.Snapshot()); err != nil {
		panic(err)
	}
	s.note("lying steward", s)
}

func (s *steward) lies() bool { return s.stale != nil }

func (s *steward) caughtUp() bool { return s.applied > s.startedAt }

func (s *steward) takesPart() bool {
	return s.up && max(s.pausedUntil, s.cutUntil, s.behindUntil) <= s.now
}

// catchUp applies the blocks that are new, and then does what the ledger asks of this steward.
func (s *steward) catchUp() {
	if !s.takesPart() || s.applied == len(s.ledger.log) {
		return
	}
	for s.applied < len(s.ledger.log) {
		if s.applied == s.startedAt {
			s.peerServer.StartListening()
		}
		s.apply(&s.ledger.log[s.applied])
		s.applied++
	}
	for _, tx := range s.state.Duties(s.identity) {
		s.ledger.submit(tx)
	}
	for _, respond := range s.waiting {
		respond()
	}
	s.waiting = nil
}

func (s *steward) apply(b *block) {
	out := b.outcome
	if s.state != s.ledger.state {
		out = b.applyTo(s.state)
	}
	s.appliedAt = s.clock()
	for _, tx := range b.txs {
		if tx.Tx().Body.Kind() == record.KindEnrol {
			s.peerServer.Hear(tx.Tx().Sender)
		}
	}
	if out.Epoch != nil {
		s.ledger.endorse(s, &out)
	}
	if len(out.Charters) > 0 && !s.lies() {
		s.do(s.conditions.delay, func() { // by when the others have usually signed
			for _, member := range s.peerServer.ToNudge(out.Charters) {
				s.Go(member, new(wire.Nudge), time.Second, func(wire.Message, error) {})
			}
		})
	}
}

// observe tells the ledger who has fallen silent, and slanders whom it has been told to.
func (s *steward) observe() {
	if !s.takesPart() || !s.caughtUp() {
		return
	}
	slandered := func(id proof.Key) bool { return s.byID[id].unheardFrom <= s.now && s.now < s.byID[id].unheardUntil }
	change := new(record.Observe)
	if !s.lies() { // a liar joins in slander, and says nothing else
		change = s.peerServer.ChangeInLiveness()
	}
	if s.model == nil {
		change.Heard = slices.DeleteFunc(change.Heard, slandered)
		for id, onRecord := range s.state.Watched(s.id) {
			if !onRecord && slandered(id) && !slices.Contains(change.Silent, id) {
				change.Silent = append(change.Silent, id)
			}
		}
	}
	if len(change.Silent)+len(change.Heard) > 0 {
		s.ledger.attest(s.identity, change)
	}
}

func (s *steward) serve(from proof.Key, request wire.Message, respond func(wire.Message)) {
	if !s.up {
		respond(nil)
		return
	}
	reply, err := s.answer(from, request)
	if submit, ok := request.(*wire.Submit); ok && submit.Wait && err == nil {
		s.waiting = append(s.waiting, func() { respond(reply) })
	} else if err != nil {
		respond(wire.Fail(err))
	} else {
		respond(reply)
	}
}

func (s *steward) answer(from proof.Key, request wire.Message) (wire.Message, error) {
	if !s.caughtUp() {
		return nil, stewardship.ErrCatchingUp
	}
	switch m := request.(type) {
	case *wire.Submit:
		return new(wire.Done), s.submit(&m.Tx)
	case *wire.Accuse:
		if s.model != nil {
			return new(wire.Done), s.hear(from, m)
		}
	case *wire.Stamp:
		if s.model != nil {
			return s.model.stamp(m)
		}
		return s.stamp(m)
	case *wire.AskLedger:
		return s.peerServer.Ledger(m), nil
	case *wire.AskLeases:
		if s.lies() {
			return &wire.Leases{Left: make([]time.Duration, len(m.VotingKeys))}, nil
		}
	}
	return s.peerServer.Answer(from, request)
}

func (s *steward) submit(tx *record.Tx) error {
	if err := s.state.Check(checked(s.genesis, tx)); err != nil {
		return stewardship.Refusal(err)
	}
	if !s.lies() && (tx.Body.Kind() != record.KindReady || s.ledger.deafUntil <= s.now) {
		s.ledger.submit(tx)
	}
	return nil
}

// stamp gives each root an entry of its own in the ledger.
func (s *steward) stamp(m *wire.Stamp) (*wire.Stamped, error) {
	at, recorded := s.ledger.stamps[m.Root]
	if !recorded && s.takesPart() {
		s.ledger.attest(s.identity, &record.Stamps{Root: m.Root})
	}
	if !recorded {
		return &wire.Stamped{Wait: 2 * blockEvery}, nil
	}
	s.note("stamp", s)
	return s.ledger.reply(at, m, proof.Path{})
}
