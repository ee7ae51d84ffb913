package outside

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

// volley makes calls all at once through the gateway, while something else happens.
func (l *load) volley(calls []*call, size func(i int) int, meanwhile func()) {
	var flying sync.WaitGroup
	defer flying.Wait()
	for i, c := range calls {
		flying.Go(func() { l.call(l.net.newBrowser(), c, size(i)) })
	}
	meanwhile()
}

// puts returns one write to each of so many new blocks.
func puts(prefix string, count int) (calls []*call) {
	for i := range count {
		name := fmt.Sprint(prefix, "-", i)
		calls = append(calls, &call{Client: name, Op: put, Block: name, IfAbsent: i%2 == 0})
	}
	return calls
}

// flushOut follows each write that was not saved with a conditional one, which
// finishes whatever is pending, and a read. A write that was said to have had no
// effect, and had left a proposal somewhere, then shows in the record.
func (l *load) flushOut(writes []*call) {
	for _, w := range writes {
		if w.saved() {
			continue
		}
		l.call(l.net.newBrowser(), &call{Client: "sweeper", Op: put, Block: w.Block, IfAbsent: true}, 16)
		l.call(l.net.newBrowser(), &call{Client: "sweeper", Op: get, Block: w.Block}, 0)
	}
}

// Small writes that leave one gateway together travel together, and are answered
// together. No answer may go to the wrong write, or come before the disk has it.
func TestManyWritersShareOneGateway(t *testing.T) {
	onlyIfLong(t)
	const blocks, callers = 40, 4
	n := startNetwork(t, 8)
	l := n.startLoad()
	peers := n.withRole("peer")
	random := rand.New(rand.NewPCG(7, 0))
	last := map[string]revision{}
	round := func(meanwhile func()) (saved int) {
		var calls []*call
		for i := range blocks * callers {
			block := i / callers
			c := &call{Client: fmt.Sprint("caller", now(), i), Op: put, Block: fmt.Sprint("slip", block)}
			switch {
			case i%callers == 0:
				c.Op, c.Strict = get, block%2 == 0
			case i%callers > block%callers: // so a block has from none to three conditional writers
				c.If, c.IfAbsent = last[c.Block], last[c.Block] == none
			}
			calls = append(calls, c)
		}
		l.volley(calls, func(i int) int { return []int{16, 300, 4096, 8192, 8193}[i%5] }, meanwhile)
		for _, c := range calls {
			if last[c.Block].before(c.Revision) {
				last[c.Block] = c.Revision
			}
			if c.saved() {
				saved++
			}
		}
		return saved
	}
	rounds := func(when string) {
		eventually(t, "a volley is saved "+when, func() error {
			if saved := round(func() {}); saved < blocks {
				return fmt.Errorf("only %d writes were", saved)
			}
			return nil
		})
		for range 4 {
			round(func() {})
		}
	}
	amid := func(fault func()) {
		round(func() {
			time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond)
			fault()
		})
	}

	rounds("at first")
	for range 3 {
		random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
		amid(func() { n.signal(syscall.SIGSTOP, peers[:2]...) })
		rounds("with two paused")
		amid(func() { // those who wake have a backlog of old proposals, and are needed at once
			n.kill(peers[2:4]...)
			n.signal(syscall.SIGCONT, peers[:2]...)
		})
		n.start(peers[2:4]...)
		rounds("after two woke and two crashed")
		amid(func() {
			n.kill(peers...)
			n.start(peers...)
		})
		rounds("after every peer crashed")
	}
	l.finish(0)
	n.awaitStatus("all are back, and nobody is evicted", func(s status) bool { return s.Peers == 8 && s.Evicted == 0 })
}

// Far more is asked of one gateway than it can do at once. It may refuse, but what
// it refuses must have no effect, and what it saves must stay.
func TestABurstCostsOnlyRefusals(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 7)
	l := n.startLoad()
	peers := n.withRole("peer")
	l.works("at first")
	large := func(i int) int { return mib - i%3 }
	soon := func(fault func()) func() {
		return func() {
			time.Sleep(200 * time.Millisecond)
			fault()
		}
	}

	calm, crashed, stalled := puts("calm", 96), puts("crashed", 64), puts("stalled", 1500)
	l.volley(calm, large, func() {})
	l.volley(crashed, large, soon(func() {
		n.signal(syscall.SIGSTOP, peers[0])
		n.kill(peers[1:3]...)
		n.start(peers[1:3]...)
	}))
	n.signal(syscall.SIGCONT, peers[0])
	l.works("after the large blocks")

	n.signal(syscall.SIGSTOP, peers[:3]...) // nothing can finish, so the calls pile up
	l.volley(stalled, small, func() {
		time.Sleep(3 * time.Second)
		n.signal(syscall.SIGCONT, peers[:3]...)
	})
	l.works("after the pile-up")

	writes := slices.Concat(calm, crashed, stalled)
	var reads []*call
	for _, w := range writes {
		reads = append(reads, &call{Client: "reader of " + w.Block, Op: get, Block: w.Block})
	}
	l.volley(reads, small, soon(func() { n.kill(peers[5:]...) }))
	n.start(peers[5:]...)
	l.works("after the reads")
	l.flushOut(writes)
	l.finish(0)
	n.awaitStatus("nobody is evicted", func(s status) bool { return s.Peers == 7 && s.Evicted == 0 && s.Backlog == 0 })
}

// Cohorts replace their dead in turn. Every turn must come: each wave leaves a
// block at least one holder only if all of its seats were refilled after the last.
func TestEveryCohortGetsItsTurnAfterAMassLoss(t *testing.T) {
	onlyIfLong(t)
	n := startNetwork(t, 19)
	l := n.startLoad()
	l.faults = anyLosses
	peers := n.withRole("peer")
	l.works("at first")
	shelf := puts("shelf", 120)
	l.volley(shelf, func(i int) int { return []int{16, 8192, 8193, 100_000}[i%4] }, func() {})
	for i, w := range shelf {
		if !w.saved() {
			shelf[i], _ = l.retry(put, w.Block, 8192)
		}
	}
	refilled := func() {
		for _, w := range shelf {
			n.whole(w.Block)
		}
	}

	var lastWave time.Duration
	for _, wave := range [][]*node{peers[:6], peers[6:12]} {
		refilled()
		n.kill(wave...)
		lastWave = now()
		l.works("after six died for good")
	}
	refilled()
	l.finish(lastWave)
	n.awaitStatus("repair is over", func(s status) bool { return s.Peers == 7 && s.Backlog == 0 })
	n.kill(peers[12:18]...)
	for _, w := range shelf {
		l.survives(w)
	}
}
