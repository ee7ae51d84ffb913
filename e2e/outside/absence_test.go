package outside

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// shelve saves a revision of each of so many blocks that the load leaves alone.
func (l *load) shelve(prefix string, count int) []*call {
	shelf := puts(prefix, count)
	for _, w := range shelf {
		w.Client, w.IfAbsent = fmt.Sprint("writer", now(), w.Block), false
	}
	l.volley(shelf, small, func() {})
	for i, w := range shelf {
		if !w.saved() {
			shelf[i], _ = l.retry(put, w.Block, small(i))
		}
	}
	return shelf
}

func small(int) int { return 2000 }

// reads returns one read of each block that was written, by a reader with no floor.
func reads(writes []*call, strict bool) (calls []*call) {
	for _, w := range writes {
		calls = append(calls, &call{Client: fmt.Sprint("reader", now(), w.Block), Op: get, Block: w.Block, Strict: strict})
	}
	return calls
}

func count(calls []*call, code int) int {
	return len(slices.DeleteFunc(slices.Clone(calls), func(c *call) bool { return c.Code != code }))
}

// excuseWriteOffs lets a test hold the network to every rule, unless the machine
// was so slow that an absence outlasted the write-off.
func (l *load) excuseWriteOffs() {
	l.net.t.Helper()
	switch {
	case !slices.ContainsFunc(l.net.findings(), isWriteOff):
	case l.mayWriteOff():
		l.faults = anyLosses
		l.net.t.Log("a gap was written off, so only the four promises and that of gaps are held to")
	default:
		l.net.t.Error("a gap was written off, though no more than f members were ever away for that long")
	}
}

func isWriteOff(f finding) bool { return f.Kind == "write-off" }

// Two members miss some writes, and come back just as three, four or all five of
// those who saved them die. The term that opens without the dead must not take what
// it can reach for the whole truth, and must lose nothing of its own when they return.
func TestATermThatOpensWithoutTheDeadHidesNothingTheySaved(t *testing.T) {
	onlyIfLong(t)
	for _, deaths := range []int{3, 4, 5} {
		t.Run(fmt.Sprint(deaths), func(t *testing.T) {
			n := startNetwork(t, 12)
			l := n.startLoad()
			l.works("at first")
			drafts := l.shelve("shelf", 40)
			members := n.whole(busy[0])
			behind, dead := members[:2], members[2:2+deaths]

			n.kill(behind...)
			finals := l.shelve("shelf", 80) // half of these blocks have no draft
			n.kill(dead...)
			n.start(behind...)
			l.works("without the dead")

			strict, outdated := reads(finals, true), puts("shelf", len(finals))
			for i, w := range outdated {
				if w.IfAbsent = i >= len(drafts); !w.IfAbsent {
					w.If = drafts[i].Revision
				}
			}
			l.volley(slices.Concat(strict, reads(finals, false), outdated), small, func() {})
			t.Logf("of %d blocks, %d refused a strict read and %d a condition", len(finals), count(strict, refused), count(outdated, refused))
			n.reported("an incomplete term", func(f finding) bool { return f.Kind == "incomplete-handover" })

			overwritten := puts("shelf", 20) // these race with the old revisions' return
			l.volley(overwritten, small, func() { n.start(dead...) })
			l.works("with the dead back")
			for _, w := range finals {
				eventually(t, w.Block+" is confirmed", func() error {
					read := reads([]*call{w}, true)[0]
					if l.call(n.newBrowser(), read, 0); strings.Contains(read.Said, "written off") {
						read = reads([]*call{w}, false)[0] // the dead came too late, so it has a gap for good
						l.call(n.newBrowser(), read, 0)
					}
					if read.Revision.before(w.Revision) {
						return fmt.Errorf("%+v", read)
					}
					return nil
				})
			}
			l.finish(0)
			l.excuseWriteOffs()
			n.awaitStatus("all are back, and nobody is evicted", func(s status) bool { return s.Peers == 12 && s.Evicted == 0 })
		})
	}
}

// Half of the peers and stewards sleep through many leases, and wake as the other
// half falls asleep. Then a working ledger loses each half of the peers in turn.
func TestWritesReturnAfterEachHalfHasBeenAway(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 14)
	l := n.startLoad()
	peers, stewards := n.withRole("peer"), n.withRole("steward")
	shelf := l.shelve("shelf", 40)
	for _, away := range [][2][]*node{
		{slices.Concat(peers[:7], stewards[:2]), slices.Concat(peers[7:], stewards[2:])},
		{slices.Concat(peers[:7], stewards[:1]), slices.Concat(peers[7:], stewards[3:])},
	} {
		for _, half := range away {
			l.volley(reads(shelf, true), small, func() { n.signal(syscall.SIGSTOP, half...) })
			time.Sleep(12 * time.Second)
			n.signal(syscall.SIGCONT, half...)
		}
		l.works("once all are awake")
		shelf = l.shelve("shelf", len(shelf))
	}
	l.finish(0)
	n.awaitStatus("all are back, and nobody is evicted", func(s status) bool { return s.Peers == 14 && s.Evicted == 0 })
}

