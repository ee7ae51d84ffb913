package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/net/netutil"

	"lanternpost.org/lanternpost/internal/transport/site"
	"lanternpost.org/lanternpost/proof"
)

const (
	maxConnections = 1024 // each may hold a block in memory
	shutdownGrace  = 2 * time.Second
	// To close an idle connection may lose a request that is just being sent on it,
	// and in a burst most are about to be used.
	idleGrace = time.Second
	// idleLimit is how long a connection may wait for a request while there is room, be it the first or a later one.
	idleLimit = time.Minute
	// strangerLimit is how long a caller without the token may take to send a request. In that time a line of 1 Mbit/s carries a block.
	// While others wait for a connection, it is also how far a reader may fall behind a pace of one block in that time.
	strangerLimit = 10 * time.Second
	// stallLimit is how long any caller may take over one block, in either direction.
	stallLimit = 2 * time.Minute
	// writeRetry is how late a reader's progress may be noticed, so it is small beside strangerLimit.
	writeRetry = time.Second
	// maxBehind lets a reader make up for a long pause, and still leaves a slow one over strangerLimit after any one write.
	maxBehind = 2 * strangerLimit
	// maxBehindWithRoom is what one write passes on to the next while nobody waits, so that an old pause cuts nobody off.
	maxBehindWithRoom = strangerLimit / 2
)

// A Server serves HTTP within limits that strangers cannot cheaply use up. The zero Server will do.
type Server struct {
	Hosts      []string              // the names that it answers to, besides IP addresses, localhost and its certificate's
	TLS        *tls.Config           // nil for plain HTTP
	PerAddress int                   // the most connections from one public address, or a /48 of IPv6; zero for no limit
	Metrics    prometheus.Registerer // if set, it counts the connections that are turned away
}

// Serve runs a handler until ctx ends, and then lets requests finish for a moment.
func (s Server) Serve(ctx context.Context, l net.Listener, h http.Handler) error {
	conns := &listener{
		Listener: netutil.LimitListener(l, maxConnections), perAddress: s.PerAddress,
		open: make(map[*conn]struct{}), bySite: make(map[netip.Prefix]int),
		shed: promauto.With(s.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "lanternpost_gateway_shed_total", Help: "Connections that were closed to leave room for others.",
		}, []string{"cause"}),
	}
	server := &http.Server{
		Handler: conns.limitKeepAlive(s.checkHost(dropUnwantedBody(h))), ConnState: conns.track,
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, beneath(c))
		},
		ReadTimeout: strangerLimit, IdleTimeout: idleLimit, MaxHeaderBytes: 64 << 10,
	}
	if l = conns; s.TLS != nil {
		l, server.ErrorLog = tls.NewListener(conns, s.TLS), log.New(io.Discard, "", 0) // or any stranger could fill the log with failed handshakes
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(l) }()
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

// dropUnwantedBody reads the body of a GET, a HEAD or a PROPFIND at once. The server would read it only when the reply
// begins, by when its deadline may have passed. It would then hang up on unread bytes, which cuts the reply short.
// The deadline also ends a body that is endless.
func dropUnwantedBody(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength != 0 && (r.Method == http.MethodGet || r.Method == http.MethodHead || r.Method == methodPropfind) {
			if _, err := io.Copy(io.Discard, r.Body); err != nil { // which has ended the request's context
				http.Error(w, "the request's body did not arrive", http.StatusRequestTimeout)
				return
			}
		}
		h.ServeHTTP(w, r)
	})
}

// refuse sends the whole of an error's reply, and then reads what is left of the request's body, until that is due.
// To hang up on unread bytes would reset the connection, and a caller that is still sending would never see the status.
func refuse(w http.ResponseWriter, r *http.Request, status int, text string) {
	h := w.Header()
	h.Set("Content-Type", "text/plain; charset=utf-8")
	h.Set("Content-Length", strconv.Itoa(len(text)+1))
	h["X-Content-Type-Options"] = noSniff
	w.WriteHeader(status)
	io.WriteString(w, text+"\n")
	if r.ContentLength != 0 {
		http.NewResponseController(w).Flush()
		io.Copy(io.Discard, r.Body)
	}
}

// A conn ends itself if its caller has stopped reading, which would otherwise keep its
// place for ever. The server's own WriteTimeout would end long downloads too.
type conn struct {
	net.Conn
	site      netip.Prefix // zero unless it is public
	lookAgain atomic.Bool  // the read deadline lay ahead when it was set, and has not been extended since
	putOff    atomic.Bool  // the time for its first request has yet to start
	due       time.Time    // when its first request must have arrived, counted from that request's first byte
	// These say since when it has waited for its first request, been idle, or been behind in taking a reply, in Unix nanoseconds; or they are zero.
	newSince, idleSince, behindSince atomic.Int64
	gathered                         atomic.Pointer[bytes.Buffer] // if set, it takes what is written

	crowded *atomic.Bool // its listener's
	behind  atomic.Int64 // by how many nanoseconds the waits for the present reply have exceeded what its bytes allow
}

type connKey struct{}

func beneath(c net.Conn) *conn {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	return c.(*conn)
}

// A body of up to gatherBytes is cheaper to copy than to send in a system call of its own.
const gatherBytes = 32 << 10

var gatherBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// writeBody sends the whole body of a reply that has a Content-Length. Left alone, net/http
// would send the first 4 KiB apart from the rest, which doubles what a small file costs the kernel.
func writeBody(w http.ResponseWriter, r *http.Request, body []byte) {
	c, ok := r.Context().Value(connKey{}).(*conn)
	if !ok || len(body) > gatherBytes {
		w.Write(body)
		return
	}
	buffer := gatherBuffers.Get().(*bytes.Buffer)
	defer gatherBuffers.Put(buffer)
	buffer.Reset()
	c.gathered.Store(buffer)
	w.Write(body)
	http.NewResponseController(w).Flush()
	c.gathered.Store(nil)
	if _, err := c.Write(buffer.Bytes()); err != nil {
		c.Close()
	}
}

