package p2p

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-yamux/v5"
	manet "github.com/multiformats/go-multiaddr/net"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/site"
	"lanternpost.org/lanternpost/proof"
)

// Yamux takes in a whole window for each stream, whether or not anybody reads it. That is 20 MB for each connection
// of a stranger's, and yamux does not say how much it holds. So we count its frames as they pass, and charge them to a pool.

const (
	// maxUnreadBytes is for strangers, and as much again is for known nodes.
	maxUnreadBytes = 32 << 20
	// A connection holds freeUnreadBytes without a charge, which covers the requests of any reader.
	freeUnreadBytes = 8 << 10
	// Yamux keeps each frame in a buffer of its own, which takes up to frameOverheadBytes more than its bytes.
	frameOverheadBytes = 48
	// unreadPoll is how often a connection that has been left unread asks again for room.
	unreadPoll = 20 * time.Millisecond

	// A frame's header is its version (1), type (1), flags (2), stream (4) and length (4).
	frameHeaderBytes = 12
	dataFrame        = 0
	windowFrame      = 1
	pingFrame        = 2
	opensStream      = 1 // which on a ping asks for an answer

	// repliesPerStream is how many short replies it takes to accept a stream, agree on its protocol, answer libp2p's own question and end it.
	repliesPerStream = 2
)

// A meteredConn is a connection beneath yamux. It knows what the streams that the other end has opened hold unread.
type meteredConn struct {
	net.Conn
	gate *gate
	peer proof.Key

	// Only yamux's reading goroutine uses these.
	header  []byte
	payload uint32 // bytes that are left of the present frame
	stream  uint32 // which they are for
	replies int    // that the frames so far call for, and that have yet to be allowed

	mu      sync.Mutex
	unread  map[uint32]*backlog // nil once the connection is closed
	total   int
	hold    flow.Hold
	charged int
}

// A backlog is what one stream holds unread, and the memory that this takes.
type backlog struct{ bytes, memory int }

func (g *gate) meter(c net.Conn) *meteredConn {
	m := &meteredConn{Conn: c, gate: g, unread: make(map[uint32]*backlog)}
	secure, isSecure := c.(sec.SecureConn)
	if addr, err := manet.FromNetAddr(c.RemoteAddr()); isSecure {
		id := keyOfID(secure.RemotePeer())
		m.peer = id
		if m.hold.Account = (flow.Account{ID: id, Known: g.knows != nil && g.knows(id)}); err == nil {
			m.hold.Account = site.AccountOf(id, m.hold.Account.Known, CallerIP(addr))
		}
	}
	return m
}

// Read waits until there is room for what the streams hold already, and then for the replies that new frames call for.
func (m *meteredConn) Read(b []byte) (int, error) {
	if !m.await(m.makeRoom, flow.NoMemory) {
		return 0, errAtLimit
	}
	n, err := m.Conn.Read(b)
	if !m.count(b[:n]) {
		return 0, errAtLimit
	}
	for ; m.replies > 0; m.replies-- {
		if !m.await(m.mayReply, flow.OverLimit) {
			return 0, errAtLimit
		}
	}
	return n, err
}

// await reports whether there is room within dialTimeout.
func (m *meteredConn) await(room func() bool, lack flow.Cause) bool {
	for began := time.Now(); !room(); time.Sleep(unreadPoll) {
		if time.Since(began) > dialTimeout {
			m.gate.counters.Count(lack)
			return false
		}
	}
	return true
}

// mayReply lets a relay bring as many callers as can shake hands, whatever the limit.
// It opens a stream for any stranger, and a wait would hold up all its other callers.
func (m *meteredConn) mayReply() bool {
	g := m.gate
	return g.mayReply == nil || g.isChosen(m.peer) && g.relayed.Take(time.Now(), flow.Account{ID: m.peer}) || g.mayReply(m.hold.Account)
}

func (m *meteredConn) makeRoom() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	owed := m.total - freeUnreadBytes - m.charged
	if owed <= 0 {
		return true
	}
	now := time.Now()
	if !m.gate.unread.Take(now, &m.hold, owed) {
		return false
	}
	m.charged += owed
	m.gate.unread.Await(now, &m.hold, func() {
		m.gate.counters.Count(flow.EvictedConnection)
		go m.Close()
	})
	return true
}

