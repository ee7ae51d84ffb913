package e2e

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/lab/liar"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/proof"
)

// A listCheck writes, prunes and deletes blocks while it lists them. It judges every page that has no caveat by what was saved before.
type listCheck struct {
	*network
	writes, pages, doubted atomic.Int64

	mu    sync.Mutex
	fates map[string]fate
}

// A fate is how far a block has got. None is written again once its delete has begun.
type fate struct {
	saved             proof.Revision
	deleting, deleted bool
}

func (n *network) startListCheck() *listCheck {
	l := &listCheck{network: n, fates: make(map[string]fate)}
	ctx, stop := context.WithCancel(n.t.Context())
	var running sync.WaitGroup
	n.t.Cleanup(func() {
		stop()
		running.Wait()
	})
	for w := range 2 {
		writer, reader := n.NewClient(), n.NewClient()
		running.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				l.write(ctx, writer, fmt.Sprintf("%d/%d.%d", rand.IntN(10), i, w), i%4)
			}
		})
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				l.list(ctx, reader, client.ListOptions{Prefix: []string{"", "", "3/", "7/1"}[rand.IntN(4)], After: fmt.Sprint(rand.IntN(10))[:rand.IntN(2)], Limit: 1 << rand.IntN(13)})
			}
		})
	}
	l.await("at first")
	return l
}

func (l *listCheck) note(name string, change func(*fate)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f := l.fates[name]
	change(&f)
	l.fates[name] = f
}

func (l *listCheck) snapshot() map[string]fate {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.fates)
}

// write takes a block through a put and so many more steps, or until one fails.
func (l *listCheck) write(ctx context.Context, c *client.Client, name string, more int) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	l.note(name, func(*fate) {})
	var b *client.Block
	for step := range 1 + more {
		var err error
		switch time.Sleep(20 * time.Millisecond); step {
		case 0, 1:
			b, err = c.Put(ctx, name, make([]byte, step), client.PutOptions{})
		case 2:
			b, err = c.Prune(ctx, name, b.Revision)
		case 3:
			l.note(name, func(f *fate) { f.deleting = true })
			b, err = c.Delete(ctx, name, client.PutOptions{})
		}
		if err != nil {
			return
		}
		l.note(name, func(f *fate) { f.saved, f.deleted = b.Revision, b.Deleted })
		l.writes.Add(1)
	}
}

func (l *listCheck) list(ctx context.Context, c *client.Client, o client.ListOptions) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	before := l.snapshot()
	page, err := c.List(ctx, o)
	if err != nil || page.Caveat.Err() != nil {
		l.doubted.Add(1)
		return
	}
	after, last := l.snapshot(), o.After
	for _, e := range page.Entries {
		_, written := after[e.Name]
		if f := before[e.Name]; !written || e.Name <= last || !strings.HasPrefix(e.Name, o.Prefix) || f.deleted || f.saved.After(e.Revision) || e.Revision.Seq == 1<<60 {
			l.t.Errorf("%+v lists %+v after %q, and its fate was %+v", o, e, last, f)
		}
		last = e.Name
		delete(before, e.Name)
	}
	for name, f := range before {
		inPage := strings.HasPrefix(name, o.Prefix) && name > o.After && (page.Next == "" || name <= page.Next)
		if inPage && !f.saved.IsZero() && !after[name].deleting {
			l.t.Errorf("%+v leaves out %q, which was saved at %v", o, name, f.saved)
		}
	}
	l.pages.Add(1)
}

// await waits until more writes have been saved, and more pages judged.
func (l *listCheck) await(when string) {
	l.t.Helper()
	writes, pages := l.writes.Load()+40, l.pages.Load()+40
	l.Eventually("blocks are written and listed "+when, func() bool { return l.writes.Load() > writes && l.pages.Load() > pages })
	l.t.Logf("%s: %d writes, %d pages judged, %d with a caveat or refused", when, l.writes.Load(), l.pages.Load(), l.doubted.Load())
}

func TestListingsShowAllThatWasSavedWhileCohortsSplitAndMerge(t *testing.T) {
	slow.Test(t)
	p := patient(plan(7))
	p.SeatsPerPeer = 3
	n := start(t, p)
	l := n.startListCheck()

	n.join(3)
	n.awaitStatus("four cohorts", func(s *client.Status) bool { return s.Cohorts == 4 && s.InHandover == 0 })
	l.await("after the splits")

	n.each(n.Peers()[7:], func(visitor *testbed.Node) error { return visitor.Leave(n.within(labtest.Patience)) })
	n.awaitStatus("two cohorts", func(s *client.Status) bool { return s.Cohorts <= 2 })
	n.awaitStatus("one cohort again", func(s *client.Status) bool { return s.Cohorts == 1 && s.InHandover == 0 })
	l.await("after the merges")
}

func TestListingsShowAllThatWasSavedWhileMembersFailOrLie(t *testing.T) {
	slow.Test(t)
	p := patient(plan(9))
	p.SeatsPerPeer = 4
	n := start(t, p)
	l, peers := n.startListCheck(), n.Peers()
	rollBack := n.backUp(peers[:2]...)

	n.each(peers[2:4], (*testbed.Node).Pause)
	l.await("with two paused")
	n.kill(peers[4:6]...)
	n.each(peers[2:4], (*testbed.Node).Resume)
	l.await("with those awake and two others dead")
	n.each(peers[4:6], (*testbed.Node).Start)
	l.await("with all back")
	rollBack()
	l.await("with two rolled back")
	n.wipe(peers[:2]...)
	l.await("with two wiped")
	n.kill(n.Nodes()...)
	n.each(n.Nodes(), (*testbed.Node).Start)
	l.await("after all were killed")

	for _, lie := range []liar.Lie{liar.Stale, liar.Inflate, liar.Deny} {
		n.each(peers[:2], func(peer *testbed.Node) error { return peer.Lie(n.within(labtest.Patience), lie) })
		l.await("with two that say " + string(lie))
	}
}
