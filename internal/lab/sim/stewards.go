package sim

import (
	"time"

	"lanternpost.org/lanternpost/internal/protocol/ledger"
	"lanternpost.org/lanternpost/internal/protocol/stewardship"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

const blockEvery = 250 * time.Millisecond

// stewards is the whole council as one machine around the real ledger.
type stewards struct {
	host
	state   *ledger.State
	epochs  []proof.SignedEpoch
	stamps  map[proof.Hash]proof.Anchor
	routes  map[*ledger.Charter]*wire.Route
	heard   map[proof.Key]time.Duration
	leases  *stewardship.LeaseBook
	mempool []record.Checked
	serials uint64

	deafUntil time.Duration // members' word that they are ready does not reach the ledger
}

func (w *world) newStewards() *stewards {
	s := &stewards{
		host:   host{world: w, id: w.genesis.Stewards[0].ID, rate: 1},
		state:  ledger.New(w.genesis),
		stamps: make(map[proof.Hash]proof.Anchor),
		routes: make(map[*ledger.Charter]*wire.Route),
		heard:  make(map[proof.Key]time.Duration),
	}
	s.leases = stewardship.NewLeaseBook(&w.genesis.Timing, s.clock())
	s.spawn(0, func(t *task) {
		for t.sleep(blockEvery) {
			s.observe()
			if due, ok := s.state.NextDeadline(); len(s.mempool) > 0 || ok && due <= proof.At(s.clock()) {
				s.block()
			}
		}
	})
	return s
}

func (s *stewards) quorum() []proof.Secret { return s.keys.Stewards[:s.genesis.Stewards.Quorum()] }

func (s *stewards) submit(from proof.Secret, body record.Body) {
	s.mempool = append(s.mempool, checked(s.genesis, record.Sign(s.genesis.Network, from, body)))
}

func (s *stewards) submitOwn(steward proof.Secret, body record.Body) {
	s.serials++
	s.mempool = append(s.mempool, checked(s.genesis, record.SignSerial(s.genesis.Network, steward, s.serials, body)))
}

func (s *stewards) observe() {
	var change record.Observe
	for id, onRecord := range s.state.Watched(s.id) {
		switch silent := s.now-max(s.heard[id], s.pausedUntil) > ledger.SilentAfter(&s.genesis.Timing); {
		case silent && !onRecord:
			change.Silent = append(change.Silent, id)
		case onRecord && s.now-s.heard[id] < time.Second:
			change.Heard = append(change.Heard, id)
		}
	}
	if len(change.Silent)+len(change.Heard) > 0 {
		for _, steward := range s.quorum() {
			s.submitOwn(steward, &change)
		}
	}
}

func (s *stewards) block() {
	s.state.Begin(proof.At(s.clock()))
	for _, tx := range s.mempool {
		_ = s.state.Apply(tx) // repeats are refused, and that is all
	}
	out := s.state.End()
	s.mempool = nil
	for _, steward := range s.quorum() {
		for _, tx := range s.state.Duties(steward) {
			s.mempool = append(s.mempool, duty(s.genesis, tx))
		}
	}
	if out.Epoch != nil {
		signed := proof.SignedEpoch{Epoch: *out.Epoch}
		for i, steward := range s.quorum() {
			signed.Stewards.Add(i, steward.Sign(signed.Hash()))
		}
		s.epochs = append(s.epochs, signed)
	}
	for _, stamp := range out.Stamps {
		s.stamps[stamp.Root] = s.anchor(out.Epoch.Number, stamp.Path)
	}
	for _, report := range out.Reports {
		s.reported(report)
	}
	for _, ch := range out.Charters {
		s.issued(s.route(ch))
	}
}

func (s *stewards) anchor(epoch proof.Term, path proof.Path) proof.Anchor {
	return proof.Anchor{Path: path, Epoch: s.epochs[epoch-1]}
}

func (s *stewards) route(ch *ledger.Charter) *wire.Route {
	if s.routes[ch] == nil {
		s.routes[ch] = &wire.Route{
			Charter: proof.SignedCharter{Charter: ch.Charter, Anchor: s.anchor(ch.Term, ch.Path)},
			Addrs:   make([][]string, len(ch.Members)),
		}
	}
	return s.routes[ch]
}

// covering returns the newest routes for all of a prefix, however often it has split.
func (s *stewards) covering(prefix proof.Prefix) []*wire.Route {
	if ch := s.state.Cohort(prefix.First()); ch.Prefix.Covers(prefix) {
		return []*wire.Route{s.route(ch)}
	}
	low, high := prefix.Halves()
	return append(s.covering(low), s.covering(high)...)
}

func (s *stewards) handle(_ proof.Key, request wire.Message) wire.Message {
	switch m := request.(type) {
	case *wire.Locate:
		if ch := s.state.Cohort(m.Block); ch != nil {
			return &wire.Located{Route: s.route(ch)}
		}
	case *wire.AskLeases:
		return &wire.Leases{Left: s.leases.Left(m.VotingKeys, s.clock())}
	}
	return &wire.Failure{Reason: wire.ErrMissing}
}

// visit makes one round trip to the stewards, running there on arrival.
// It reports whether the reply came back.
func (t *task) visit(there func(*stewards)) bool {
	s := t.host.ledger
	out, ok := s.flight(t.host, &s.host)
	if !ok || !t.sleep(out) || s.pausedUntil > s.now {
		return false
	}
	there(s)
	back, ok := s.flight(&s.host, t.host)
	return ok && t.sleep(back)
}
