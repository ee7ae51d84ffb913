package steward

import (
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// keepPulse is apart from observe, which may wait long for the ledger.
func (s *steward) keepPulse() {
	for s.sleep(s.timing.Heartbeat.Std() / 2) {
		s.peerServer.Tick()
	}
}

// observe tells the ledger of peers that have fallen silent or come back.
func (s *steward) observe() {
	for full := false; full && s.ctx.Err() == nil || s.sleep(ledger.LookEvery(s.timing)); {
		full = false
		if !s.replica.caughtUp.Load() || s.seat() < 0 {
			continue
		}
		if change := s.peerServer.ChangeInLiveness(); len(change.Silent)+len(change.Heard) > 0 {
			s.Log.Debug("liveness changed", "silent", len(change.Silent), "heard", len(change.Heard))
			full = s.attest(change) == nil && max(len(change.Silent), len(change.Heard)) == record.MaxObserved
		}
	}
}

// A seating is the charters of one epoch.
type seating struct {
	epoch    proof.Term
	charters []*ledger.Charter
}

// maxNudges is how many nudges may be unanswered at once.
const maxNudges = 256

// nudgeSeated tells members of their new charters. The old term closes as soon
// as one of them knows, so writes would otherwise wait for the slowest heartbeats.
func (s *steward) nudgeSeated() {
	link, heartbeat := rpc.NewLink(s.ctx, s.caller), s.timing.Heartbeat.Std()
	for {
		select {
		case <-s.ctx.Done():
			return
		case next := <-s.seated:
			// A signed epoch is one that a quorum has applied, and will lease.
			if _, err := s.awaitQuorum(next.epoch); err != nil {
				continue
			}
			until := link.Now().Add(heartbeat)
			for _, member := range s.peerServer.ToNudge(next.charters) {
				if link.Waiting() >= maxNudges {
					if _, ok := link.Next(until); !ok {
						break
					}
				}
				link.Ask(member, new(wire.Nudge), heartbeat)
			}
		}
	}
}
