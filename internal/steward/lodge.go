package steward

import (
	"slices"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Peers bear witness only to epochs; see witness.go. A cancellation or a carried motion makes none, and nobody would
// repeat it if the stewards came back from backups. So after such a decision a steward has an epoch made, and lodges that with peers.

// A lodging says how far that has got, in numbers of epochs.
type lodging struct {
	due   atomic.Uint64 // the first that vouches for the last decision
	tried atomic.Uint64 // what was due at the last attempt that has ended
	ended signal
	wake  signal
}

// mayDecide reports whether a transaction is of a kind that needs lodging. A new council
// has an epoch of its own, and a raise of the level must not be hurried, so it is lodged only once it has taken effect.
func mayDecide(body record.Body) bool {
	if vote, ok := body.(*record.Vote); ok {
		return vote.Motion.Action != record.Nominate && vote.Motion.Action != record.RaiseLevel
	}
	return body.Kind() == record.KindCancel
}

// note is told of a transaction that the ledger has just accepted.
func (g *lodging) note(l *ledger.State, body record.Body) {
	if !mayDecide(body) {
		return
	}
	if vote, ok := body.(*record.Vote); !ok || !slices.ContainsFunc(l.Motions(), func(m record.OpenMotion) bool { return m.ID() == vote.Motion.ID() }) {
		g.due.Store(uint64(l.Status().Epoch) + 1)
	}
}

// noteRise is told of the ledger's levels when one has just come into force. In an idle network, its first epoch would never be made.
func (g *lodging) noteRise(levels record.Levels) {
	g.due.Store(uint64(levels.From))
	g.wake.raise()
}

// keepLodged tries once in a lease, for as long as the last decision is not lodged.
func (s *steward) keepLodged() {
	g := &s.lodging
	var lodged uint64
	var retryAt time.Time
	for running := true; running; {
		wake := g.wake.next()
		if due := g.due.Load(); due != lodged && s.replica.caughtUp.Load() && (due != g.tried.Load() || time.Now().After(retryAt)) {
			if s.seat() < 0 || s.lodge(proof.Term(due)) {
				lodged = due
			}
			retryAt = time.Now().Add(s.timing.Lease.Std())
			g.tried.Store(due)
			g.ended.raise()
		}
		running = s.await(wake, s.timing.Heartbeat.Std())
	}
}

// lodge shows some peers an epoch no older than due, and reports whether most of them have taken it.
func (s *steward) lodge(due proof.Term) bool {
	peers := s.somePeers(false)
	if len(peers) == 0 {
		return false
	}
	newest := func() proof.Term { return ledger.Query(s.read, (*ledger.State).Status).Epoch }
	// A steward that is catching up may have yet to see a raise, or the epoch that another has had made.
	if newest() < due && s.engine.Sync(s.ctx) != nil {
		return false
	}
	if newest() < due {
		if ledger.Query(s.read, (*ledger.State).Levels).Next != 0 {
			return false // an epoch would bring the raise nearer, so this waits for one that is made anyway
		}
		// A stamp makes an epoch at every level. This root is that of no proof.
		if err := s.attest(&record.Stamps{Root: proof.Digest("lanternpost/lodge")}); err != nil || newest() < due {
			return false
		}
	}
	epoch, err := s.signedEpoch(newest())
	if err != nil {
		return false
	}
	link, timeout, taken := rpc.NewLink(s.ctx, s.caller), s.timing.Heartbeat.Std(), 0
	request := &wire.ShowCouncil{Witnessed: wire.Witnessed{epoch}}
	for _, peer := range peers {
		link.Ask(peer, request, timeout)
	}
	for until := link.Now().Add(timeout); 2*taken <= len(peers) && link.Waiting() > 0; {
		a, ok := link.Next(until)
		if !ok {
			break
		}
		if _, err := rpc.As[*wire.Done](a); err == nil {
			taken++
		}
	}
	return 2*taken > len(peers)
}

// awaitLodging waits for one attempt to lodge the last decision, or for a deadline. The decision stands either way.
func (s *steward) awaitLodging(until time.Time) {
	g := &s.lodging
	for due := g.due.Load(); ; {
		ended := g.ended.next()
		if g.tried.Load() >= due || !time.Now().Before(until) {
			return
		}
		if g.wake.raise(); !s.await(ended, time.Until(until)) {
			return
		}
	}
}
