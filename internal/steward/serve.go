package steward

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/pass"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/protocol/steward/stewardship"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

var (
	errTooOften   = fmt.Errorf("%w: over this sender's rate", wire.ErrBusy)
	errForked     = fmt.Errorf("%w: this steward holds a second history, and takes no part", wire.ErrBusy)
	errOldCouncil = fmt.Errorf("%w: this steward has not heard of the sender's council", wire.ErrMissing)
	errNotWaiting = fmt.Errorf("%w: this steward does not wait for peers", wire.ErrMissing)
	errNotAPeer   = fmt.Errorf("%w: only admitted peers may ask this", wire.ErrForbidden)
)

// Handle implements rpc.Handler.
func (s *steward) Handle(from proof.Key, request wire.Message) wire.Message {
	later := make(chan wire.Message, 1)
	if reply := s.HandleSoon(from, request, func(reply wire.Message) { later <- reply }); reply != nil {
		return reply
	}
	return <-later
}

// HandleSoon implements rpc.SoonHandler.
func (s *steward) HandleSoon(from proof.Key, request wire.Message, later func(wire.Message)) wire.Message {
	if (rpc.Is[*wire.AskLedger](request) || rpc.Is[*wire.AskWaiting](request)) && s.lacksRoom() {
		return refuseForWantOfRoom(from, request)
	}
	if s.course() == ledger.Forked { // nobody may take its blocks, checkpoints or signatures
		if rpc.Is[*wire.AskWaiting](request) {
			return &wire.Waiting{Wait: wire.WaitForked, Runs: wire.ThisProgram(s.peerServer.Release)}
		}
		return wire.Fail(errForked)
	}
	if reply := s.engine.Handle(from, request); reply != nil {
		if waiting, ok := reply.(*wire.Waiting); ok {
			waiting.Runs = wire.ThisProgram(s.peerServer.Release)
		}
		return reply
	}
	reply, err := s.answer(from, request)
	if err != nil {
		s.metrics.refusals.Inc()
		if errors.Is(err, errTooOften) {
			s.counters.Count(flow.OverRate)
		}
		return wire.Fail(err)
	}
	if lease, ok := reply.(*wire.Lease); ok {
		return s.afterMark(from, lease, later)
	}
	return reply
}

func (s *steward) answer(from proof.Key, request wire.Message) (wire.Message, error) {
	switch m := request.(type) {
	case *wire.Endorsements:
		return s.endorser.exchange(from, m)
	case *wire.ListMarks:
		return s.listMarks(from, m)
	case *wire.AskSecond:
		return s.second(from, m)
	case *wire.Vouch:
		return pass.Vouch(s.verifier, s.identity, from, m, s.Now())
	case *wire.AskUnheard:
		if s.engine.Waiting().Wait != wire.WaitForPeers { // so the ledger may not have been replayed
			return nil, errNotWaiting
		}
		_, unheard := s.callWitnesses()
		peers, more := stewardship.Page(unheard, wire.MaxUnheard)
		return &wire.Unheard{Peers: peers, More: more}, nil
	case *wire.ShowCouncil:
		s.hearOfCouncil(m)
		return new(wire.Done), nil
	case *wire.Heartbeat:
		if m.Successions > len(s.verifier.Successions()) {
			return nil, errOldCouncil
		}
		s.hearWitness(from, m.Witnessed)
		s.peerClocks.note(from, m.Clock)
	case *wire.AskLedger:
		s.compare(m.Equivocation)
	}
	restores := s.replica.restores.Load()
	if !s.replica.caughtUp.Load() || s.course() != ledger.OnCourse {
		return nil, stewardship.ErrCatchingUp
	}
	reply, err := s.answerFromLedger(from, request)
	taken := err == nil && rpc.Is[*wire.Submit](request)
	if s.replica.restores.Load() != restores && !taken { // so the answer may be from a ledger of any age
		return nil, stewardship.ErrCatchingUp
	}
	return reply, err
}

