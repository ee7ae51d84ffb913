package stewardship

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// liveness is when this steward last heard each admitted peer.
type liveness struct {
	mu        sync.Mutex
	heard     map[proof.Key]sign
	listening time.Time    // since when this steward has run without a break
	pulse     time.Time    // when it last noticed that it was running
	unheard   atomic.Int64 // see [Server.Unheard]
}

// A sign is a peer's latest sign of life.
type sign struct {
	at   time.Time
	runs wire.Program // as its latest heartbeat said
}

func (l *liveness) hear(peer proof.Key, latest sign) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.heard == nil {
		l.heard = make(map[proof.Key]sign)
	}
	l.heard[peer] = sign{latest.at, cmp.Or(latest.runs, l.heard[peer].runs)}
}

// programs returns what the peers run that have been heard since a time.
func (l *liveness) programs(since time.Time) map[proof.Key]wire.Program {
	l.mu.Lock()
	defer l.mu.Unlock()
	running := make(map[proof.Key]wire.Program, len(l.heard))
	for peer, latest := range l.heard {
		if !latest.at.Before(since) {
			running[peer] = latest.runs
		}
	}
	return running
}

func (l *liveness) lastHeard(peer proof.Key) time.Time { return l.lastSign(peer).at }

func (l *liveness) lastSign(peer proof.Key) sign {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.heard[peer]
}

// forget drops the peers that were last heard before a time.
func (l *liveness) forget(before time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.heard, func(_ proof.Key, latest sign) bool { return latest.at.Before(before) })
}

// restart forgets everything, such as the enrolments in replayed blocks.
func (l *liveness) restart(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.heard, l.listening, l.pulse = nil, now, now
}

// listenedFor takes this steward's pulse, and returns how long it has been
// listening. A longer gap than maxGap means that it was paused or starved, and
// peers must not be blamed for what it did not hear then.
func (l *liveness) listenedFor(now time.Time, maxGap time.Duration) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.pulse).Abs() > maxGap {
		l.listening = now
	}
	l.pulse = now
	return now.Sub(l.listening)
}

// listenedFor takes for a break any gap that could make a peer seem silent, whose next heartbeat was just due.
func (s *Server) listenedFor(now time.Time) time.Duration {
	heartbeat := s.timing.Heartbeat.Std()
	return s.liveness.listenedFor(now, min(2*heartbeat, ledger.SilentAfter(s.timing)-heartbeat))
}

// StartListening forgets who has been heard. A steward calls it once it has caught up.
func (s *Server) StartListening() { s.liveness.restart(s.Now()) }

// Hear notes a sign of life other than a heartbeat that was served, such as an enrolment.
func (s *Server) Hear(peer proof.Key) { s.liveness.hear(peer, sign{at: s.Now()}) }

// Tick tells the server that the steward is running. It must be called at least twice in a heartbeat.
func (s *Server) Tick() {
	s.Read(func(*ledger.State) {}) // nobody is heard during a block, so a long one is a break too
	now := s.Now()
	s.listenedFor(now)
	s.liveness.forget(now.Add(-s.timing.Silence.Std()))
}

// ChangeInLiveness returns how what this steward hears differs from what it has told the ledger.
func (s *Server) ChangeInLiveness() *record.Observe {
	type watched struct {
		id             proof.Key
		reportedSilent bool
	}
	var peers []watched // copied out, since a block that waits for the ledger holds up every heartbeat
	s.Read(func(l *ledger.State) {
		peers = slices.Grow(peers, l.Status().Peers[record.Live])
		for id, reportedSilent := range l.ListenedFor(s.ID) {
			peers = append(peers, watched{id, reportedSilent})
		}
	})
	change, patience, now := new(record.Observe), ledger.SilentAfter(s.timing), s.Now()
	mayBlame := s.listenedFor(now) > patience
	var unheard []proof.Key
	for _, p := range peers {
		heard := now.Sub(s.liveness.lastHeard(p.id)) <= patience
		if !heard && mayBlame {
			unheard = append(unheard, p.id)
		}
		switch {
		case heard && p.reportedSilent && len(change.Heard) < record.MaxObserved:
			change.Heard = append(change.Heard, p.id)
		case !heard && !p.reportedSilent && mayBlame && len(change.Silent) < record.MaxObserved:
			change.Silent = append(change.Silent, p.id)
		}
	}
	s.Read(func(l *ledger.State) {
		unheard = slices.DeleteFunc(unheard, func(id proof.Key) bool { p, _ := l.Peer(id); return p.Presence != record.Live })
	})
	s.liveness.unheard.Store(int64(len(unheard)))
	return change
}

// Unheard returns how many peers the ledger took for live, and this steward did not hear, when it last looked.
func (s *Server) Unheard() int { return int(s.liveness.unheard.Load()) }

// ToNudge returns this steward's share of the members, new and old, who are there to be nudged.
func (s *Server) ToNudge(charters []*ledger.Charter) []proof.Contact {
	var members []proof.Contact
	seen := make(map[proof.Key]bool)
	council := s.Verifier.Council()
	seat, stewards := council.Seat(s.ID), len(council)
	for _, ch := range charters {
		s.Read(func(l *ledger.State) {
			concerned := ch.Members
			if past := l.Past(ch.Prefix); len(past) > 0 {
				concerned = slices.Concat(concerned, past[0].Members)
			}
			for _, m := range concerned {
				if int(m.ID[0])%stewards == seat && !seen[m.ID] && s.IsHeard(m.ID) {
					seen[m.ID], members = true, append(members, l.Contact(m.ID))
				}
			}
		})
	}
	return members
}

// IsHeard reports whether a peer's heartbeats are arriving.
func (s *Server) IsHeard(peer proof.Key) bool {
	return s.Now().Sub(s.liveness.lastHeard(peer)) < 2*s.timing.Heartbeat.Std()
}
