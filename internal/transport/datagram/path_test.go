package datagram

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
)

var epoch = time.Unix(1, 0)

// givenUp returns when each of seven paths, all silent since the epoch, is given up within 5 s.
func givenUp(s *silence) (after []time.Duration) {
	for d := time.Duration(0); d <= 5*time.Second; d += 100 * time.Millisecond {
		for len(after) < 7 && s.blocks(epoch, epoch.Add(d)) {
			after = append(after, d)
		}
	}
	return after
}

func TestASlowNetworkIsNotTakenForABlockedOne(t *testing.T) {
	const ms = time.Millisecond
	all := func(d time.Duration) []time.Duration { return slices.Repeat([]time.Duration{d}, 7) }
	for name, c := range map[string]struct {
		silence
		want []time.Duration
	}{
		"nothing answers":       {silence{}, []time.Duration{500 * ms, 1000 * ms, 2000 * ms, 4000 * ms}},
		"dialling works":        {silence{bypassed: true}, all(blockedAfter)},
		"others answer quickly": {silence{usual: 50 * ms}, all(blockedAfter)},
		"others answer slowly":  {silence{usual: 900 * ms}, all(2700 * ms)},
	} {
		if got := givenUp(&c.silence); !slices.Equal(got, c.want) {
			t.Errorf("%s: paths are given up after %v, want %v", name, got, c.want)
		}
	}
}

func TestRetriesCatchUpWithASlowPath(t *testing.T) {
	const trip = 700 * time.Millisecond
	for _, was := range []time.Duration{0, 50 * time.Millisecond} {
		p, retried := &path{rtt: flow.RTT{Smoothed: was, Least: was}}, 0
		for range 100 {
			late := p.retryDelay(0, 5*time.Second) < trip
			if late {
				retried++
			}
			p.sample(trip, late)
		}
		if retried > 8 {
			t.Errorf("%d calls were retried on a path that used to take %v", retried, was)
		}
	}
}

func TestASilentTargetIsNotDialledWhileOthersAnswer(t *testing.T) {
	start := time.Now()
	now := start.Add(20 * time.Second)
	for name, c := range map[string]struct {
		target, anybody time.Time // when each was last heard
		blamed          bool
	}{
		"others answer":       {start.Add(-time.Second), now, false},
		"nobody answers":      {start.Add(-time.Second), start.Add(-time.Second), true},
		"silent for too long": {start.Add(-trustFor), now, true},
	} {
		client := &Client{heard: c.anybody}
		call := &call{Request: Request{Body: []byte{1}}, path: &path{state: up, heard: c.target}, started: start, retries: 1}
		if got := client.blamesPath(call, now); got != c.blamed {
			t.Errorf("%s: blamed the path: %v, want %v", name, got, c.blamed)
		}
	}
}

func TestAPathThatWorkedLatelyIsTriedAgainByTheNextHeartbeat(t *testing.T) {
	now := time.Now()
	worked, never := &path{heard: now}, new(path)
	for _, p := range []*path{worked, never} {
		p.giveUp(now)
		if p.forgive(now.Add(time.Second)); p.state != down {
			t.Error("a path was forgiven at once")
		}
		p.forgive(now.Add(20 * time.Second))
	}
	if worked.state != untried || never.state != down {
		t.Errorf("one that worked is in state %d, and one that never did in %d", worked.state, never.state)
	}
}

func TestAnAnswerIsNotTakenForLostWhileItMayBeQueuedOnOurOwnLine(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		flying          int
		frontier, heard time.Duration // after the call's ask, which was two seconds ago
		queued          bool
	}{
		"what was asked with it is still coming": {900, ms, 1500 * ms, true},
		"a later ask has been answered":          {900, 100 * ms, 1500 * ms, false},
		"too little is on its way":               {58, ms, 1500 * ms, false},
		"nothing comes, as when UDP is blocked":  {900, -time.Hour, -time.Hour, false},
	} {
		client := &Client{window: newSharedWindow(2000), heard: epoch.Add(c.heard), downlink: downlink{frontier: epoch.Add(c.frontier)}}
		client.window.flying = c.flying
		if got := client.mayBeQueued(&call{lastAsk: epoch}, epoch.Add(2*time.Second)); got != c.queued {
			t.Errorf("%s: queued is %v", name, got)
		}
	}
}