func (s *steward) answerFromLedger(from proof.Key, request wire.Message) (wire.Message, error) {
	switch m := request.(type) {
	case *wire.Heartbeat:
		s.metrics.heartbeats.Inc()
	case *wire.Submit:
		return new(wire.Done), s.submit(m)
	case *wire.FetchBridges:
		return s.fetchBridges(from, m)
	case *wire.FetchVolume:
		return s.epochLog.Get(ledger.Query(s.read, (*ledger.State).EpochLog), m.Number)
	case *wire.Stamp:
		return s.stamp(from, m)
	case *wire.AskLedger:
		return s.status(m), nil
	case *wire.ListMotions:
		return ledger.Query(s.read, func(l *ledger.State) *wire.Motions {
			return &wire.Motions{Open: l.Motions(), Serial: l.Serial(m.Voter, record.KindVote)}
		}), nil
	case *wire.AskUsage:
		return s.usage(m)
	case *wire.ListInvitations:
		return s.listInvitations(m), nil
	case *wire.Accuse:
		return new(wire.Done), s.accuse(from, m)
	}
	return s.peerServer.Answer(from, request)
}

func (s *steward) submit(m *wire.Submit) error {
	checked, err := m.Tx.Check(s.Genesis)
	if err == nil {
		running, _ := s.engine.RunningTime() // without one it takes no transaction anyway
		err = ledger.Query(s.read, func(l *ledger.State) error {
			return cmp.Or(l.Check(checked), l.PutOff(&m.Tx, proof.At(s.Now()), running))
		})
	}
	if err != nil {
		return stewardship.Refusal(err)
	}
	// Charged to the signer, and only for what is new, so that nobody can use up another's rate.
	if !s.submitters.Take(time.Now(), m.Tx.Sender) {
		return errTooOften
	}
	encoded, err := s.forBlock(checked)
	if err != nil {
		return err
	}
	future, err := s.engine.Submit(m.Tx.Sender, encoded)
	if err != nil || !m.Wait {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, wire.SubmitWait)
	defer cancel()
	return stewardship.Refusal(future(ctx))
}

func (s *steward) status(m *wire.AskLedger) *wire.Ledger {
	reply := s.peerServer.Ledger(m)
	reply.Stalled, reply.Without, reply.Unwitnessed = s.stalled(), s.engine.WentWithout(), s.unwitnessed()
	return reply
}

// stalled returns how long this steward has waited for a block, or has been unable to grant leases.
func (s *steward) stalled() time.Duration { return max(s.engine.Overdue(), s.markKeeping.failedFor()) }

func (s *steward) listInvitations(m *wire.ListInvitations) *wire.Invitations {
	reply := new(wire.Invitations)
	s.read(func(l *ledger.State) {
		reply.Inviters, reply.Invitations = l.Inviters(), l.Invitations(m.From, wire.MaxInvitations+1)
	})
	if all := reply.Invitations; len(all) > wire.MaxInvitations {
		reply.Invitations, reply.Next = all[:wire.MaxInvitations], all[wire.MaxInvitations].ID
	}
	return reply
}

// knows reports whether id is a steward or an admitted peer. It is called by the goroutine that reads the socket, which
// must not wait for a block, or the socket would overflow. During one it goes by who has been sending heartbeats.
func (s *steward) knows(id proof.Key) bool {
	if s.verifier.Council().Seat(id) >= 0 {
		return true
	}
	if !s.replica.mu.TryRLock() {
		return s.peerServer.IsHeard(id)
	}
	defer s.replica.mu.RUnlock()
	return isPeerIn(s.replica.state, id)
}

// isPeer reports whether id was admitted and has not been evicted.
func (s *steward) isPeer(id proof.Key) bool {
	return ledger.Query(s.read, func(l *ledger.State) bool { return isPeerIn(l, id) })
}

func isPeerIn(l *ledger.State, id proof.Key) bool {
	peer, known := l.Peer(id)
	return known && peer.Presence != record.Evicted
}
