package outside

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// With the timers that ship, peers are stopped in good order, three at a time, and no write fails.
// Then three members fall silent, and writes come back without them. With -v this shows how soon.
func TestWithThePublicTimersStopsCostNoWriteAndSilenceCostsLittle(t *testing.T) {
	onlyIfLong(t)
	n := foundNetwork(t, 12, nil, "--seats-per-peer", "4")
	l := n.startLoad()
	l.works("at first")
	steady := n.newRecord()
	for i := range 8 {
		name := fmt.Sprint("ledger", i)
		steady.also(n.newBrowser(), call{Client: name, Op: put, Block: name}, mixed(i)/4, 300*time.Millisecond)
	}
	members := n.whole(busy[0])
	for group := range slices.Chunk(slices.Concat(members, without(n.withRole("peer"), members...)), 3) {
		n.shutDown(group...)
		n.start(group...)
		n.awaitRepair()
	}
	steady.stopped.Store(true)
	steady.clients.Wait()
	if failed := slices.DeleteFunc(steady.calls(), (*call).saved); len(failed) > 0 {
		t.Errorf("%d of %d writes failed, first %+v", len(failed), len(steady.calls()), failed[0])
	}

	silent := n.whole(busy[0])[:3]
	n.signal(syscall.SIGSTOP, silent...)
	since := now()
	l.also(n.newBrowser(), call{Client: "waiter", Op: put, Block: busy[0]}, 100, 200*time.Millisecond)
	savedSince := func(c *call) bool { return c.saved() && c.Began > since+landing }
	l.await("writes work without three members", savedSince)
	first := slices.IndexFunc(l.calls(), func(c *call) bool { return savedSince(c) && c.Block == busy[0] })
	t.Logf("writes were back after %.1f s", (l.calls()[first].Ended - since).Seconds())
	n.signal(syscall.SIGCONT, silent...)
	l.works("with the three awake")
	l.finish(0)
	for _, w := range steady.calls() {
		if w.saved() {
			steady.survives(w)
		}
	}
	if slices.ContainsFunc(n.findings(), func(f finding) bool { return strings.Contains("loss write-off corruption clash", f.Kind) }) {
		t.Errorf("stops and pauses led to %+v", n.findings())
	}
}

// Cohorts split as visitors join, and merge when those have died. All the while
// founders crash and pause, and blocks in every cohort are rewritten on condition.
func TestCohortsSplitAndMergeAmidCrashesAndChangeNoAnswer(t *testing.T) {
	onlyIfLong(t)
	n := foundNetwork(t, 7, nil, "--timing", "local", "--seats-per-peer", "3")
	l := n.startLoad()
	founders, first := n.withRole("peer"), 0
	n.awaitStatus("the cohorts are counted", func(s status) bool { first = s.Cohorts; return true })
	shelf := l.stock("shelf", 16)
	random := rand.New(rand.NewPCG(7, 0))
	amidCrashes := func(what string, good func(status) bool) {
		n.awaitStatus(what, func(s status) bool {
			var next []*call
			for _, w := range shelf {
				next = append(next, &call{Client: fmt.Sprint("counter", now(), w.Block), Op: put, Block: w.Block, If: w.Revision})
			}
			looks, victim := reads(shelf, true), founders[random.IntN(len(founders))]
			l.volley(slices.Concat(next, looks), small, func() {
				if random.IntN(3) == 0 {
					n.kill(victim)
					n.start(victim)
				} else {
					n.signal(syscall.SIGSTOP, victim)
					time.Sleep(time.Second)
					n.signal(syscall.SIGCONT, victim)
				}
			})
			for i := range shelf {
				for _, c := range []*call{looks[i], next[i]} {
					if shelf[i].Revision.before(c.Revision) {
						shelf[i] = c
					}
				}
			}
			time.Sleep(time.Second)
			return good(s)
		})
	}

	var visitors []*node
	for i := range 4 {
		visitors = append(visitors, n.joinAs(fmt.Sprint("visitor", i)))
	}
	amidCrashes("the cohorts have split", func(s status) bool { return s.Cohorts > first && s.InHandover == 0 })
	for i, visitor := range visitors {
		n.kill(visitor)
		amidCrashes("a visitor is replaced", func(s status) bool { return s.Peers == 10-i && s.InHandover == 0 && s.Backlog <= s.Deferred })
	}
	amidCrashes("the cohorts have merged", func(s status) bool { return s.Cohorts == first })
	l.works("in the merged cohorts")
	l.finish(0)
	l.excuseWriteOffs()
}

