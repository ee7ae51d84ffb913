package outside

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// mixed are sizes on both sides of those at which a write is uploaded once, and cut into pieces.
func mixed(i int) int { return []int{100, 8 << 10, 9000, 70_000, 300_000}[i%5] }

// stock saves a revision of each of so many blocks, of mixed sizes, and waits until every seat has them.
func (l *load) stock(prefix string, count int) []*call {
	shelf := puts(prefix, count)
	for _, w := range shelf {
		w.Client, w.IfAbsent = fmt.Sprint("writer", now(), w.Block), false
	}
	l.volley(shelf, mixed, func() {})
	for i, w := range shelf {
		if !w.saved() {
			shelf[i], _ = l.retry(put, w.Block, mixed(i))
		}
	}
	l.net.awaitRepair()
	return shelf
}

// awaitRepair waits until only the running peers are seated, and they lack only what waits for sleepers.
func (n *network) awaitRepair() {
	n.t.Helper()
	running := slices.DeleteFunc(n.withRole("peer"), (*node).isOut)
	n.awaitStatus("repair is over", func(s status) bool { return s.Peers == len(running) && s.InHandover == 0 && s.Backlog <= s.Deferred })
}

// Two members go to sleep and never wake. The other five then die one at a time, so the
// stand-ins, who began with no bytes, and those who join them must end up with everything.
func TestACohortThatDiesAroundItsStandInsLosesNothing(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 14)
	l := n.startLoad()
	shelf := l.stock("shelf", 40)
	members := n.whole(shelf[0].Block)
	n.shutDown(members[:2]...)
	n.awaitStatus("copies wait for the sleepers", func(s status) bool { return s.Deferred > 0 })
	n.awaitVerdict(degraded, "away")
	for _, member := range members[2:] {
		n.awaitRepair()
		l.volley(reads(shelf, true), small, func() { n.kill(member) })
	}
	l.works("with none of the first members")
	l.stopped.Store(true)
	l.clients.Wait()
	for _, w := range l.calls() {
		if w.saved() {
			l.survives(w)
		}
	}
	l.excuseWriteOffs()
}

// While two members sleep, the other five lose their disks. The stand-ins have proofs and no bytes, so the
// older revisions are with the sleepers alone, and those written meanwhile with the stand-ins alone.
func TestSleepersAndStandInsEachKeepWhatOnlyTheyHave(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 12)
	l := n.startLoad()
	l.faults = anyLosses
	old := l.stock("shelf", 60)
	members := n.whole(old[59].Block)
	sleepers, burnt := members[:2], members[2:]
	n.shutDown(sleepers...)
	n.awaitStatus("copies wait for the sleepers", func(s status) bool { return s.Deferred > 0 })
	shelf := slices.Concat(l.stock("shelf", 30), old[30:])

	n.kill(burnt...)
	n.wipe(burnt...)
	n.start(burnt...)
	destroyed := now()
	l.works("after five disks were lost")
	l.volley(slices.Concat(reads(shelf, true), reads(shelf, false)), small, func() {})
	if k := n.look("status"); k.State == ok {
		t.Errorf("bytes are out of reach, and yet: %+v", k)
	}

	n.start(sleepers...)
	for _, w := range slices.Concat(old, shelf) {
		l.survives(w)
	}
	for _, w := range shelf {
		n.whole(w.Block)
		l.isNewest(w)
	}
	l.finish(destroyed)
}

// A cohort is written off while its other members have every revision, so nothing is lost and nothing can come back.
// Later a stand-in votes in it, gives the seat back, releases its copies, and stands in again.
func TestAStandInThatCopiesACohortTwiceReportsNoClash(t *testing.T) {
	slow.Test(t)
	onlyIfLong(t)
	n := startNetwork(t, 8)
	serial := 0
	write := func(times int) {
		for range 16 * times {
			eventually(t, "a page is saved", func() error {
				serial++
				if r := n.request("PUT", n.blocks()+fmt.Sprint("diary", serial%16), fmt.Append(nil, serial), n.authorization()); r.status != 200 {
					return fmt.Errorf("%v", r)
				}
				return nil
			})
		}
	}
	repaired := func() {
		n.awaitStatus("repair has ended", func(s status) bool { return s.Backlog == s.Deferred && s.InHandover == 0 && s.Incomplete == 0 })
	}
	write(40)
	repaired()
	peers := n.withRole("peer")
	n.kill(peers[:3]...)
	n.wipe(peers[:3]...)
	n.start(peers[:3]...)
	n.awaitStatus("the gap is written off", func(s status) bool { return s.WriteOffs > 0 && s.Incomplete == 0 })
	repaired()

	n.shutDown(peers[7])
	repaired()
	write(10)
	n.start(peers[7])
	time.Sleep(time.Minute) // longer than a holder keeps what is outside its seats
	n.shutDown(peers[7])
	time.Sleep(15 * time.Second)

	for _, f := range n.findings() {
		if f.Kind == "clash" {
			t.Fatalf("no revision was ever lost, and yet: %s", f.Detail)
		}
	}
}
