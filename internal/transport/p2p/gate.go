package p2p

import (
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	libp2pyamux "github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-yamux/v5"
	ma "github.com/multiformats/go-multiaddr"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/site"
	"lanternpost.org/lanternpost/proof"
)

const (
	maxStreams = maxCircuits + 16 // that the other end of a connection may open
	// maxNewStreams may wait to be handed on, for strangers, and as many for known nodes. Each has a goroutine and a buffer, of about 16 KB.
	maxNewStreams = 2048
	// writeTimeout is how long a connection may take no bytes.
	writeTimeout = 20 * time.Second
	// A stream's window starts at 256 KiB, and grows while it is what limits
	// the stream, out of an allowance that the whole node shares.
	maxWindowBytes       = 2 << 20
	maxWindowGrowthBytes = 128 << 20
)

var errAtLimit = errors.New("at the node's limit")

const (
	// A handshake takes about a millisecond, so strangers can have a tenth of a core spent on them.
	handshakesPerSecond = 100
	handshakesAtOnce    = 1000
)

// A gate bounds the handshakes that others can cause, and the connections that they hold open.
type gate struct {
	network.NullResourceManager
	connections *flow.Pool
	unread      *flow.Pool // the bytes that yamux holds
	newStreams  *flow.Pool
	handshakes  *flow.FairBucket
	knows       func(proof.Key) bool
	mayReply    func(flow.Account) bool // nil if there is no limit
	isChosen    func(proof.Key) bool    // as a relay; set if mayReply is
	relayed     *flow.FairBucket        // the replies that such relays may have beside the limit
	counters    *flow.Counters
}

func newGate(maxConnections int, knows func(proof.Key) bool, counters *flow.Counters) *gate {
	return &gate{
		connections: flow.NewPool(maxConnections), handshakes: flow.NewFairBucket(handshakesPerSecond, handshakesAtOnce),
		unread: flow.NewPool(maxUnreadBytes), newStreams: flow.NewPool(maxNewStreams), knows: knows, counters: counters,
	}
}

// accountOf returns the account of a node that has shaken hands.
func (g *gate) accountOf(id proof.Key, ip netip.Addr) flow.Account {
	return site.AccountOf(id, g.knows != nil && g.knows(id), ip)
}

// OpenConnection takes every caller for a stranger, since it has yet to show who it is.
func (g *gate) OpenConnection(dir network.Direction, _ bool, addr ma.Multiaddr) (network.ConnManagementScope, error) {
	if dir == network.DirOutbound {
		return &network.NullScope{}, nil
	}
	if !g.mayShakeHands(IP(addr)) {
		return nil, errAtLimit
	}
	return g.admit(IP(addr))
}

// mayShakeHands takes a handshake out of an address's ration. A private address has none.
func (g *gate) mayShakeHands(ip netip.Addr) bool {
	if _, public := site.Of(ip); public && !g.handshakes.Take(time.Now(), site.Account(ip)) {
		g.counters.Count(flow.NoHandshake)
		return false
	}
	return true
}

// admit finds a place among the strangers for a connection.
func (g *gate) admit(ip netip.Addr) (network.ConnManagementScope, error) {
	account := site.Account(ip)
	if _, public := site.Of(ip); !public {
		rand.Read(account.ID[:]) // a private address may be a whole crowd's, so each connection counts by itself
	}
	a := &admission{gate: g, stranger: flow.Hold{Account: account}}
	if !g.connections.Take(time.Now(), &a.stranger, 1) {
		g.counters.Count(flow.NoConnection)
		return nil, errAtLimit
	}
	return a, nil
}

// Suspect lets those at addr have only a few handshakes, for a while. A relayed
// address shows only the relay's, by which all of a hidden node's callers may come.
func (h *Host) Suspect(addr ma.Multiaddr) {
	if !isRelayed(addr) {
		h.gate.handshakes.Penalize(time.Now(), site.Account(IP(addr)))
	}
}

// An admission is one connection's place: among the strangers', until it turns out to be a known node's.
type admission struct {
	network.NullScope
	gate            *gate
	stranger, known flow.Hold
}

// makesWay lets a stranger's connection be closed when another needs its place more.
func (a *admission) makesWay(c io.Closer) {
	a.gate.connections.Await(time.Now(), &a.stranger, func() {
		a.gate.counters.Count(flow.EvictedConnection)
		go c.Close()
	})
}

func (a *admission) moved(bytes int) { a.gate.connections.Moved(time.Now(), &a.stranger, bytes) }

// identify takes note of who has shaken hands. A known node that has more than its share stays among the strangers.
func (a *admission) identify(id proof.Key) {
	if g := a.gate; g.knows != nil && g.knows(id) {
		a.known.Account = flow.Account{ID: id, Known: true}
		if g.connections.Take(time.Now(), &a.known, 1) {
			g.connections.Release(&a.stranger)
		}
	}
}

func (a *admission) Done() {
	a.gate.connections.Release(&a.stranger)
	a.gate.connections.Release(&a.known)
}

// keyOfID returns the zero key for an identity that is not an Ed25519 key.
func keyOfID(id peer.ID) (key proof.Key) {
	if public, err := id.ExtractPublicKey(); err == nil {
		key, _ = keyOfPeer(public)
	}
	return key
}

// A muxer is yamux with bounded windows and without its idle chatter.
type muxer struct {
	config *yamux.Config
	gate   *gate
	grown  atomic.Int64
}

func newMuxer(g *gate) *muxer {
	c := yamux.DefaultConfig()
	c.AcceptBacklog, c.MaxIncomingStreams = maxStreams, maxStreams
	c.MaxStreamWindowSize = maxWindowBytes
	c.MaxMessageSize = 16 << 10 // one TLS record; a connection that is not read queues 64 of these, and one more for each stream
	c.EnableKeepAlive = false   // idle connections are closed instead
	c.MeasureRTTInterval = 5 * time.Minute
	c.ConnectionWriteTimeout = writeTimeout
	c.ReadBufSize = 0 // TLS has a buffer
	c.LogOutput = io.Discard
	return &muxer{config: c, gate: g}
}

func (m *muxer) NewConn(c net.Conn, isServer bool, _ network.PeerScope) (network.MuxedConn, error) {
	start := yamux.Client
	if isServer {
		start = yamux.Server
	}
	metered := m.gate.meter(c)
	s, err := start(metered, m.config, func() (yamux.MemoryManager, error) { return &window{total: &m.grown}, nil })
	if err != nil {
		return nil, err
	}
	return meteredSession{libp2pyamux.NewMuxedConn(s), s, metered}, nil
}

// A window accounts for the growth of one stream's window.
type window struct {
	total *atomic.Int64
	grown atomic.Int64
}

func (w *window) ReserveMemory(bytes int, priority uint8) error {
	if priority == network.ReservationPriorityAlways { // the initial window
		return nil
	}
	if w.total.Add(int64(bytes)) > maxWindowGrowthBytes {
		w.total.Add(-int64(bytes))
		return errAtLimit
	}
	w.grown.Add(int64(bytes))
	return nil
}

func (w *window) ReleaseMemory(int) {} // windows never shrink
func (w *window) Done()             { w.total.Add(-w.grown.Swap(0)) }
