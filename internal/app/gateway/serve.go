package gateway

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"
)

const (
	maxConnections = 1024 // each may hold a block in memory
	shutdownGrace  = 2 * time.Second
	// To close an idle connection may lose a request that is just being sent on it,
	// and in a burst most are about to be used.
	idleGrace = time.Second
	// stallLimit is how long a caller may take over one block, in either direction.
	stallLimit = 2 * time.Minute
)

// Serve runs a handler until ctx ends, and then lets requests finish for a moment.
// It answers only requests for an IP address, for localhost, or for one of the given host names.
func Serve(ctx context.Context, l net.Listener, h http.Handler, hosts ...string) error {
	conns := &connTracker{idleSince: make(map[net.Conn]time.Time)}
	server := &http.Server{
		Handler: conns.limitKeepAlive(checkHost(h, hosts)), ConnState: conns.track,
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: stallLimit, IdleTimeout: time.Minute, MaxHeaderBytes: 64 << 10,
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(deadlineListener{netutil.LimitListener(l, maxConnections)}) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownGrace)
	defer cancel()
	server.Shutdown(grace)
	return server.Close()
}

// A deadlineListener ends the connections of callers that have stopped reading, which would
// otherwise keep their places for ever. The server's own WriteTimeout would end long downloads too.
type deadlineListener struct{ net.Listener }

func (l deadlineListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &deadlineConn{Conn: conn}, err
}

type deadlineConn struct {
	net.Conn
	lookAgain atomic.Bool // the read deadline lay ahead when it was set, and has not been extended since
}

func (c *deadlineConn) SetReadDeadline(t time.Time) error {
	c.lookAgain.Store(time.Until(t) > 0)
	return c.Conn.SetReadDeadline(t)
}

// Read takes one more look when its deadline has passed. If this process was paused
// meanwhile, the caller was not late, and its request has long been in the socket.
func (c *deadlineConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if errors.Is(err, os.ErrDeadlineExceeded) && c.lookAgain.Swap(false) {
		c.Conn.SetReadDeadline(time.Now().Add(idleGrace))
		return c.Conn.Read(b)
	}
	return n, err
}

func (c *deadlineConn) Write(b []byte) (int, error) {
	c.SetWriteDeadline(time.Now().Add(stallLimit))
	return c.Conn.Write(b)
}

// A connTracker makes room when the server has all the connections that it may,
// or those that are idle or never pause would shut newcomers out.
type connTracker struct {
	mu        sync.Mutex
	open      int
	idleSince map[net.Conn]time.Time
	clearing  bool
}

// limitKeepAlive has each reply end its connection while the server is full.
func (l *connTracker) limitKeepAlive(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		l.mu.Lock()
		full := l.clearing
		l.mu.Unlock()
		if full {
			w.Header().Set("Connection", "close")
		}
		h.ServeHTTP(w, r)
	})
}

func (l *connTracker) track(conn net.Conn, state http.ConnState) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.idleSince, conn)
	switch state {
	case http.StateNew:
		l.open++
	case http.StateClosed:
		l.open--
	case http.StateIdle:
		l.idleSince[conn] = time.Now()
	}
	if l.open >= maxConnections && !l.clearing {
		l.clearing = true
		time.AfterFunc(idleGrace, l.clear)
	}
}

// clear closes the connections that have lain idle all through the crowding.
func (l *connTracker) clear() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.clearing = l.open >= maxConnections
	if !l.clearing {
		return
	}
	for conn, since := range l.idleSince {
		if time.Since(since) >= idleGrace {
			conn.Close()
		}
	}
	time.AfterFunc(idleGrace, l.clear)
}
