package datagram

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
)

var epoch = time.Unix(1, 0)

func TestRetriesCatchUpWithASlowPath(t *testing.T) {
	const trip = 700 * time.Millisecond
	for _, was := range []time.Duration{0, 50 * time.Millisecond} {
		rtt, retried := flow.RTT{Smoothed: was, Least: was}, 0
		for range 100 {
			late := retryDelay(rtt, 0, 5*time.Second) < trip
			if late {
				retried++
			}
			rtt.Sample(trip)
		}
		if retried > 8 {
			t.Errorf("%d calls were retried on a path that used to take %v", retried, was)
		}
	}
}

func TestSilenceAloneGivesUpOnlyAPathThatHasNeverAnswered(t *testing.T) {
	start := time.Now()
	now := start.Add(20 * time.Second)
	for name, c := range map[string]struct {
		target, anybody time.Time // when each was last heard
		blamed          bool
	}{
		"others answer":         {start.Add(-time.Second), now, false},
		"nobody answers":        {start.Add(-time.Second), start.Add(-time.Second), false},
		"silent for long":       {start.Add(-time.Hour), now, false},
		"it has never answered": {time.Time{}, now, true},
	} {
		client := &Client{Peers: flow.NewPeers(1), heard: c.anybody}
		call := &call{Request: Request{Body: []byte{1}}, path: &path{state: up, heard: c.target}, started: start, retries: 1}
		if got := client.blamesPath(call); got != c.blamed {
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
	const queue = 900 * time.Millisecond
	client := &Client{window: newSharedWindow(2000)}
	for _, reply := range []*assembly{nil, newAssembly(0, 64<<10, firstWindow, epoch)} {
		call := &call{Request: Request{Timeout: 5 * time.Second}, started: epoch, since: epoch, reply: reply, trip: flow.RTT{Smoothed: usualQueue / 2}}
		client.heard = epoch.Add(queue) // what is ahead in the queue keeps arriving
		for _, delay := range []time.Duration{0, queue} {
			if client.window.measure(delay); client.due(call).After(epoch.Add(queue)) != (delay > 0) {
				t.Errorf("with a queue of %v, the call is due after %v", delay, client.due(call).Sub(epoch))
			}
		}
		if client.heard = epoch; client.due(call).After(epoch.Add(queue)) {
			t.Error("the call waits for a queue from which nothing comes")
		}
	}
}

func TestAPatientCallAsksOftenEnoughForItsLongReplyToBeKept(t *testing.T) {
	client := &Client{window: newSharedWindow(2000), heard: epoch.Add(time.Hour)}
	client.window.measure(5 * time.Second)
	call := &call{Request: Request{Timeout: time.Minute}, started: epoch, since: epoch, reply: newAssembly(0, 1<<20, firstWindow, epoch)}
	for call.retries = 1; call.retries < maxStarved; call.retries++ {
		if wait := client.due(call).Sub(epoch); wait >= keepIdle {
			t.Fatalf("after %d retries it waits for %v", call.retries, wait)
		}
	}
}