// SetReadDeadline puts off the deadline of the first request, which net/http counts from the connection's start.
// Clients keep spare connections, and would take one from their pool just as its time ran out.
func (c *conn) SetReadDeadline(t time.Time) error {
	ahead := !t.IsZero() && time.Until(t) > 0
	if c.putOff.Store(ahead && c.newSince.Load() != 0); c.putOff.Load() {
		t = time.Now().Add(idleLimit)
	}
	c.lookAgain.Store(ahead)
	return c.Conn.SetReadDeadline(t)
}

// keepToDue sets the deadline of the first request in place of the one that was put off.
func (c *conn) keepToDue() {
	c.putOff.Store(false)
	c.lookAgain.Store(true)
	c.Conn.SetReadDeadline(c.due)
}

// Read takes one more look when its deadline has passed. If this process was paused
// meanwhile, the caller was not late, and its request has long been in the socket.
func (c *conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if errors.Is(err, os.ErrDeadlineExceeded) && c.lookAgain.Swap(false) {
		c.Conn.SetReadDeadline(time.Now().Add(idleGrace))
		n, err = c.Conn.Read(b)
	}
	if n > 0 && c.putOff.Load() {
		c.due = time.Now().Add(strangerLimit)
		c.keepToDue()
	}
	return n, err
}

// Write keeps count of how far the caller has fallen behind a pace of one block in strangerLimit. It starts again
// after each writeRetry, since the kernel wakes a blocked write only when a third of its buffer is free, which can be more than a block.
func (c *conn) Write(b []byte) (written int, _ error) {
	if buffer := c.gathered.Load(); buffer != nil {
		return buffer.Write(b)
	}
	defer c.behindSince.Store(0)
	if !c.crowded.Load() {
		c.behind.Store(min(c.behind.Load(), int64(maxBehindWithRoom)))
	}
	began := time.Now()
	for now := began; ; {
		since := now.Add(-time.Duration(c.behind.Load()))
		c.behindSince.Store(since.UnixNano())
		c.SetWriteDeadline(now.Add(writeRetry))
		n, err := c.Conn.Write(b[written:])
		now, written = time.Now(), written+n
		earned := time.Duration(n) * strangerLimit / proof.MaxBlockBytes
		c.behind.Store(int64(min(max(now.Sub(since)-earned, 0), maxBehind)))
		if !errors.Is(err, os.ErrDeadlineExceeded) || now.Sub(began) >= stallLimit {
			return written, err
		}
	}
}

// A listener keeps one address from taking all the connections. When they are all
// taken it makes room, or callers that are idle, slow or never pause would shut newcomers out.
type listener struct {
	net.Listener
	perAddress int
	shed       *prometheus.CounterVec
	crowded    atomic.Bool

	mu     sync.Mutex
	open   map[*conn]struct{}
	bySite map[netip.Prefix]int
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if c := (&conn{Conn: accepted}); l.admit(c) {
			return c, nil
		}
		l.shed.WithLabelValues("address_full").Inc()
		accepted.Close()
	}
}

func (l *listener) admit(c *conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	c.crowded = &l.crowded
	from, _ := netip.ParseAddrPort(c.RemoteAddr().String())
	if prefix, public := site.Of(from.Addr()); public && l.perAddress > 0 {
		if l.bySite[prefix] >= l.perAddress {
			return false
		}
		c.site = prefix
		l.bySite[prefix]++
	}
	if l.open[c] = struct{}{}; len(l.open) >= maxConnections && !l.crowded.Swap(true) {
		time.AfterFunc(idleGrace, l.makeRoom)
	}
	return true
}

func (l *listener) track(served net.Conn, state http.ConnState) {
	switch c := beneath(served); state {
	case http.StateNew:
		c.newSince.Store(time.Now().UnixNano())
	case http.StateIdle:
		c.idleSince.Store(time.Now().UnixNano())
	case http.StateActive:
		c.idleSince.Store(0)
		c.behind.Store(0)
		if since := c.newSince.Swap(0); since != 0 {
			if l.crowded.Load() { // or a caller could take its time twice, over the head and over the body
				c.due = time.Unix(0, since).Add(strangerLimit)
			}
			c.keepToDue() // for the body, since net/http has just set its own deadline again
		}
	case http.StateClosed, http.StateHijacked: // a handler that takes a connection closes it after one write
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.open, c)
		if l.bySite[c.site]--; l.bySite[c.site] <= 0 {
			delete(l.bySite, c.site)
		}
	}
}

// limitKeepAlive has each reply end its connection while the server is full.
func (l *listener) limitKeepAlive(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if l.crowded.Load() {
			w.Header().Set("Connection", "close")
		}
		h.ServeHTTP(w, r)
	})
}

// makeRoom closes the connections that are idle or stalled, for as long as the server is full.
func (l *listener) makeRoom() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.open) < maxConnections {
		l.crowded.Store(false)
		return
	}
	over := func(since *atomic.Int64, limit time.Duration) bool {
		at := since.Load()
		return at != 0 && time.Since(time.Unix(0, at)) >= limit
	}
	for c := range l.open {
		if over(&c.idleSince, idleGrace) || over(&c.newSince, strangerLimit) {
			l.shed.WithLabelValues("idle").Inc()
			c.Close()
		} else if over(&c.behindSince, strangerLimit) {
			l.shed.WithLabelValues("stalled").Inc()
			c.Close()
		}
	}
	time.AfterFunc(idleGrace, l.makeRoom)
}
