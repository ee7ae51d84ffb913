package s3

import (
	"container/list"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/semaphore"
)

// connections keeps callers that send nothing, or have no key, from shutting others out. When all places are taken,
// a newcomer takes that of the connection which has gone longest without a signed request. One that serves such a request is never closed.
type connections struct {
	limit int
	// strangers bounds the requests without a right signature whose bodies are being drained, since each takes the place of a request.
	strangers *semaphore.Weighted

	mu    sync.Mutex
	open  int
	spare list.List // of *conn, the oldest first
}

func newConnections(limit int) *connections {
	return &connections{limit: limit, strangers: semaphore.NewWeighted(maxRequests / 4)}
}

type listener struct {
	net.Listener
	*connections
}

func (cs *connections) listen(l net.Listener) net.Listener { return listener{l, cs} }

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	for errors.Is(err, syscall.EMFILE) && l.closeOldest(0) {
		accepted, err = l.Listener.Accept()
	}
	socket, ok := accepted.(*net.TCPConn)
	if !ok {
		return accepted, err
	}
	l.closeOldest(l.limit)
	c := &conn{TCPConn: socket, all: l.connections}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open, c.place = l.open+1, l.spare.PushBack(c)
	return c, nil
}

// closeOldest closes a spare connection, if at least so many are open, and reports whether it has.
func (cs *connections) closeOldest(atLeast int) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.open < atLeast || cs.spare.Len() == 0 {
		return false
	}
	_ = cs.spare.Front().Value.(*conn).close() // it is gone in any case
	return true
}

type conn struct {
	*net.TCPConn
	all     *connections
	handled atomic.Bool // a signed request has its reply, which has all been sent by the next read

	// These are guarded by all.mu.
	place  *list.Element // among the spare ones
	closed bool
}

// keep says that the connection serves a signed request.
func (c *conn) keep() {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	c.handled.Store(false)
	c.leaveSpare()
}

func (c *conn) leaveSpare() {
	if c.place != nil {
		c.all.spare.Remove(c.place)
		c.place = nil
	}
}

func (c *conn) Read(p []byte) (int, error) {
	if c.handled.Swap(false) {
		c.all.mu.Lock()
		if c.place == nil && !c.closed {
			c.place = c.all.spare.PushBack(c)
		}
		c.all.mu.Unlock()
	}
	return c.TCPConn.Read(p)
}

func (c *conn) Close() error {
	c.all.mu.Lock()
	defer c.all.mu.Unlock()
	return c.close()
}

func (c *conn) close() error {
	if c.closed {
		return nil
	}
	c.leaveSpare()
	c.closed, c.all.open = true, c.all.open-1
	return c.TCPConn.Close()
}
