package steward

import (
	"maps"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// attendance is when this steward last heard each admitted peer.
type attendance struct {
	mu        sync.Mutex
	heard     map[proof.Key]time.Time
	listening time.Time // since when this steward has run without a break
	pulse     time.Time // when it last noticed that it was running
}

func (a *attendance) hear(peer proof.Key, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.heard == nil {
		a.heard = make(map[proof.Key]time.Time)
	}
	a.heard[peer] = now
}

func (a *attendance) lastHeard(peer proof.Key) time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.heard[peer]
}

// forget drops the peers that were last heard before a time.
func (a *attendance) forget(before time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.heard, func(_ proof.Key, at time.Time) bool { return at.Before(before) })
}

// restart forgets everything, such as the enrolments in replayed blocks.
func (a *attendance) restart(now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.heard, a.listening, a.pulse = nil, now, now
}

// listenedFor takes this steward's pulse, and returns how long it has been
// listening. A longer gap than maxGap means that it was paused or starved, and
// peers must not be blamed for what it did not hear then.
func (a *attendance) listenedFor(now time.Time, maxGap time.Duration) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if now.Sub(a.pulse).Abs() > maxGap {
		a.listening = now
	}
	a.pulse = now
	return now.Sub(a.listening)
}

func (s *steward) listenedFor(now time.Time) time.Duration {
	return s.attendance.listenedFor(now, 2*s.timing.Heartbeat.Std())
}

// keepPulse is apart from observe, which may wait long for the ledger.
func (s *steward) keepPulse() {
	for s.sleep(s.timing.Heartbeat.Std() / 2) {
		now := s.Now()
		s.listenedFor(now)
		s.attendance.forget(now.Add(-s.timing.Silence.Std()))
	}
}

// observe tells the ledger of peers that have fallen silent or come back.
func (s *steward) observe() {
	for full := false; full && s.ctx.Err() == nil || s.sleep(s.timing.Heartbeat.Std()/2); {
		full = false
		if !s.replica.caughtUp.Load() || s.seat() < 0 {
			continue
		}
		if change := s.changeInAttendance(); len(change.Silent)+len(change.Heard) > 0 {
			s.Log.Debug("attendance changed", "silent", len(change.Silent), "heard", len(change.Heard))
			full = s.attest(change) == nil && max(len(change.Silent), len(change.Heard)) == record.MaxObserved
		}
	}
}

// changeInAttendance returns how what this steward hears differs from what it has told the ledger.
func (s *steward) changeInAttendance() *record.Observe {
	change, patience := new(record.Observe), ledger.SilentAfter(s.timing)
	s.read(func(l *ledger.State) {
		now := s.Now()
		mayBlame := s.listenedFor(now) > patience
		for peer, reportedSilent := range l.Watched(s.identity.Key()) {
			switch heard := now.Sub(s.attendance.lastHeard(peer)) <= patience; {
			case heard && reportedSilent && len(change.Heard) < record.MaxObserved:
				change.Heard = append(change.Heard, peer)
			case !heard && !reportedSilent && mayBlame && len(change.Silent) < record.MaxObserved:
				change.Silent = append(change.Silent, peer)
			}
		}
	})
	return change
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
			for _, member := range s.mineToNudge(next.charters) {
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

// mineToNudge returns this steward's share of the members, new and old, who are there to be nudged.
func (s *steward) mineToNudge(charters []*ledger.Charter) []proof.Contact {
	var members []proof.Contact
	seen := make(map[proof.Key]bool)
	seat, stewards := s.seat(), len(s.verifier.Council())
	for _, ch := range charters {
		s.read(func(l *ledger.State) {
			concerned := ch.Members
			if past := l.Past(ch.Prefix); len(past) > 0 {
				concerned = slices.Concat(concerned, past[0].Members)
			}
			for _, m := range concerned {
				if int(m.ID[0])%stewards == seat && !seen[m.ID] && s.isHeard(m.ID) {
					seen[m.ID], members = true, append(members, l.Contact(m.ID))
				}
			}
		})
	}
	return members
}

// isHeard reports whether a peer's heartbeats are arriving.
func (s *steward) isHeard(peer proof.Key) bool {
	return s.Now().Sub(s.attendance.lastHeard(peer)) < 2*s.timing.Heartbeat.Std()
}
