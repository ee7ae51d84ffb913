package datagram

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
)

var (
	// ErrTimeout ends a call whose time has run out.
	ErrTimeout = errors.New("timed out")
	// ErrNoPath ends a call that datagrams seem unable to carry. The target is
	// dead, or UDP is blocked; the request may have arrived all the same.
	ErrNoPath = errors.New("datagrams do not get through")
)

const (
	// maxCalls bounds the calls to one target that no window holds back. It is more than a busy gateway
	// has, so the target is not keeping up, and further calls are better off on a stream, which can push back.
	maxCalls = 128
	// maxEditions bounds how often a server can make a call start over.
	maxEditions = 8
	// maxRepeats bounds how often a server can have a request sent again without replying to it.
	maxRepeats = 16
	// maxStarved is how many retries in a row, about 15 s of them, may be put down to our own line.
	maxStarved = 20
	// A short timeout is for finding out that a target is dead. One that says that the bytes must wait is alive,
	// and has heldTimeout from the call's start, however often it says so. That covers its own queue and its source's.
	heldTimeout = 4 * time.Second
	// Timers are served in batches, up to timerSlack late.
	timerSlack = 5 * time.Millisecond
	// ReportEvery is the least time between two reports of one call's progress.
	ReportEvery = 100 * time.Millisecond
)

// A Request is what a client sends.
type Request struct {
	To      Target
	Body    []byte        // at most MaxLongRequestBytes
	Long    bool          // the reply may be several times the size of Body
	Bulk    bool          // the reply may bring a block's bytes, so the call waits for room in the window
	Page    bool          // with Bulk, the reply is a page of a list, whose length has nothing to do with a block's
	Urgent  bool          // somebody is waiting, so on a lossy line a short request is sent twice
	Timeout time.Duration // without progress: see [flow.Deadline]
	// Wanted, if set, ends when the reply is no longer wanted. The call then soon ends with [context.Canceled].
	Wanted context.Context
	// Moved, if set, is told that a slow call has been waiting for the line from since
	// until now, and how many of its own bytes came in that time. It must not block.
	Moved func(since time.Time, bytes int)
	Done  func(reply []byte, err error) // called once; must not block
	// Trial, if set, is called when datagrams seem not to get through. It is to try the target by stream, and call [Client.Bypassed] and [Client.Reached] if that works.
	// The call goes on meanwhile. It must not block, and must call over once, however the try ends.
	Trial func(over func())
	// Patient has the request repeated later and less often. It is for one that a whole network sends to the same node,
	// where a second's queue would otherwise bring four times the packets, and so never end.
	// From then on, the client waits its turn among [Client.Callers] before it dials that node for being silent.
	Patient bool

	ping  bool // see [Client.Ping]
	check bool // a probe of a path that is in doubt. Its answer does not show that the target serves requests, and so is not timed.
}

// A Client makes calls from a socket of its own. It is safe for concurrent use.
// Its user must bound the number of its calls for bytes.
type Client struct {
	// Peers holds the round trips by which calls are timed. It may be replaced before the first call.
	Peers *flow.Peers
	// Callers, if it is set before the first call, returns how many nodes make the same patient requests. It must not block.
	Callers func() int

	keys    *Keyring
	socket  *socket
	paths   *recent.Map[Target, *path]
	stopped chan struct{}

	mu      sync.Mutex       // guards the paths' fields too
	calls   map[uint64]*call // nil once closed
	next    uint64
	waiting []*call // for room in the window, oldest first
	window  sharedWindow
	silence silence
	loss    lossMeter
	heard   time.Time // when anybody last answered
	witness *path     // the last to answer that is not common, or nil
	timer   *time.Timer
	alarm   time.Time // when it fires; zero if it is not set

	pass        []byte
	passRefused bool
}

// NewClient opens a socket on any free port. It remembers as many targets as its keyring does.
func NewClient(keys *Keyring) (*Client, error) {
	s, err := openSocket(netip.AddrPort{}, true)
	if err != nil {
		return nil, err
	}
	c := clientOn(keys, s)
	s.refused = c.refused
	go func() {
		defer close(c.stopped)
		s.receive(c.receive)
	}()
	return c, nil
}

func clientOn(keys *Keyring, s *socket) *Client {
	c := &Client{
		Peers: flow.NewPeers(keys.limit), keys: keys, socket: s, paths: recent.New[Target, *path](keys.limit), stopped: make(chan struct{}),
		calls: make(map[uint64]*call), next: randomUint64(), window: newSharedWindow(s.capacity),
	}
	c.timer = time.AfterFunc(maxRetryDelay, c.tick)
	c.timer.Stop() // the first call sets it, and until then Peers may be replaced
	return c
}

// Close ends the calls in progress with [net.ErrClosed].
func (c *Client) Close() error {
	c.mu.Lock()
	calls := c.calls
	c.calls, c.waiting = nil, nil
	c.timer.Stop()
	c.mu.Unlock()
	err := c.socket.conn.Close()
	<-c.stopped
	for _, call := range calls {
		call.Done(nil, net.ErrClosed)
	}
	return err
}