// A network grows, and then loses one whole cohort for good. It is now too small for its cohorts, and those that
// may merge do. The lost blocks must still be read with a gap, whichever half they were in.
func TestAMergeHidesNoLoss(t *testing.T) {
	onlyIfLong(t)
	n := foundNetwork(t, 7, nil, "--timing", "local", "--seats-per-peer", "3")
	l := n.startLoad()
	l.faults = anyLosses
	for i := range 7 {
		n.joinAs(fmt.Sprint("visitor", i))
	}
	n.awaitStatus("the cohorts have split", func(s status) bool { return s.Cohorts >= 4 && s.InHandover == 0 })
	shelf := l.stock("shelf", 30)
	n.kill(n.whole(shelf[0].Block)...)
	destroyed := now()
	n.reported("a write-off", func(f finding) bool { return f.Kind == "write-off" })
	for range 20 { // for longer than a merge takes
		l.volley(slices.Concat(reads(shelf, true), reads(shelf, false)), small, func() { time.Sleep(4 * time.Second) })
	}
	n.awaitStatus("the cohorts are counted", func(s status) bool { t.Logf("%d cohorts are left", s.Cohorts); return true })
	l.works("in what is left")
	l.finish(destroyed)
}

// With no steward running, all the peers but one move to new addresses, two at a time.
// A new reader, whose genesis has the old addresses, must still find every seat.
func TestPeersThatMoveAreFoundWithoutTheStewards(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 11)
	l := n.startLoad()
	shelf := l.stock("shelf", 20)
	stewards := n.withRole("steward")
	n.kill(stewards...)
	for movers := range slices.Chunk(n.withRole("peer")[1:], 2) {
		n.kill(movers...)
		for _, peer := range movers {
			peer.Argv[slices.Index(peer.Argv, "--listen")+1] = newAddress() + ":4640"
		}
		n.start(movers...)
		n.whole(shelf[0].Block)
	}
	for _, w := range shelf {
		l.isNewest(w)
		n.whole(w.Block)
	}
	n.start(stewards...)
	l.works("at the new addresses")
	l.finish(0)
}

// Two members have restarted, and three are paused so that no term can open, so the peer is never let go. Two heartbeats
// are the ten seconds of the public timers. They are longer here, so that a busy machine has time to close a store.
func TestAPeerThatIsNeverLetGoStopsWithinTwoHeartbeats(t *testing.T) {
	onlyIfLong(t)
	const heartbeat = 20 * time.Second
	n := foundNetwork(t, 7, map[string]string{"heartbeat": heartbeat.String(), "lease": (8 * heartbeat).String()})
	peers := n.withRole("peer")
	n.signal(syscall.SIGSTOP, peers[1:4]...)
	n.kill(peers[4:6]...)
	n.start(peers[4:6]...)
	time.Sleep(5 * time.Second) // until the ledger knows that those two cannot vote
	began := time.Now()
	n.shutDown(peers[0])
	took := time.Since(began)
	if t.Logf("the peer took %v to stop", took); took >= 2*heartbeat {
		t.Errorf("want less than %v", 2*heartbeat)
	}
}

// Three members die, and the stewards vote one of them out before they have missed it. The timers are those that ship.
func TestEvictingADeadMemberDoesNotHoldUpItsCohort(t *testing.T) {
	onlyIfLong(t)
	n := foundNetwork(t, 9, nil, "--seats-per-peer", "1")
	l := n.newRecord()
	l.retry(put, "atlas", 100)
	dead := n.whole("atlas")[:3]
	n.kill(dead...)
	for _, steward := range n.withRole("steward")[:3] {
		script{t, n, steward.Dir}.exits(done, "evict", dead[0].ID)
	}
	l.retry(put, "ballad", 100)
}
