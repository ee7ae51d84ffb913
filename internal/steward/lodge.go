package steward

import (
	"sync/atomic"

	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// After a cold start the stewards hear half of the peers; see peer_testimony.go. This is the other quorum. An operator's
// decision is reported as done only once two thirds of the peers have saved what would give an older ledger away.

// A lodging is the decision, if any, that too few peers hold yet. A later one takes its place, since it vouches for both.
type lodging struct {
	// due is the first epoch that vouches for the decision. It is zero for a change of council, which vouches for itself.
	due  atomic.Pointer[proof.Term]
	wake signal
}

func (g *lodging) require(epoch proof.Term) {
	g.due.Store(&epoch)
	g.wake.raise()
}

// note is told of a block before anybody can read what it has done.
func (g *lodging) note(l *ledger.State, o *ledger.Outcome) {
	switch {
	case o.Succession != nil: // its epoch would have to wait for the newcomers
		g.require(0)
	case o.Decides && o.Epoch != nil:
		g.require(o.Epoch.Number)
	case o.Decides:
		g.require(l.Status().Epoch + 1)
	}
}

// keepLodged tries once in a heartbeat, for as long as the last decision is not lodged.
func (s *steward) keepLodged() {
	g := &s.lodging
	for running := true; running; {
		wake := g.wake.next()
		if due := g.due.Load(); due != nil && s.replica.caughtUp.Load() && s.lodge(*due) {
			g.due.CompareAndSwap(due, nil)
		}
		running = s.await(wake, s.timing.Heartbeat.Std())
	}
}

// lodge shows a sample of the witnesses the changes of council and an epoch no older than due, and reports whether two thirds of them have saved those.
// Any half of the witnesses then has some who hold them: certainly if the sample is all of them, and otherwise very likely; see journal/one-history.md.
func (s *steward) lodge(due proof.Term) bool {
	peers := s.somePeers((*ledger.State).Witnesses)
	if len(peers) == 0 {
		return false
	}
	request := &wire.ShowCouncil{Successions: ledger.Query(s.read, (*ledger.State).Successions)}
	if due > 0 {
		if !s.reachEpoch(due) {
			return false
		}
		epoch, err := s.signedEpoch(s.newestEpoch())
		if err != nil {
			return false
		}
		request.Witnessed = wire.Witnessed{epoch}
	}
	link, timeout, taken := rpc.NewLink(s.ctx, s.caller), s.timing.Heartbeat.Std(), 0
	for _, peer := range peers {
		link.Ask(peer, request, timeout)
	}
	for until := link.Now().Add(timeout); 3*taken < 2*len(peers) && link.Waiting() > 0; {
		a, ok := link.Next(until)
		if !ok {
			break
		}
		if _, err := rpc.As[*wire.Done](a); err == nil {
			taken++
		}
	}
	return 3*taken >= 2*len(peers)
}

func (s *steward) newestEpoch() proof.Term { return ledger.Query(s.read, (*ledger.State).Status).Epoch }

// reachEpoch reports whether the ledger has made an epoch. Below level 7 a decision makes none, so this asks for one, by a stamp of no proof.
func (s *steward) reachEpoch(due proof.Term) bool {
	// It may have yet to see the epoch that another steward has asked for, or a raise, which an epoch would bring nearer.
	if s.newestEpoch() < due && s.engine.Sync(s.ctx) == nil && s.newestEpoch() < due && ledger.Query(s.read, (*ledger.State).Levels).Next == 0 {
		_ = s.attest(&record.Stamps{Root: proof.Digest("lanternpost/lodge")})
	}
	return s.newestEpoch() >= due
}

// unwitnessed reports whether the last decision has yet to be lodged. With no peers it needs no witness, since a cold start then waits for the operator.
func (s *steward) unwitnessed() bool {
	return s.lodging.due.Load() != nil && len(ledger.Query(s.read, (*ledger.State).Witnesses)) > 0
}
