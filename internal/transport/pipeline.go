package transport

import (
	"bufio"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"net"
	"sync"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/p2p"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// After a failed dial, calls fail at once for redialDelay.
	redialDelay = 200 * time.Millisecond
	// A caller closes a stream after idleTimeout without a call, and the other
	// end gives up on it after abandonTimeout.
	idleTimeout    = 30 * time.Second
	abandonTimeout = 4 * idleTimeout
	// In a large network most writers never come back in that time, so a stream
	// that has carried no more than one write goes after loneTimeout.
	loneTimeout = 3 * time.Second
	loneCalls   = 4
	// On a slow line a write's second round comes long after its first, and a handshake
	// would have to cross the queue that the other members' uploads are still filling.
	slowIdleTimeout = 3 * idleTimeout
	// A stream on which calls time out, and on which nothing at all has come for deafAfter, is given no more calls.
	deafAfter = stallTimeout / 2
	// After quietAfter, which is a long round trip with a packet lost, the node's other connections are tried. That closes nothing.
	quietAfter = time.Second
	// Calls time out in batches, up to timeoutSlack late.
	timeoutSlack = 10 * time.Millisecond
)

var (
	errTimeout   = fmt.Errorf("%w in time", rpc.ErrUnreachable)
	errIdle      = errors.New("idle")
	errQueueFull = fmt.Errorf("%w: too many calls are waiting for that node", wire.ErrBusy)
)

// A pipelineKey includes the addresses, so that a call to stale or false ones
// cannot fail a call to the right ones.
type pipelineKey struct {
	id    proof.Key
	addrs uint64
	class wire.Class
}

var addrSeed = maphash.MakeSeed()

func keyOf(to proof.Contact, class wire.Class) pipelineKey {
	key := pipelineKey{id: to.ID, class: class}
	for _, addr := range to.Addrs {
		key.addrs += maphash.String(addrSeed, addr)
	}
	return key
}

// A pipeline carries calls of one class to one node, for the life of one stream.
type pipeline struct {
	node   *Node
	key    pipelineKey
	outbox outbox
	again  bool // the pipeline before it was closed too soon

	mu          sync.Mutex
	stream      p2p.Stream // nil while dialling
	err         error      // why the pipeline has ended
	calls       map[uint32]*call
	next        uint32
	queued      int // bytes in the outbox
	used        time.Time
	silentSince time.Time // when the first call was made after anything last came; zero if there is none
	doubted     bool
	comparedAt  time.Time   // when the node's other connections were last tried
	timer       *time.Timer // serves every call's deadline, and idleness
	alarm       time.Time   // when it fires

	window     flow.SendWindow
	opened     chan struct{} // wakes a writer that waits for it
	pushed     int64         // the bytes of all its calls so far
	slow       bool          // one of them has been on its way for long
	movedAt    time.Time     // when the calls were last told of progress
	unreported int           // bytes of replies since then
}

type call struct {
	made, movedAt time.Time
	deadline      flow.Deadline
	start, end    int64 // of its request in the stream
	watcher       Watcher
	done          receiver
}

// sendFrame makes a call on a stream. It takes over p.
func (n *Node) sendFrame(to proof.Contact, key pipelineKey, p outFrame, timeout time.Duration, w Watcher, done receiver) {
	err := errIdle
	for errors.Is(err, errIdle) {
		var l *pipeline
		if l, err = n.pipeline(to, key); err == nil {
			err = l.send(p, timeout, w, done)
		}
	}
	if err != nil {
		pool.Put(p.frame)
		done(nil, err)
	}
}

// pipeline returns the pipeline to a node, and starts one if there is none.
func (n *Node) pipeline(to proof.Contact, key pipelineKey) (*pipeline, error) {
	n.mu.RLock()
	l := n.pipelines[key]
	n.mu.RUnlock()
	if l != nil {
		return l, nil
	}

	n.mu.Lock()
	defer n.mu.Unlock()
	if n.pipelines == nil {
		return nil, unreachable(to.ID, errClosed)
	}
	if l := n.pipelines[key]; l != nil {
		return l, nil
	}
	l = &pipeline{node: n, key: key, calls: make(map[uint32]*call), used: time.Now(), opened: make(chan struct{}, 1)}
	l.outbox.written, l.outbox.sent = l.unqueue, &n.out[key.class]
	l.outbox.overdue = func() { n.workers.do(l.flush) }
	l.outbox.attended = true // by run, once it has a stream
	last, _ := n.lastUsed.Get(key)
	l.again = l.used.Sub(last) < idleTimeout
	l.alarm = l.used.Add(l.patience())
	l.timer = time.AfterFunc(l.patience(), l.expire)
	n.pipelines[key] = l
	n.workers.do(func() { l.run(to) })
	return l, nil
}

// patience returns how long the pipeline stays open without a call.
func (l *pipeline) patience() time.Duration {
	switch {
	case l.slow:
		return slowIdleTimeout
	case l.key.class == wire.Write && l.next <= loneCalls && !l.again:
		return loneTimeout
	}
	return idleTimeout
}

func unreachable(id proof.Key, err error) error {
	return fmt.Errorf("%w from %s: %w", rpc.ErrUnreachable, id.Short(), err)
}

