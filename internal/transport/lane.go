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
	// Calls time out in batches, up to timeoutSlack late.
	timeoutSlack = 10 * time.Millisecond
)

var (
	errTimeout   = fmt.Errorf("%w in time", rpc.ErrUnreachable)
	errIdle      = errors.New("idle")
	errQueueFull = fmt.Errorf("%w: too many calls are waiting for that node", wire.ErrBusy)
)

// A laneKey includes the addresses, so that a call to stale or false ones
// cannot fail a call to the right ones.
type laneKey struct {
	id    proof.Key
	addrs uint64
	class wire.Class
}

var addrSeed = maphash.MakeSeed()

func keyOf(to proof.Contact, class wire.Class) laneKey {
	key := laneKey{id: to.ID, class: class}
	for _, addr := range to.Addrs {
		key.addrs += maphash.String(addrSeed, addr)
	}
	return key
}

// A lane carries calls of one class to one node, for the life of one stream.
type lane struct {
	node   *Node
	key    laneKey
	outbox outbox
	again  bool // the lane before it was closed too soon

	mu     sync.Mutex
	stream p2p.Stream // nil while dialling
	err    error      // why the lane has ended
	calls  map[uint32]*call
	next   uint32
	queued int // bytes in the outbox
	used   time.Time
	timer  *time.Timer // serves every call's deadline, and idleness
	alarm  time.Time   // when it fires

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
func (n *Node) sendFrame(to proof.Contact, key laneKey, p parcel, timeout time.Duration, w Watcher, done receiver) {
	err := errIdle
	for errors.Is(err, errIdle) {
		var l *lane
		if l, err = n.lane(to, key); err == nil {
			err = l.send(p, timeout, w, done)
		}
	}
	if err != nil {
		pool.Put(p.frame)
		done(nil, err)
	}
}

// laneIsOpen reports whether a stream is ready. If there is none, it starts to open one.
func (n *Node) laneIsOpen(to proof.Contact, key laneKey) bool {
	l, err := n.lane(to, key)
	if err != nil {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.stream != nil
}

// lane returns the lane to a node, and starts one if there is none.
func (n *Node) lane(to proof.Contact, key laneKey) (*lane, error) {
	n.mu.RLock()
	l := n.lanes[key]
	n.mu.RUnlock()
	if l != nil {
		return l, nil
	}

	n.mu.Lock()
	defer n.mu.Unlock()
	if n.lanes == nil {
		return nil, unreachable(to.ID, errClosed)
	}
	if l := n.lanes[key]; l != nil {
		return l, nil
	}
	l = &lane{node: n, key: key, calls: make(map[uint32]*call), used: time.Now(), opened: make(chan struct{}, 1)}
	l.outbox.written, l.outbox.sent = l.unqueue, &n.out[key.class]
	l.outbox.attended = true // by run, once it has a stream
	last, _ := n.lastUsed.Get(key)
	l.again = l.used.Sub(last) < idleTimeout
	l.alarm = l.used.Add(l.patience())
	l.timer = time.AfterFunc(l.patience(), l.expire)
	n.lanes[key] = l
	n.crew.do(func() { l.run(to) })
	return l, nil
}

// patience returns how long the lane stays open without a call.
func (l *lane) patience() time.Duration {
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
func (l *lane) send(p parcel, timeout time.Duration, w Watcher, done receiver) error {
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
	l.used = time.Now()
	c := &call{l.used, l.used, flow.NewDeadline(l.used, timeout), l.pushed, l.pushed + int64(p.size()), w, done}
	l.calls[l.next], l.pushed = c, c.end
	if c.deadline.At().Before(l.alarm) {
		l.alarm = c.deadline.At()
		l.timer.Reset(timeout)
	}
	if l.outbox.push(p, l.next) {
		l.node.crew.do(l.flush)
	}
	return nil
}

func (l *lane) flush() { l.outbox.flush(windowedStream{l.stream, l}) }

func (l *lane) unqueue(bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queued -= bytes
}

// run opens the lane's stream and delivers replies until it breaks.
func (l *lane) run(to proof.Contact) {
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
		l.node.crew.do(l.flush)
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

// retireLanes makes later calls to a node open new streams. The old ones end when idle.
func (n *Node) retireLanes(id proof.Key) {
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.DeleteFunc(n.lanes, func(key laneKey, _ *lane) bool { return key.id == id })
}

func (l *lane) receive(r *bufio.Reader) error {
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

// expire fails overdue calls, and ends the lane if it is idle.
func (l *lane) expire() {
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
	l.mu.Unlock()

	for _, c := range overdue {
		c.done(nil, errTimeout)
	}
	if idle {
		l.forget()
		l.fail(errIdle)
	}
}

// fail ends the lane and every call in it.
func (l *lane) fail(cause error) {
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

// forget lets the next call start a new lane.
func (l *lane) forget() {
	l.node.mu.Lock()
	defer l.node.mu.Unlock()
	if l.node.lanes[l.key] == l {
		delete(l.node.lanes, l.key)
	}
}
