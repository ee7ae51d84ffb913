// Package ledger decides who is a peer, who sits in which cohort, and what each
// epoch issues. It is a deterministic state machine without I/O: stewards that
// feed it the same blocks reach the same state and sign the same epochs.
//
// A block is one call to [State.Begin], any number to [State.Apply], and one to
// [State.End]. Its cost grows with what it changes, not with the network.
//
// Nothing that one steward says moves a seat. Silence, convictions, randomness
// and motions each need over two thirds of them.
package ledger

import (
	"errors"
	"fmt"

	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/internal/protocol/common/horizon"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// Reasons for refusing a transaction, besides [record.ErrInvitation].
var (
	ErrStale    = errors.New("transaction is repeated or out of date")
	ErrSender   = errors.New("sender is not admitted to do that")
	ErrEvicted  = errors.New("peer was evicted")
	ErrEvidence = errors.New("transaction does not hold what it claims")
	ErrRetiring = errors.New("the stewards are changing; try again shortly")
)

// maxAttended bounds the cohorts and peers that one block attends to.
// The rest stay due, so another block follows at once.
// No heartbeat is answered during a block, and at 100,000 peers the bound below level 7 lets one take over half a second.
func (s *State) maxAttended() int {
	if s.Level() < record.Level7 {
		return 2048
	}
	return 512
}

// State is the ledger. Its queries and Check may run together, but not during a
// block. What they return is never changed afterwards, and must not be.
type State struct {
	genesis  *proof.Genesis
	timing   *proof.Timing
	verifier *proof.Verifier

	hash     proof.Hash
	levels   record.Levels
	clock    clock
	calendar calendar
	leaps    leapLog
	history  history
	council  council
	beacon   beacon
	memory   memory

	peers  map[proof.Key]*peer
	roll   []*peer // in order of admission
	byID   index
	pool   pool
	census [record.Evicted + 1]int
	outage outage

	cohorts      map[proof.Prefix]*cohort
	depth        uint8  // the length to which prefixes are being split or merged
	resizeAt     uptime // when that will change by one; zero while it suits the number of peers
	unready      map[proof.Prefix]*cohort
	incomplete   map[proof.Prefix]*cohort
	concentrated int // cohorts in which one operator has more than f seats
	queues       [needs]queue

	horizons horizon.Table

	editor      *directory.Editor
	editionPath proof.Path

	invitations invitations
	registry    registry
	reports     reports
	cases       cases
	spills      spills

	silences agenda[proof.Key, uptime]        // when a silent peer becomes absent
	turns    agenda[proof.Key, proof.Time]    // when a peer may gain or lose a seat for its share
	waits    agenda[proof.Prefix, uptime]     // when to review a cohort,
	dates    agenda[proof.Prefix, proof.Time] // by either clock

	outcome Outcome // of the block so far
}

// New returns the ledger of a network before its first block.
func New(g *proof.Genesis) *State {
	founding := *g
	founding.Successions = nil // stewards' copies may differ; the ledger makes its own
	return &State{
		genesis:     g,
		timing:      &g.Timing,
		verifier:    proof.NewVerifier(&founding, 64),
		hash:        g.Network,
		levels:      record.Levels{Now: record.FirstLevel(g)},
		clock:       clock{up: 1},
		history:     history{users: make(map[proof.Term]int)},
		beacon:      beacon{seed: g.Network},
		memory:      newMemory(),
		peers:       make(map[proof.Key]*peer),
		pool:        pool{ring: newRing(0), sponsors: make(map[proof.Hash]int)},
		unready:     make(map[proof.Prefix]*cohort),
		incomplete:  make(map[proof.Prefix]*cohort),
		cohorts:     make(map[proof.Prefix]*cohort),
		editor:      directory.NewEditor(new(directory.Table)),
		invitations: invitations{inviters: g.Inviters},
		registry:    registry{byOwner: make(map[proof.Key]*Collection)},
	}
}

// Hash is a running digest of the transactions applied and the epochs issued.
// A block with neither leaves it alone.
func (s *State) Hash() proof.Hash { return s.hash }

// Begin starts a block at a running time: one that advances as time passes, and
// does not step when wall clocks do. It never runs backwards, whatever now says.
func (s *State) Begin(now proof.Time) {
	elapsed := s.clock.advance(now, s.timing)
	s.followWall(elapsed)
	s.lapseConfirmations(elapsed)
	s.rise()
	s.matureRecoveryKeys()
}

// Check reports whether Apply would accept tx now.
func (s *State) Check(tx record.Checked) error {
	_, err := s.prepare(tx)
	return err
}

// Apply carries out tx, or refuses it and changes nothing.
func (s *State) Apply(tx record.Checked) error {
	change, err := s.prepare(tx)
	if err != nil {
		return err
	}
	change()
	s.absorb(tx.Hash())
	return nil
}

// End finishes a block: it acts on what changed and on what has fallen due.
func (s *State) End() Outcome {
	s.handOverCouncil()
	if !s.council.retiring() {
		s.weighOutage()
		s.giveUpOnSilent()
		s.beacon.close(s.clock.now, s.timing, s.Council())
		s.drawLots()
		s.resize()
		s.shareOut()
		s.attend()
		s.seal()
		s.beginSuccession()
		s.dropMootMotions()
		s.beacon.open(s.clock.now, s.timing)
	}
	outcome := s.outcome
	s.outcome = Outcome{}
	return outcome
}

// attend reviews cohorts before it balances peers, which can wait.
func (s *State) attend() {
	for work := 0; work < s.maxAttended(); work++ {
		if prefix, ok := s.waits.take(s.clock.up); ok {
			s.review(s.cohorts[prefix])
		} else if prefix, ok := s.dates.take(s.clock.now); ok {
			s.review(s.cohorts[prefix])
		} else if id, ok := s.turns.take(s.clock.now); ok {
			work += s.takeTurn(s.peers[id])
		} else {
			return
		}
	}
}

func (s *State) absorb(h proof.Hash) {
	at := instant(s.clock.now)
	s.hash = proof.Digest("lanternpost/ledger", &s.hash, &at, &h)
}

// A change is an accepted transaction that has yet to take effect.
type change func()

// prepare judges a transaction without changing anything.
func (s *State) prepare(checked record.Checked) (change, error) {
	tx := checked.Tx()
	if err := s.require(tx.Body.Kind().Level()); err != nil {
		return nil, err
	}
	switch body := tx.Body.(type) {
	case *record.Enrol:
		return s.enrol(tx.Sender, body, checked.Hash())
	case *record.Leave:
		return s.leave(tx.Sender, body)
	case *record.Depart:
		return s.depart(tx.Sender, body)
	case *record.Ready:
		return s.ready(tx.Sender, body)
	case *record.Behind:
		return s.fallBehind(tx.Sender, body)
	case *record.Dated:
		return s.dated(tx.Sender, body)
	case *record.Register, *record.Amend:
		b := s.asAmend(tx)
		register, err := s.register(b.Collection, &b.Register)
		if err != nil {
			return nil, err
		}
		return s.guard(tx.Sender, b, register)
	case *record.Recover:
		return s.recover(tx.Sender, body)
	case *record.Cancel:
		return s.cancel(tx.Sender, body)
	case *record.LossesEnded:
		return s.endLosses(tx.Sender, body)
	case *record.Findings:
		return s.file(tx.Sender, body)
	case *record.Fork:
		return s.fork(tx.Sender, body)
	}
	seat := s.Council().Seat(tx.Sender)
	if seat < 0 {
		return nil, fmt.Errorf("%w: %s is not a steward", ErrSender, tx.Sender.Short())
	}
	if tx.Serial <= s.Serial(tx.Sender, tx.Body.Kind()) {
		return nil, ErrStale
	}
	effect, err := s.prepareSteward(seat, tx.Body)
	if err != nil {
		return nil, err
	}
	return func() {
		s.council.spend(tx)
		effect()
	}, nil
}

func (s *State) prepareSteward(seat int, body record.Body) (change, error) {
	switch body := body.(type) {
	case *record.Observe:
		return func() { s.observe(seat, body) }, nil
	case *record.Clock:
		return func() { s.showClock(seat, body) }, nil
	case *record.Stamps:
		return s.stamp(body)
	case *record.Convict:
		return s.convict(seat, body)
	case *record.Vote:
		return s.vote(seat, body)
	case *record.Retire:
		return s.retire(seat, body)
	case *record.Share:
		return s.share(seat, body)
	}
	return nil, fmt.Errorf("%w: unknown kind %d", ErrEvidence, body.Kind())
}