// Go starts a call without blocking. It may call r.Done before it returns.
func (c *Client) Go(r Request) {
	p, err := c.path(r.To)
	if err != nil {
		r.Done(nil, fmt.Errorf("%w: %w", ErrNoPath, err))
		return
	}
	now := time.Now()
	var todo, probe effects
	c.mu.Lock()
	p.common = p.common || r.Patient
	p.forgive(now)
	switch {
	case c.calls == nil:
		todo = effects{done: r.Done, err: net.ErrClosed}
	case !r.Bulk && p.calls >= maxCalls:
		todo = effects{done: r.Done, err: ErrNoPath}
	case p.state < down && (r.ping || !c.Peers.NoDatagrams.Load()):
		todo = c.start(r, p, now)
	default:
		todo = effects{done: r.Done, err: ErrNoPath}
		if now.Sub(p.probed) >= probeInterval {
			probe = c.probe(p, false, now)
		}
	}
	c.mu.Unlock()
	c.apply(probe, todo)
}

// Ping asks a target for a sign of life, with one short packet that is not repeated. It may call done before it returns.
func (c *Client) Ping(to Target, timeout time.Duration, done func(error)) {
	c.Go(Request{To: to, Timeout: timeout, ping: true, Done: func(_ []byte, err error) { done(err) }})
}

// Present has the client show a pass to the servers for which it has no cookie. See [Host.Honours].
func (c *Client) Present(pass []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pass, c.passRefused = pass, false
}

// PassRefused reports whether a server has demanded a cookie in spite of the pass.
func (c *Client) PassRefused() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.passRefused
}

func (c *Client) path(to Target) (*path, error) {
	if p, ok := c.paths.Get(to); ok {
		return p, nil
	}
	pair, ok := c.keys.pairs.Get(to.ID)
	if !ok {
		var err error
		if pair, err = c.keys.derive(to.ID); err != nil {
			return nil, err
		}
		c.keys.pairs.Put(to.ID, pair)
	}
	p := &path{Target: to, pair: pair}
	c.paths.Put(to, p)
	return p, nil
}

func (c *Client) apply(todo ...effects) {
	for _, e := range todo {
		if e.packet != nil {
			if err := c.socket.send(e.to, e.packet); err != nil {
				c.refused(e.to)
			}
			if e.twice {
				c.socket.send(e.to, e.packet)
			}
			pool.Put(e.packet)
		}
		if e.trial != nil {
			e.trial()
		}
		if e.done != nil {
			e.done(e.reply, e.err)
		}
	}
}

// receive takes in packets that arrived together.
func (c *Client) receive(d delivery) {
	now, packets, size := time.Now(), d.packets, d.size
	for len(packets) > 0 {
		var packet []byte
		packet, packets = packets[:min(size, len(packets))], packets[min(size, len(packets)):]
		if len(packet) < answerOverhead || packet[0] != answerByte {
			continue
		}
		// One ask serves for a whole run of fragments.
		more := len(packets) >= answerOverhead && be.Uint64(packets[1:]) == be.Uint64(packet[1:])
		c.mu.Lock()
		todo := c.answered(packet, more, now)
		next := c.admit(now)
		c.mu.Unlock()
		c.apply(todo)
		c.apply(next...)
	}
}

// tick repeats asks that have gone unanswered, and ends overdue calls.
func (c *Client) tick() {
	var todo []effects
	c.mu.Lock()
	now := time.Now()
	c.alarm = time.Time{}
	alone := false
	for _, call := range c.calls {
		if now.Before(call.lookAt) {
			c.wakeAt(call.lookAt, now)
			continue
		}
		if c.beginsTrial(call, now) && call.Trial != nil {
			todo = append(todo, effects{trial: call.trial()})
		}
		alone = alone || c.needsWitness(call, now)
		todo = append(todo, c.question(call, now)...)
		todo = append(todo, c.look(call, now))
	}
	if alone {
		todo = append(todo, c.probe(c.witness, false, now))
	}
	todo = append(todo, c.admit(now)...)
	c.mu.Unlock()
	c.apply(todo...)
}

// abandon ends a call whose reply is no longer wanted, so that the target drops what it has yet to send.
func (c *Client) abandon(call *call) {
	var todo []effects
	c.mu.Lock()
	if c.calls[call.number] == call {
		todo = append(todo, c.end(call, nil, context.Canceled))
		todo = append(todo, c.admit(time.Now())...)
	}
	c.mu.Unlock()
	c.apply(todo...)
}

// refused ends the calls to an address at which, the network says, nothing listens.
// Anybody can forge that report, so it is no more than a reason to try another way.
func (c *Client) refused(addr netip.AddrPort) {
	var todo []effects
	now := time.Now()
	c.mu.Lock()
	for _, call := range c.calls {
		if call.path.Addr == addr {
			call.path.giveUp(now)
			todo = append(todo, c.end(call, nil, ErrNoPath))
		}
	}
	todo = append(todo, c.admit(now)...)
	c.mu.Unlock()
	c.apply(todo...)
}
