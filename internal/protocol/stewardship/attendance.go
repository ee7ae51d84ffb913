package stewardship

import (
	"maps"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/ledger"
	"lanternpost.org/lanternpost/internal/wire/record"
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

func (d *Desk) listenedFor(now time.Time) time.Duration {
	return d.attendance.listenedFor(now, 2*d.timing.Heartbeat.Std())
}

// StartListening forgets who has been heard. A steward calls it once it has caught up.
func (d *Desk) StartListening() { d.attendance.restart(d.Now()) }

// Hear notes a sign of life other than a heartbeat, such as an enrolment.
func (d *Desk) Hear(peer proof.Key) { d.attendance.hear(peer, d.Now()) }

// Tick tells the desk that the steward is running. It must be called twice in a heartbeat.
func (d *Desk) Tick() {
	now := d.Now()
	d.listenedFor(now)
	d.attendance.forget(now.Add(-d.timing.Silence.Std()))
}

// ChangeInAttendance returns how what this steward hears differs from what it has told the ledger.
func (d *Desk) ChangeInAttendance() *record.Observe {
	change, patience := new(record.Observe), ledger.SilentAfter(d.timing)
	d.Read(func(l *ledger.State) {
		now := d.Now()
		mayBlame := d.listenedFor(now) > patience
		for peer, reportedSilent := range l.Watched(d.ID) {
			switch heard := now.Sub(d.attendance.lastHeard(peer)) <= patience; {
			case heard && reportedSilent && len(change.Heard) < record.MaxObserved:
				change.Heard = append(change.Heard, peer)
			case !heard && !reportedSilent && mayBlame && len(change.Silent) < record.MaxObserved:
				change.Silent = append(change.Silent, peer)
			}
		}
	})
	return change
}

// ToNudge returns this steward's share of the members, new and old, who are there to be nudged.
func (d *Desk) ToNudge(charters []*ledger.Charter) []proof.Contact {
	var members []proof.Contact
	seen := make(map[proof.Key]bool)
	council := d.Verifier.Council()
	seat, stewards := council.Seat(d.ID), len(council)
	for _, ch := range charters {
		d.Read(func(l *ledger.State) {
			concerned := ch.Members
			if past := l.Past(ch.Prefix); len(past) > 0 {
				concerned = slices.Concat(concerned, past[0].Members)
			}
			for _, m := range concerned {
				if int(m.ID[0])%stewards == seat && !seen[m.ID] && d.IsHeard(m.ID) {
					seen[m.ID], members = true, append(members, l.Contact(m.ID))
				}
			}
		})
	}
	return members
}

// IsHeard reports whether a peer's heartbeats are arriving.
func (d *Desk) IsHeard(peer proof.Key) bool {
	return d.Now().Sub(d.attendance.lastHeard(peer)) < 2*d.timing.Heartbeat.Std()
}