// count follows the frames in some bytes. It reports false if they open a stream twice, or far more streams than yamux accepts.
func (m *meteredConn) count(b []byte) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for len(b) > 0 && m.unread != nil {
		if n := min(uint32(len(b)), m.payload); n > 0 {
			m.add(int(n), int(n))
			b, m.payload = b[n:], m.payload-n
			continue
		}
		n := min(len(b), frameHeaderBytes-len(m.header))
		if m.header, b = append(m.header, b[:n]...), b[n:]; len(m.header) == frameHeaderBytes {
			if !m.beginFrame(m.header) {
				return false
			}
			m.header = m.header[:0]
		}
	}
	return len(m.unread) <= 16*maxStreams
}

// add counts something of the present frame.
func (m *meteredConn) add(bytes, memory int) {
	if held := m.unread[m.stream]; held != nil {
		held.bytes, held.memory, m.total = held.bytes+bytes, held.memory+memory, m.total+memory
	}
}

// beginFrame reports false if the frame opens a stream that we have not ended yet.
func (m *meteredConn) beginFrame(header []byte) bool {
	kind, flags := header[1], binary.BigEndian.Uint16(header[2:])
	if m.stream = binary.BigEndian.Uint32(header[4:]); kind == dataFrame {
		m.payload = binary.BigEndian.Uint32(header[8:])
	}
	if (kind == dataFrame || kind == windowFrame) && flags&opensStream != 0 {
		if m.unread[m.stream] != nil {
			return false
		}
		m.unread[m.stream] = new(backlog)
		m.replies += repliesPerStream
	}
	if kind == pingFrame && flags&opensStream != 0 {
		m.replies++
	}
	if m.payload > 0 {
		m.add(0, frameOverheadBytes)
	}
	return true
}

func (m *meteredConn) backlogOf(stream uint32) *backlog {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.unread[stream]
}

// release takes note that so many of the stream's bytes have been read, or that it has ended.
func (s meteredStream) release(bytes int, ended bool) {
	m, held := s.conn, s.held
	m.mu.Lock()
	defer m.mu.Unlock()
	if held == nil || m.unread[s.StreamID()] != held { // it has ended before, and its number may be another's by now
		return
	}
	freed := held.memory
	if ended {
		delete(m.unread, s.StreamID())
	} else if bytes < held.bytes {
		freed = int(int64(held.memory) * int64(bytes) / int64(held.bytes))
	}
	held.bytes, held.memory, m.total = held.bytes-bytes, held.memory-freed, m.total-freed
	if over := m.charged - max(m.total-freeUnreadBytes, 0); over > 0 {
		m.charged -= over
		m.gate.unread.Give(&m.hold, over)
		m.gate.unread.Moved(time.Now(), &m.hold, over)
	}
}

func (m *meteredConn) Close() error {
	m.mu.Lock()
	m.unread, m.total, m.charged = nil, 0, 0
	m.gate.unread.Release(&m.hold)
	m.mu.Unlock()
	return m.Conn.Close()
}

// A meteredSession hands out streams that tell their connection what has been read.
type meteredSession struct {
	network.MuxedConn
	session *yamux.Session
	conn    *meteredConn
}

func (s meteredSession) AcceptStream() (network.MuxedStream, error) {
	stream, err := s.session.AcceptStream()
	if err != nil {
		return nil, asLibp2p(err)
	}
	return meteredStream{stream, s.conn, s.conn.backlogOf(stream.StreamID())}, nil
}

type meteredStream struct {
	*yamux.Stream
	conn *meteredConn
	held *backlog
}

func (s meteredStream) Read(b []byte) (int, error) {
	n, err := s.Stream.Read(b)
	s.release(n, false)
	return n, asLibp2p(err)
}

func (s meteredStream) Write(b []byte) (int, error) {
	n, err := s.Stream.Write(b)
	return n, asLibp2p(err)
}

// Close and the resets let go of the bytes only afterwards, since they can wait for a connection that takes no frames.
func (s meteredStream) Close() error {
	defer s.release(0, true)
	return s.Stream.Close()
}

func (s meteredStream) Reset() error { return s.ResetWithError(0) }

func (s meteredStream) ResetWithError(code network.StreamErrorCode) error {
	defer s.release(0, true)
	return s.Stream.ResetWithError(uint32(code))
}

func asLibp2p(err error) error {
	if errors.Is(err, yamux.ErrStreamReset) {
		return fmt.Errorf("%w: %w", network.ErrReset, err)
	}
	return err
}
