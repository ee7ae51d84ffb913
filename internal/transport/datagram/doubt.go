package datagram

import (
	"math/rand/v2"
	"time"
)

// This file is how a client finds out that datagrams no longer get through to one target.
//
// A target that is dead or swamped is just as silent, so silence gives up no path that has worked. A call that is stuck only puts
// its path in doubt. The client then sends a probe, which is a full packet that a server answers without any work, and an answer ends the
// doubt. If none comes it makes a trial by stream. It turns to streams only if that is answered and a second probe still is not.

const (
	// Each caller of a common target adds dialEvery to the time over which their trials are spread. That is the rate at which a node accepts handshakes.
	// The spread is at most longestSpread, which gives a steward 333 dials a second from 40,000 peers.
	dialEvery, longestSpread = 10 * time.Millisecond, 2 * time.Minute
	// The gap between the trials of a target that stays silent doubles, up to longestTrialGap.
	longestTrialGap = 30 * time.Second
)

// A doubt is how far a client has got in finding out why calls on a path are stuck.
type doubt struct {
	rest   time.Time // before which there is no new doubt, since a probe has just been answered
	stuck  time.Time // when a call was last seen to be
	next   time.Time // when the next step is due; zero if there is no doubt
	probed time.Time // when the first probe left
	tried  bool      // by stream
}

// isStuck reports whether a call that the timer is looking at has taken long, and is getting nowhere.
func (c *Client) isStuck(call *call, now time.Time) bool {
	switch {
	case call.Body == nil || call.Trial == nil || call.retries == 0 && !call.lacksParts():
		return false
	case call.held && call.reply == nil && call.path.heard.After(call.since): // it is still being told to wait
		return false
	}
	return now.Sub(call.started) >= c.longSilence() || !now.Before(call.deadline.At())
}

// lacksParts reports whether the server goes on demanding a long request, though all its parts have been sent with a cookie.
func (call *call) lacksParts() bool {
	return len(call.Body) > MaxRequestBytes && call.repeats > 1 && call.reply == nil && !call.held
}

// spread returns the time over which all the callers of a target spread their trials of it.
func (c *Client) spread(p *path) time.Duration {
	switch {
	case !p.common:
		return 0
	case c.Callers == nil:
		return longestSpread
	}
	return min(time.Duration(c.Callers())*dialEvery, longestSpread)
}

// question takes the next step in finding out why a call is stuck, if it is, and if a step is due.
func (c *Client) question(call *call, now time.Time) []effects {
	p, d := call.path, &call.path.doubt
	if p.state != up || now.Before(d.rest) || !c.isStuck(call, now) {
		return nil
	}
	if d.next.IsZero() || p.heard.After(d.stuck) && now.Sub(d.stuck) > probeTimeout { // or what was in doubt has passed since
		*d = doubt{next: now.Add(rand.N(c.spread(p) + 1))}
	}
	if d.stuck = now; now.Before(d.next) {
		return nil
	}
	todo := []effects{c.probe(p, true, now)}
	switch {
	case !d.probed.IsZero():
		d.tried, d.next, p.dialled = true, now.Add(max(min(now.Sub(d.probed), longestTrialGap), probeTimeout, c.spread(p))), now
		return append(todo, effects{trial: call.trial()})
	case call.lacksParts(): // the target is answering, so the probe has no stall to outlast
		d.probed, d.next = now, now.Add(c.longSilence())
	default:
		d.probed, d.next = now, now.Add(max(probeTimeout, c.longSilence()))
	}
	return todo
}

// Reached says that a target has answered a trial. Unless it has answered a probe
// meanwhile, the client ends its calls to it with [ErrNoPath], and new ones too until it does.
func (c *Client) Reached(to Target) {
	var todo []effects
	c.mu.Lock()
	if p, ok := c.paths.Get(to); ok && p.doubt.tried {
		p.state, p.doubt = bypassed, doubt{}
		for _, call := range c.calls {
			if call.path == p && call.Body != nil {
				todo = append(todo, c.end(call, nil, ErrNoPath))
			}
		}
		todo = append(todo, c.admit(time.Now())...)
	}
	c.mu.Unlock()
	c.apply(todo...)
}
