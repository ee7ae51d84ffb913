package datagram

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/flow"
)

// stuckCall returns a client with a call that began at the epoch, on a path that had just answered.
func stuckCall(t *testing.T, keys *Keyring) (*Client, *call) {
	c := silentCalls(1)
	call := c.calls[0]
	pair, err := keys.derive(keys.self)
	must(t, err)
	c.keys, c.socket, c.paths, c.heard = keys, new(socket), recent.New[Target, *path](1), epoch.Add(-time.Millisecond)
	call.Trial, call.retries, call.deadline = func(func()) {}, 1, flow.NewDeadline(epoch, time.Hour)
	call.path.state, call.path.heard, call.path.pair = up, c.heard, pair
	c.paths.Put(Target{}, call.path)
	return c, call
}

// trials returns when a call that stays stuck has its target dialled.
func trials(c *Client, call *call, from, until time.Duration) (at []time.Duration) {
	for d := from; d < until; d += time.Second / 4 {
		for _, e := range c.question(call, epoch.Add(d)) {
			if e.trial != nil {
				at = append(at, d)
			}
		}
	}
	return at
}

func TestALargeNetworkDialsAStalledStewardAtABoundedRate(t *testing.T) {
	const peers, sample, stall = 40_000, 1000, 4 * time.Minute
	keys, dials := newKeys(), make([]int, stall/(20*time.Second))
	for range sample {
		c, call := stuckCall(t, keys)
		c.Callers, call.path.common = func() int { return peers }, true
		at := trials(c, call, 0, stall)
		if len(at) == 0 || at[0] <= probeTimeout || at[0] > longestSpread+5*time.Second {
			t.Fatalf("a peer dials after %v", at)
		}
		for _, d := range at {
			dials[d/(20*time.Second)] += peers / sample
		}
	}
	for _, n := range dials {
		if n/20 > 500 { // half as many again as the mean, which is seven standard deviations of this sample
			t.Fatalf("the dials in each 20 s: %v", dials)
		}
	}
}

func TestAStallThatHasPassedDoesNotHastenTheTrialsInTheNext(t *testing.T) {
	c, call := stuckCall(t, newKeys())
	c.Callers, call.path.common = func() int { return 7 }, true
	at := trials(c, call, 0, 2*time.Second)
	call.path.heard = epoch.Add(3 * time.Second)
	if at = append(at, trials(c, call, time.Minute, time.Minute+2*time.Second)...); len(at) > 0 {
		t.Errorf("it is dialled after %v", at)
	}
}

func TestADeadMemberIsDialledSeldomAndKeepsItsPathUntilAStreamIsAnswered(t *testing.T) {
	c, call := stuckCall(t, newKeys())
	var ended error
	call.Done = func(_ []byte, err error) { ended = err }
	at := trials(c, call, 0, 2*time.Minute)
	if len(at) < 4 || len(at) > 7 || at[0] != blockedAfter+probeTimeout || call.path.state != up {
		t.Fatalf("it is dialled after %v, and its path is in state %d", at, call.path.state)
	}
	if c.Reached(Target{}); !errors.Is(ended, ErrNoPath) || call.path.state != bypassed {
		t.Errorf("once a stream is answered the call ends with %v, and the path is in state %d", ended, call.path.state)
	}
}

func TestAPathIsKeptIfAProbeIsAnsweredWhileItIsTriedByStream(t *testing.T) {
	slow.EvenIfShort(t)
	_, to := listen(t, newKeys(), loopback, sized)
	c := newClient(t)
	mustGet(t, c, to, 1)
	p, _ := c.paths.Get(to)
	c.mu.Lock()
	p.doubt.tried = true
	probe := c.probe(p, true, time.Now())
	c.mu.Unlock()
	c.apply(probe)
	for answered := false; !answered; time.Sleep(time.Millisecond) {
		c.mu.Lock()
		answered = !p.probing
		c.mu.Unlock()
	}
	c.Reached(to)
	mustGet(t, c, to, 1)
}

func TestAShortAnswerDoesNotEndABypass(t *testing.T) {
	slow.EvenIfShort(t)
	asked, answer := make(chan struct{}, 1), make(chan struct{})
	_, to := listen(t, newKeys(), loopback, func(c *Call) {
		select {
		case asked <- struct{}{}:
		default:
		}
		<-answer
		sized(c)
	})
	c, done := newClient(t), make(chan struct{})
	go func() { defer close(done); mustGet(t, c, to, 1) }()
	<-asked
	c.mu.Lock()
	p, _ := c.paths.Get(to)
	p.state = bypassed
	c.mu.Unlock()
	close(answer)
	<-done
	c.mu.Lock()
	defer c.mu.Unlock()
	if p.state != bypassed {
		t.Errorf("the path is in state %d", p.state)
	}
}

func TestASwampedMemberThatAnswersProbesIsNotDialled(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	var swamped atomic.Bool
	_, to := listen(t, newKeys(), loopback, func(c *Call) {
		if swamped.Load() {
			c.Ignore()
		} else {
			sized(c)
		}
	})
	c, done := newClient(t), make(chan error)
	mustGet(t, c, to, 1)
	swamped.Store(true)
	heard := c.Peers.Get(to.ID).HeardAt
	c.Go(Request{To: to, Body: []byte{1}, Timeout: 6 * time.Second, Trial: func(func()) { t.Error("it is dialled") }, Done: func(_ []byte, err error) { done <- err }})
	if err := <-done; !errors.Is(err, ErrTimeout) || c.Peers.Get(to.ID).HeardAt != heard {
		t.Errorf("the call ends with %v; a probe has counted as the member's answer: %v", err, c.Peers.Get(to.ID).HeardAt != heard)
	}
}
