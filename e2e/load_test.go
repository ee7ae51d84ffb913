package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

const (
	loadBlocks = 8
	loadPause  = 50 * time.Millisecond
)

// A load writes and reads while a test breaks things, and checks every answer.
// Two of its writers race to raise a counter with conditional writes.
type load struct {
	*network
	stop  func()
	tasks sync.WaitGroup

	mu              sync.Mutex
	saved           []*proof.Proof
	newest          map[string]proof.Revision // that has been saved, by name
	fresh           int                       // reads
	raised, unknown int                       // attempts on the counter
}

func (n *network) startLoad() *load {
	ctx, cancel := context.WithCancel(n.t.Context())
	l := &load{network: n, newest: make(map[string]proof.Revision)}
	l.stop = func() { cancel(); l.tasks.Wait() }
	n.t.Cleanup(l.stop)
	n.Put("counter", []byte("0"))
	for _, step := range []func(context.Context, *client.Client, int){l.write, l.read, l.raise, l.raise} {
		c := n.NewClient()
		l.tasks.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				call, cancel := context.WithTimeout(ctx, 5*time.Second)
				step(call, c, i)
				cancel()
				time.Sleep(loadPause)
			}
		})
	}
	l.awaitProgress()
	return l
}

func loadName(i int) string { return fmt.Sprint("map-", i%loadBlocks) }

func (l *load) write(ctx context.Context, c *client.Client, i int) {
	name := loadName(i)
	b, err := c.Put(ctx, name, content(fmt.Sprint(name, " ", i)), client.PutOptions{})
	if l.ok(err, client.ErrRefused, client.ErrUnknown) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if !b.Revision.After(l.newest[name]) {
			l.t.Errorf("%s was saved at %v after %v", name, b.Revision, l.newest[name])
		}
		l.saved, l.newest[name] = append(l.saved, b.Proof), b.Revision
	}
}

// read has no floors, so that only the cohort can keep it fresh.
func (l *load) read(ctx context.Context, c *client.Client, i int) {
	name := loadName(i)
	l.mu.Lock()
	before := l.newest[name]
	l.mu.Unlock()
	if before.IsZero() {
		return
	}
	b, err := c.Network().Client(l.Owner, nil).AllowCaveats().Get(ctx, name, client.GetOptions{})
	if !l.ok(err, client.ErrRefused) || !b.Fresh {
		return
	}
	if before.After(b.Revision) || !bytes.HasPrefix(b.Data, []byte("<"+name)) {
		l.t.Errorf("%s was read as fresh at %v (%.20q), after %v was saved", name, b.Revision, b.Data, before)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fresh++
}

func (l *load) raise(ctx context.Context, c *client.Client, _ int) {
	b, err := c.Get(ctx, "counter", client.GetOptions{})
	if !l.ok(err, client.ErrRefused) {
		return
	}
	count, _ := strconv.Atoi(string(b.Data))
	_, err = c.Put(ctx, "counter", []byte(strconv.Itoa(count+1)), client.PutOptions{IfRevision: b.Revision})
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ok(err, client.ErrRefused, client.ErrUnknown, client.ErrConflict) {
		l.raised++
	} else if errors.Is(err, client.ErrUnknown) {
		l.unknown++
	}
}

// ok reports whether a call succeeded, and fails the test if it failed in any way but these.
func (l *load) ok(err error, allowed ...error) bool {
	if err != nil && !slices.ContainsFunc(allowed, func(a error) bool { return errors.Is(err, a) }) {
		l.t.Error(err)
	}
	return err == nil
}

// awaitProgress waits until calls succeed, and every seat holds the latest writes before them.
func (l *load) awaitProgress() {
	l.t.Helper()
	saved := l.awaitCalls()
	l.awaitCopies(saved[max(len(saved)-loadBlocks, 0):]...)
}

// awaitCalls waits until every kind of call has succeeded anew. It returns what was saved before.
func (l *load) awaitCalls() []*proof.Proof {
	l.t.Helper()
	counts := func() (saved []*proof.Proof, fresh, raised int) {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.saved, l.fresh, l.raised
	}
	saved, fresh, raised := counts()
	l.Eventually("writes, fresh reads and conditional writes succeed", func() bool {
		s, f, r := counts()
		return len(s) > len(saved)+loadBlocks && f > fresh+loadBlocks && r > raised+2
	})
	return saved
}

// finish ends the load, and checks that nothing saved is lost and nothing was done twice.
func (l *load) finish() {
	l.t.Helper()
	l.awaitProgress()
	l.stop()
	l.awaitCopies(l.saved...)
	reader := l.NewClient()
	get := func(name string, o client.GetOptions) (b *client.Block) {
		l.Eventually(name+" is read", func() bool {
			b, _ = reader.Get(l.t.Context(), name, o)
			return b != nil
		})
		return b
	}
	for _, p := range l.saved {
		l.expect(get(p.Proposal.Name, client.GetOptions{Revision: p.Proposal.Revision}), p)
	}
	count, _ := strconv.Atoi(string(get("counter", client.GetOptions{Strict: true}).Data))
	if count < l.raised || count > l.raised+l.unknown {
		l.t.Errorf("the counter is %d after %d raises, and %d more of unknown outcome", count, l.raised, l.unknown)
	}
	l.t.Logf("%d writes saved, %d fresh reads, counter at %d", len(l.saved), l.fresh, count)
	l.expectNoFinding("loss", "unbacked", "fork", "write-off")
	l.awaitEvicted()
}
