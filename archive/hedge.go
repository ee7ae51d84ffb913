package archive

import (
	"context"
	"errors"
	"sync"
	"time"

	"lanternpost.org/lanternpost/client"
)

const (
	// A transfer is late once it is this many times as old as any that has shown life lately.
	lateFactor = 3
	// leastPatience is TCP's first retransmission timeout. A shorter silence may be one lost packet.
	leastPatience = time.Second
)

// A pace measures how old transfers are when their bytes move or they finish. That includes
// their wait behind others, so on a slow line none seems late just for being last in the queue.
type pace struct {
	mu      sync.Mutex
	oldest  time.Duration // zero until something has shown life
	expires time.Time     // when a lower age may replace it
	last    time.Time     // when something last showed life
}

func (p *pace) note(started time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if p.last = now; now.Sub(started) >= p.oldest || now.After(p.expires) {
		p.oldest = max(now.Sub(started), 1)
		p.expires = now.Add(leastPatience + lateFactor*p.oldest)
	}
}

// aliveSince reports whether any transfer has shown life since a time.
func (p *pace) aliveSince(t time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last.After(t)
}

// untilLate returns how much longer a transfer may show no life. With nothing to compare it with, it is late only if another has failed.
func (p *pace) untilLate(started time.Time, afterFailure bool) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.oldest == 0 && !afterFailure {
		return leastPatience
	}
	return time.Until(started.Add(leastPatience + lateFactor*p.oldest))
}

// hopeless marks a failure that no other name can mend.
type hopeless struct{ error }

func (h hopeless) Unwrap() error { return h.error }

// hedge tries a chunk's names in turn, and goes on to the next when one fails or is late. It returns
// the first success and its salt. The error is client.ErrAbsent only if that was the answer for every name.
// For a caller in a hurry, one refusal starts all the rest.
func hedge[T any](ctx context.Context, p *pace, names []string, try func(ctx context.Context, salt int, name string, alive func()) (T, error)) (none T, salt int, err error) {
	type outcome struct {
		value T
		salt  int
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, timer := make(chan outcome, len(names)), time.NewTimer(leastPatience)
	defer timer.Stop()
	var begun int
	var latest time.Time
	next := func() {
		if begun == len(names) || begun > 0 && ctx.Err() != nil {
			return
		}
		salt, started := begun, time.Now()
		begun, latest = begun+1, started
		timer.Reset(p.untilLate(started, passing(err)))
		go func() {
			value, err := try(ctx, salt, names[salt], func() { p.note(started) })
			if err == nil {
				p.note(started)
			}
			outcomes <- outcome{value, salt, err}
		}()
	}
	next()
	for ended := 0; ended < begun; {
		select {
		case <-timer.C:
			if wait := p.untilLate(latest, passing(err)); wait > 0 {
				timer.Reset(wait)
			} else {
				next()
			}
		case o := <-outcomes:
			absent := errors.Is(o.err, client.ErrAbsent)
			if _, final := errors.AsType[hopeless](o.err); final || !absent && !passing(o.err) {
				return o.value, o.salt, o.err
			}
			if err == nil || errors.Is(err, client.ErrAbsent) && (!absent || errors.Is(o.err, client.ErrGap)) {
				err = o.err
			}
			if ended++; !absent && hurried(ctx) {
				for range len(names) - begun {
					next()
				}
			} else if o.salt == begun-1 {
				next()
			}
		}
	}
	return none, 0, err
}
