package datagram

import "time"

// This file is how a client finds out that its own line drops all datagrams. See doubt.go for a fault on the way to one target.
//
// The other way to a target is to dial it, at a hundred times the cost. If the network is only slow, clients
// that all did that would keep it so, long after the cause had gone. So while nothing answers, a client has its user
// try one target at a time, ever more seldom, and its datagrams go on meanwhile. If such a trial gets through before any
// datagram has, the fault is in the client's own line, and all calls go by stream until some probe is answered.
//
// The stewards are all that an idle peer calls, and they stall together, for all peers at once. So before it
// dials one of those, a client probes some other node, its witness. If that answers, the line is sound.

const (
	// trialAfter is the silence after which a client that has never had an answer makes its first trial.
	// It is the delay that RFC 8305 gives one way of connecting before it tries the next.
	trialAfter = 250 * time.Millisecond
	// The gap between two trials doubles from firstTrialGap. It is bounded, so that a client which starts offline finds its way later.
	firstTrialGap, maxTrialShift = trialAfter / 2, 4
	// blockedAfter is the least silence for which a path is given up, or a line that has worked is doubted.
	blockedAfter = 500 * time.Millisecond
	// A line that has worked is doubted only when leastSilent targets are silent together, which is more than may be dead in a cohort.
	leastSilent = 3
	// straggle is how long after a call's start an answer to another is no sign that the line still works.
	straggle = 50 * time.Millisecond
)

// A silence is the trials that have been made since a datagram last came.
type silence struct {
	trials    int
	nextTrial time.Time
}

// longSilence returns how long is too long, going by the paths that have answered.
func (c *Client) longSilence() time.Duration {
	return max(blockedAfter, 3*c.Peers.Anyone.Lately()) + c.window.queueing
}

// metSilence reports whether nothing has come since a call began, but for answers to others that were then on their way.
func (c *Client) metSilence(call *call) bool {
	if call.Body == nil || call.started.IsZero() {
		return false
	}
	return c.heard.Before(call.started) || !call.answered && c.heard.Sub(call.started) < straggle
}

// trialAt returns when a call is a reason for a trial, if nothing answers until then. It returns zero if it never is.
func (c *Client) trialAt(call *call) time.Time {
	if !c.metSilence(call) {
		return time.Time{}
	}
	at := call.started.Add(trialAfter)
	if !c.heard.IsZero() {
		at = call.started.Add(c.longSilence())
	}
	if again := call.path.dialled.Add(probeTimeout); again.After(at) { // the others have their turns first
		at = again
	}
	if c.silence.nextTrial.After(at) {
		return c.silence.nextTrial
	}
	return at
}

// beginsTrial reports whether a call's target is to be tried by stream now, and if so takes note of that.
func (c *Client) beginsTrial(call *call, now time.Time) bool {
	if at := c.trialAt(call); at.IsZero() || now.Before(at) {
		return false
	}
	c.silence.nextTrial = now.Add(firstTrialGap << min(c.silence.trials, maxTrialShift))
	if !c.heard.IsZero() && (!c.severalAreSilent() || c.mayBeStalled(call.path, now)) {
		return false
	}
	c.silence.trials++
	call.path.dialled = now
	return true
}

// mayBeStalled reports whether a target's silence is no sign of a blocked line: it is common, and no witness has been silent too.
func (c *Client) mayBeStalled(p *path, now time.Time) bool {
	w := c.witness
	return p.common && (w == nil || !w.probed.After(c.heard) || now.Sub(w.probed) < c.longSilence())
}

// needsWitness reports whether a call is a reason to probe the witness now.
func (c *Client) needsWitness(call *call, now time.Time) bool {
	w := c.witness
	return call.path.common && w != nil && !w.probed.After(c.heard) && c.metSilence(call) && now.Sub(call.started) >= c.longSilence()
}

// trial returns the function that makes a call's trial, which counts as under way from now on.
func (call *call) trial() func() {
	call.path.trials.Add(1)
	return func() { call.Trial(func() { call.path.trials.Add(-1) }) }
}

func (c *Client) severalAreSilent() bool {
	silent := make(map[*path]bool)
	for _, call := range c.calls {
		if c.metSilence(call) {
			if silent[call.path] = true; len(silent) == leastSilent {
				return true
			}
		}
	}
	return false
}

// seemsBlocked reports whether to give up the path of a call, which has not answered since it was last tried anew.
// It is judged by the others. While none of those has answered, it is given up only once it has been dialled anyway, and
// that trial is over. The line may only be long, and a stream would then take several times as long again.
func (c *Client) seemsBlocked(call *call, now time.Time) bool {
	return (!c.heard.IsZero() || !call.path.dialled.IsZero() && call.path.trials.Load() == 0) && now.Sub(call.started) >= c.longSilence()
}

// Bypassed says that a request which was made at some time has been answered by stream. If the
// client has had trials and no datagram since then, it ends its calls with [ErrNoPath], and new ones too.
func (c *Client) Bypassed(asked time.Time) {
	var todo []effects
	c.mu.Lock()
	if c.silence.trials > 0 && c.heard.Before(asked) {
		c.Peers.NoDatagrams.Store(true)
		for _, call := range c.calls {
			if call.Body != nil {
				todo = append(todo, c.end(call, nil, ErrNoPath))
			}
		}
		c.waiting = nil
	}
	c.mu.Unlock()
	c.apply(todo...)
}

// noteHeard takes note of an authentic answer, which shows that the line carries datagrams.
func (c *Client) noteHeard(now time.Time) {
	if c.heard, c.silence = now, (silence{}); c.Peers.NoDatagrams.Load() {
		c.Peers.NoDatagrams.Store(false)
	}
}
