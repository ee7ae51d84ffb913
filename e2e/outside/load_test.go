package outside

import (
	"bytes"
	crand "crypto/rand"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// busy are the blocks that the load fights over. They are few, so that calls meet.
var busy = []string{"atlas", "ballad", "census"}

// A load is several clients that keep calling, and the record of all calls.
type load struct {
	net     *network
	faults  reach       // how far beyond f the test goes
	bereft  bool        // a saved revision has been destroyed everywhere
	cramped atomic.Bool // more than f disks of a cohort may be full
	stopped atomic.Bool
	clients sync.WaitGroup

	mu     sync.Mutex
	record []*call
	looks  []look
}

func (n *network) startLoad() *load {
	l := n.newRecord()
	for i := range 6 {
		var name string
		var c client
		var pause time.Duration
		if i < 3 { // a process for each call is dear
			name, c, pause = fmt.Sprint("shell", i), n.newShell(), 500*time.Millisecond
		} else {
			name, c, pause = fmt.Sprint("browser", i), n.newBrowser(), 80*time.Millisecond
		}
		l.clients.Go(func() { l.work(name, c, rand.New(rand.NewPCG(1, uint64(i))), pause) })
	}
	if *long {
		l.watch()
	}
	return l
}

func (l *load) work(name string, client client, random *rand.Rand, pause time.Duration) {
	seen := map[string]*call{}
	for !l.stopped.Load() {
		c := &call{Client: name, Op: get, Block: busy[random.IntN(len(busy))]}
		var last revision
		if s := seen[c.Block]; s != nil && s.Content != tombstone {
			last = s.Revision
		}
		switch dice := random.IntN(20); {
		case dice < 2:
			c.Op = put
		case dice < 7:
			c.Op, c.If, c.IfAbsent = put, last, last == none
		case dice < 8:
			c.Op, c.If = remove, last
		case dice < 9:
			c.Want = last
		case dice < 12:
			c.Strict = true
		}
		size := []int{16, 300, 4096, 4096, 70_000}[random.IntN(5)]
		if l.call(client, c, size); sawRevision(c) {
			seen[c.Block] = c
		}
		time.Sleep(time.Duration(random.Int64N(int64(2 * pause))))
	}
}

// also adds a client that repeats one kind of call until the load ends.
func (l *load) also(client client, like call, size int, pause time.Duration) {
	l.clients.Go(func() {
		for !l.stopped.Load() {
			c := like
			l.call(client, &c, size)
			time.Sleep(pause)
		}
	})
}

// call makes and records one call, and returns the bytes that it sent.
func (l *load) call(client client, c *call, size int) (data []byte) {
	switch c.Op {
	case put:
		data = make([]byte, size)
		crand.Read(data)
		c.Content = digest(data)
	case remove:
		c.Content = tombstone
	}
	client.do(c, data)
	l.note(c)
	return data
}

func (l *load) note(c *call) {
	c.Metered = c.Metered || l.cramped.Load()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.record = append(l.record, c)
}

func (l *load) calls() []*call {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.record)
}

// await waits until, for each busy block, a call that begins from now on is as wanted.
func (l *load) await(what string, wanted func(*call) bool) {
	l.net.t.Helper()
	since := now()
	eventually(l.net.t, what, func() error {
		for _, block := range busy {
			calls := slices.DeleteFunc(l.calls(), func(c *call) bool { return c.Block != block || c.Began < since })
			if !slices.ContainsFunc(calls, wanted) {
				text, _ := json.Marshal(calls[max(0, len(calls)-4):])
				return fmt.Errorf("the last calls to %s were %s", block, text)
			}
		}
		return nil
	})
}

// works waits until conditional writes and fresh reads succeed.
func (l *load) works(when string) {
	l.net.t.Helper()
	l.await("conditional writes work "+when, func(c *call) bool { return c.saved() && (c.If != none || c.IfAbsent) })
	l.await("fresh reads work "+when, func(c *call) bool { return c.Fresh })
}

// save writes a block that the load leaves alone, and waits until every seat has it.
func (l *load) save(block string, size int) (*call, []byte) { return l.insist(put, block, size) }

// erase deletes one likewise.
func (l *load) erase(block string) *call {
	c, _ := l.insist(remove, block, 0)
	return c
}

func (l *load) insist(op, block string, size int) (*call, []byte) {
	c, data := l.retry(op, block, size)
	l.net.whole(block)
	return c, data
}

// retry writes until a write is saved.
func (l *load) retry(op, block string, size int) (c *call, data []byte) {
	writer := l.net.newShell()
	eventually(l.net.t, block+" is saved", func() error {
		c = &call{Client: writer.home, Op: op, Block: block}
		if data = l.call(writer, c, size); !c.saved() {
			return fmt.Errorf("%+v", c)
		}
		return nil
	})
	return c, data
}

// survives waits until a new reader gets a saved revision back.
func (l *load) survives(w *call) {
	l.net.t.Helper()
	eventually(l.net.t, fmt.Sprintf("%s %v survives", w.Block, w.Revision), func() error {
		c := &call{Client: fmt.Sprint("reader", now()), Op: get, Block: w.Block, Want: w.Revision}
		if l.call(l.net.newBrowser(), c, 0); c.Content != w.Content {
			return fmt.Errorf("%+v", c)
		}
		return nil
	})
}

