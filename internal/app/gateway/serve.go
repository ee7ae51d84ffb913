package gateway

import (
	"context"
	"net"
	"net/http"
	"sync"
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
	lobby := &lobby{idleSince: make(map[net.Conn]time.Time)}
	server := &http.Server{
		Handler: lobby.dismiss(checkHost(h, hosts)), ConnState: lobby.track,
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: stallLimit, IdleTimeout: time.Minute, MaxHeaderBytes: 64 << 10,
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(impatientListener{netutil.LimitListener(l, maxConnections)}) }()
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

// An impatientListener ends the connections of callers that have stopped reading, which would
// otherwise keep their places for ever. The server's own WriteTimeout would end long downloads too.
type impatientListener struct{ net.Listener }

func (l impatientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return impatientConn{conn}, err
}

type impatientConn struct{ net.Conn }

func (c impatientConn) Write(b []byte) (int, error) {
	c.SetWriteDeadline(time.Now().Add(stallLimit))
	return c.Conn.Write(b)
}

// A lobby makes room when the server has all the connections that it may,
// or those that are idle or never pause would shut newcomers out.
type lobby struct {
	mu        sync.Mutex
	open      int
	idleSince map[net.Conn]time.Time
	clearing  bool
}

// dismiss has each reply end its connection while the server is full.
func (l *lobby) dismiss(h http.Handler) http.Handler {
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

func (l *lobby) track(conn net.Conn, state http.ConnState) {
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
func (l *lobby) clear() {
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