// send takes over p and done, unless it fails.
func (l *pipeline) send(p outFrame, timeout time.Duration, w Watcher, done receiver) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return l.err
	}
	if limit := limits[l.key.class]; len(l.calls) >= limit.calls/2 || l.queued+p.size() > limit.bytes/2 {
		return errQueueFull
	}
	l.next++
	l.queued += p.size()
	if l.used = time.Now(); l.silentSince.IsZero() {
		l.silentSince = l.used
	}
	c := &call{l.used, l.used, flow.NewDeadline(l.used, timeout), l.pushed, l.pushed + int64(p.size()), w, done}
	l.calls[l.next], l.pushed = c, c.end
	if c.deadline.At().Before(l.alarm) {
		l.alarm = c.deadline.At()
		l.timer.Reset(timeout)
	}
	if l.outbox.push(p, l.next) {
		l.node.workers.do(l.flush)
	}
	return nil
}

func (l *pipeline) flush() { l.outbox.flush(windowedStream{l.stream, l}) }

func (l *pipeline) unqueue(bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queued -= bytes
}

// run opens the pipeline's stream and delivers replies until it breaks.
func (l *pipeline) run(to proof.Contact) {
	s, err := l.node.open(to, l.key.class)
	if err != nil {
		l.fail(err)
		time.AfterFunc(redialDelay, l.forget)
		return
	}
	defer s.Close()
	l.mu.Lock()
	l.stream, err = s, l.err
	l.mu.Unlock()
	if err == nil {
		l.node.workers.do(l.flush)
		err = l.receive(bufio.NewReaderSize(s, readBufferBytes))
	}
	if errors.Is(err, errVersion) {
		l.node.noteVersion(to.ID, err)
	}
	l.forget()
	l.fail(err)
}

// open returns a new stream to a node, which may be n itself.
func (n *Node) open(to proof.Contact, class wire.Class) (p2p.Stream, error) {
	if to.ID == n.self {
		near, far := net.Pipe()
		n.accept(n.self, nil, class, far)
		return near, nil
	}
	return n.host.Open(to, class)
}

// retirePipelines makes later calls to a node open new streams. The old ones end when idle.
func (n *Node) retirePipelines(id proof.Key) {
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.DeleteFunc(n.pipelines, func(key pipelineKey, _ *pipeline) bool { return key.id == id })
}

func (l *pipeline) receive(r *bufio.Reader) error {
	for {
		h, err := readHeader(r)
		if err != nil {
			return err
		}
		l.node.in[l.key.class].Add(uint64(headerBytes + h.length))
		body, err := readBody(l.gauged(r, h), h)
		if err != nil {
			return err
		}
		if m := wire.AsReceiving(body); m != nil {
			l.uploaded(m.Total)
		} else if c := l.answered(h); c != nil {
			c.done(body, nil)
		}
	}
}

// expire fails overdue calls, and ends the pipeline if it is idle.
func (l *pipeline) expire() {
	var overdue []*call
	l.mu.Lock()
	now := time.Now()
	l.alarm = now.Add(l.patience())
	for number, c := range l.calls {
		if !c.deadline.At().After(now) {
			overdue = append(overdue, c)
			delete(l.calls, number)
		} else if c.deadline.At().Before(l.alarm) {
			l.alarm = c.deadline.At()
		}
	}
	if len(l.calls) == 0 {
		l.alarm = l.used.Add(l.patience())
	}
	idle := l.err == nil && len(l.calls) == 0 && !l.alarm.After(now)
	if idle {
		l.err = errIdle
		l.node.lastUsed.Put(l.key, l.used)
	} else if l.err == nil {
		l.timer.Reset(max(l.alarm.Sub(now), timeoutSlack))
	}
	deaf := len(overdue) > 0 && l.stream != nil && !l.doubted && !l.silentSince.IsZero() && now.Sub(l.silentSince) >= deafAfter
	l.doubted = l.doubted || deaf
	quiet := len(overdue) > 0 && l.stream != nil && !l.silentSince.IsZero() && now.Sub(l.silentSince) >= quietAfter && l.comparedAt.Before(l.silentSince)
	if quiet {
		l.comparedAt = now
	}
	l.mu.Unlock()

	if quiet {
		l.node.workers.do(func() {
			if l.node.host.FindBetter(l.stream) {
				l.node.retirePipelines(l.key.id)
			}
		})
	}
	if deaf { // the calls that it still has may yet be answered, so it ends only when it is idle
		l.node.workers.do(func() {
			l.node.host.Doubt(l.stream)
			l.forget()
		})
	}
	for _, c := range overdue {
		c.done(nil, errTimeout)
	}
	if idle {
		l.forget()
		l.fail(errIdle)
	}
}

// fail ends the pipeline and every call in it.
func (l *pipeline) fail(cause error) {
	l.mu.Lock()
	if l.err == nil {
		l.err = unreachable(l.key.id, cause)
	}
	calls, s, err := l.calls, l.stream, l.err
	l.calls = nil
	l.wakeWriter()
	l.timer.Stop()
	l.mu.Unlock()

	for _, c := range calls {
		c.done(nil, err)
	}
	if s != nil {
		s.Close()
	}
}

// forget lets the next call start a new pipeline.
func (l *pipeline) forget() {
	l.node.mu.Lock()
	defer l.node.mu.Unlock()
	if l.node.pipelines[l.key] == l {
		delete(l.node.pipelines, l.key)
	}
}
