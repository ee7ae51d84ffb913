package flow

import "time"

const (
	// SlowestRate, in bytes a second, is the least that counts as moving. It is a 64th
	// of 1 Mbit/s, the slowest line that we serve, since many transfers share a line.
	SlowestRate = 2 << 10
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
