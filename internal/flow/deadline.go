package flow

import (
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/wire/rpc"
)

const (
	// SlowestRate, in bytes a second, is the least that counts as moving.
	SlowestRate = rpc.SlowestRate
	// LongestExcuse bounds what a liar gains by sending slowly, again and again.
	// The slowest line carries over 100 MB in that time, and no call has as much ahead of it.
	LongestExcuse = 15 * time.Minute
)

// A Deadline is a timeout whose clock stands still while bytes are moving. It
// bounds the time without progress, so it needs no guess at the speed of the line.
type Deadline struct {
	at, latest time.Time
	excused    time.Time // up to when; transfers that run side by side excuse the same time only once
}

// NewDeadline returns a deadline that passes after timeout, unless some of that time is excused.
func NewDeadline(now time.Time, timeout time.Duration) Deadline {
	at := now.Add(timeout)
	return Deadline{at: at, latest: at.Add(LongestExcuse), excused: now}
}

// At returns when the deadline passes if nothing more moves.
func (d *Deadline) At() time.Time { return d.at }

// Excuse takes the time between since and now off the clock.
func (d *Deadline) Excuse(since, now time.Time) {
	if since.Before(d.excused) {
		since = d.excused
	}
	if now.After(since) {
		d.at, d.excused = d.at.Add(min(now.Sub(since), d.latest.Sub(d.at))), now
	}
}

// MovingSince returns how much of the time between since and now is accounted for by bytes that
// crossed in it, as the start of that part. A trickle accounts for next to none of it.
func MovingSince(since, now time.Time, bytes int) time.Time {
	return now.Add(-min(now.Sub(since), time.Duration(bytes)*time.Second/SlowestRate))
}

const (
	// promptAnswer is longer than any round trip that has not met a deep queue.
	promptAnswer = time.Second
	// A line that has moved nothing for longer than lull has been idle.
	lull = 100 * time.Millisecond
	// The quickest answer stands for a line's round trip for tripMemory, as in BBR.
	tripMemory = 10 * time.Second
)

// A Line is what a caller sees of its own line, from all its calls together. When long transfers
// have filled a deep queue there, even short requests take many seconds, through no fault of any peer.
// It is safe for concurrent use.
type Line struct {
	mu             sync.Mutex
	since, movedAt time.Time // bytes moved all that time, and no answer was prompt
	trip           time.Duration
	timedAt        time.Time
}

// Moved takes note that some call's bytes were moving from since until now.
func (l *Line) Moved(since, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if since.Sub(l.movedAt) > lull {
		l.since = since
	}
	l.movedAt = now
}

// Answered takes note of an answer. A prompt one shows that the line is not clogged.
func (l *Line) Answered(asked, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	took := now.Sub(asked)
	if took < promptAnswer {
		l.since = now
	}
	if took <= l.trip || now.Sub(l.timedAt) > tripMemory {
		l.trip, l.timedAt = took, now
	}
}

// Trip returns how long the quickest of the latest answers took, or zero if none has come. No node can raise it while others answer.
func (l *Line) Trip() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.trip
}

// Clogged returns the latest time in which the line was busy and nothing got past. Every call is excused that time.
func (l *Line) Clogged() (since, until time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.since, l.movedAt
}