// One half of the peers sleeps, and the other saves revisions in terms of its own. Then they
// change places. Together the absences outlast a write-off, but neither does, so nothing is excused.
func TestTwoShortAbsencesExcuseNoStaleRead(t *testing.T) {
	onlyIfLong(t)
	const absence = 30 * time.Second // which is longer than the write-off of `up`
	n := foundNetwork(t, 14, map[string]string{"write_off": "40s"}, "--timing", "local")
	l := n.startLoad()
	peers := n.withRole("peer")
	shelf := l.shelve("shelf", 40)
	sleep := func(half []*node, meanwhile func() []*call) {
		n.signal(syscall.SIGSTOP, half...)
		defer n.signal(syscall.SIGCONT, half...)
		for end := now() + absence; now() < end; time.Sleep(time.Second) {
			for _, c := range meanwhile() {
				l.clients.Go(func() { l.call(n.newBrowser(), c, small(0)) })
			}
		}
	}
	sleep(peers[:7], func() []*call { return puts("shelf", len(shelf)) })
	sleep(peers[7:], func() []*call { return reads(shelf, false) })
	l.works("once all are awake")
	l.finish(0)
}

// A gateway is stopped with calls under way, and more pile up at its door. Meanwhile
// its blocks are rewritten. When it wakes it must answer all of them, and from the present.
func TestAStalledGatewayAnswersItsBacklog(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 9)
	l := n.startLoad()
	stalled := n.through(n.newShell().home, "--timeout", (patience / 2).String())
	through := func(calls []*call) {
		for _, c := range calls {
			l.clients.Go(func() { l.call(stalled.newBrowser(), c, small(0)) })
		}
	}
	awaitAll := func(calls []*call) {
		eventually(t, "the backlog is answered", func() error {
			ended := l.calls()
			if slices.ContainsFunc(calls, func(c *call) bool { return !slices.Contains(ended, c) }) {
				return fmt.Errorf("some of %d calls are still waiting", len(calls))
			}
			return nil
		})
	}

	shelf := l.shelve("shelf", 100)
	for round, crashed := range [][]*node{nil, n.withRole("peer")} { // the second time, every term that it knows ends
		warm := reads(shelf, false)
		through(warm)
		awaitAll(warm)
		underWay := slices.Concat(reads(shelf, true), puts(fmt.Sprint("early", round), 100))
		through(underWay)
		time.Sleep(20 * time.Millisecond)
		must(t, stalled.up.Signal(syscall.SIGSTOP))

		n.kill(crashed...)
		n.start(crashed...)
		l.works("behind its back")
		shelf = l.shelve("shelf", len(shelf))
		backlog := puts(fmt.Sprint("late", round), 100)
		for range 8 {
			backlog = append(backlog, reads(shelf, false)...)
		}
		through(backlog)
		time.Sleep(6 * time.Second) // longer than a lease, and than it takes to call a backlog an overload
		must(t, stalled.up.Signal(syscall.SIGCONT))

		awaitAll(slices.Concat(underWay, backlog))
		for _, c := range backlog {
			if c.Code != done {
				t.Fatalf("only %d of a backlog of %d were answered: %+v", count(backlog, done), len(backlog), c)
			}
		}
		l.flushOut(slices.DeleteFunc(underWay, func(c *call) bool { return !c.isWrite() }))
	}
	l.finish(0)
}

// With the timers that ship, one peer is silent for half a minute, which is too short to cost it a seat.
// Once it is back, on an idle network, it must fetch what was written without it.
func TestWithThePublicTimersAPeerThatWasBrieflySilentCatchesUp(t *testing.T) {
	slow.Test(t)
	onlyIfLong(t)
	n := foundNetwork(t, 12, nil, "--seats-per-peer", "4")
	l := n.newRecord()
	l.save("first", 100)
	napper := n.whole("first")[0]
	time.Sleep(25 * time.Second) // every new seat is compared once, in its first 19 s

	n.signal(syscall.SIGSTOP, napper)
	for i := range 60 {
		l.retry(put, fmt.Sprint("note", i), 100)
		time.Sleep(300 * time.Millisecond)
	}
	time.Sleep(12 * time.Second) // until the requests that wait in its socket are too old to be handled
	n.signal(syscall.SIGCONT, napper)

	missing := -1
	for woke := time.Now(); missing != 0 && time.Since(woke) < patience; time.Sleep(5 * time.Second) {
		var s status
		if n.asStranger("status", "--json", "--timeout", "3s").decode(&s) == nil {
			missing = s.Backlog
		}
	}
	if missing != 0 {
		t.Errorf("%v after it woke, the peer lacks %d copies", patience, missing)
	}
}