// isNewest waits until a new reader, who names no revision, finds a saved one.
func (l *load) isNewest(w *call) {
	l.net.t.Helper()
	eventually(l.net.t, fmt.Sprintf("%s %v is the newest", w.Block, w.Revision), func() error {
		c := &call{Client: fmt.Sprint("reader", now()), Op: get, Block: w.Block}
		l.call(l.net.newShell(), c, 0)
		if c.Revision == w.Revision && c.Content == w.Content || w.Op == remove && l.foundTombstone(c) {
			return nil
		}
		return fmt.Errorf("%+v", c)
	})
}

// foundTombstone reports whether a read was refused because it could not confirm
// a tombstone, which no write saved before the read outranks, and which can be
// read by its revision. No more is promised for a deleted block while no term is
// open, since "absent" has to be fresh.
func (l *load) foundTombstone(c *call) bool {
	named := deletedAt.FindStringSubmatch(c.Said)
	if named == nil || c.Op != get || c.Code != refused {
		return false
	}
	again := &call{Client: fmt.Sprint("reader", now()), Op: get, Block: c.Block, Want: parseRevision(named[1])}
	outranks := func(w *call) bool {
		return w.Block == c.Block && w.saved() && w.Ended < c.Began && again.Want.before(w.Revision)
	}
	if slices.ContainsFunc(l.calls(), outranks) {
		return false
	}
	l.call(l.net.newBrowser(), again, 0)
	return again.Revision == again.Want && again.Content == tombstone
}

// finish ends the load, and reads back all that was saved since a moment. It
// also reads whatever else the logs list, which is where a write that was said
// to have failed would show.
func (l *load) finish(since time.Duration) {
	l.net.t.Helper()
	l.stopped.Store(true)
	l.clients.Wait()
	for _, w := range l.calls() {
		if w.saved() && w.Began >= since && !w.Folder && w.Block != daybook { // the mixed load reads those back itself
			l.survives(w)
		}
	}
	for _, block := range busy {
		l.net.whole(block)
		var log []struct{ Revision string }
		eventually(l.net.t, "the log is read", func() error { return l.net.asStranger("log", block, "--json").decode(&log) })
		for _, entry := range log {
			c := &call{Client: fmt.Sprint("reader", now()), Op: get, Block: block, Want: parseRevision(entry.Revision)}
			l.call(l.net.newBrowser(), c, 0)
		}
	}
	l.readWinners(since)
	if *long {
		l.endsWell()
	}
	if l.faults == withinF {
		l.readStamps()
	}
}

// readStamps waits for the timely stamp of each revision that a read found unanchored with too few members in reach.
func (l *load) readStamps() {
	l.net.t.Helper()
	for _, read := range l.calls() {
		if !read.Unsure || stampWasAway(read, l.calls()) {
			continue
		}
		eventually(l.net.t, fmt.Sprintf("%s %v is anchored", read.Block, read.Revision), func() error {
			c := &call{Client: fmt.Sprint("reader", now()), Op: get, Block: read.Block, Want: read.Revision}
			if l.call(l.net.newShell(), c, 0); c.Verdict != "anchored" {
				return fmt.Errorf("%+v", c)
			}
			return nil
		})
	}
}

// readWinners reads each revision that a conflict has named since a moment, and that no call has seen.
// Otherwise a conflict could pass on the mere chance that a write of unknown outcome had taken effect.
func (l *load) readWinners(since time.Duration) {
	l.net.t.Helper()
	for _, w := range l.calls() {
		named := w.lostTo()
		if named == none || w.Began < since || slices.ContainsFunc(l.calls(), func(c *call) bool { return c.Block == w.Block && c.Revision == named }) {
			continue
		}
		eventually(l.net.t, fmt.Sprintf("%s %v, which a conflict named, is read", w.Block, named), func() error {
			c := &call{Client: fmt.Sprint("reader", now()), Op: get, Block: w.Block, Want: named}
			if l.call(l.net.newBrowser(), c, 0); !c.answered() {
				return fmt.Errorf("%+v", c)
			}
			return nil
		})
	}
}

// judge applies the rules to the record, however the test has ended.
func (l *load) judge() {
	t := l.net.t
	l.stopped.Store(true)
	l.clients.Wait()
	var lines bytes.Buffer
	outcomes := map[int]int{}
	for _, c := range l.record {
		json.NewEncoder(&lines).Encode(c)
		outcomes[c.Code]++
	}
	must(t, os.WriteFile(filepath.Join(l.net.dir, "record.jsonl"), lines.Bytes(), 0o644))
	covered, broken := judge(l.record)
	t.Logf("%d calls; by exit code %v; by rule %v", len(l.record), outcomes, covered)
	tallied.count("calls", len(l.record))
	for _, rule := range rules {
		if rule.reach >= l.faults {
			tallied.add(rule.name, covered[rule.name], len(broken[rule.name]))
		}
		switch calls := broken[rule.name]; {
		case len(calls) == 0:
		case rule.reach < l.faults:
			t.Logf("beyond f, %d calls broke %q, first %+v", len(calls), rule.name, calls[0])
		default:
			t.Errorf("%d calls broke %q, first %+v", len(calls), rule.name, calls[0])
		}
	}
	l.judgeLooks()
}
