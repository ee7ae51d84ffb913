package p2p

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	libp2pyamux "github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-yamux/v5"
	ma "github.com/multiformats/go-multiaddr"

	"lanternpost.org/lanternpost/internal/transport/site"
)

const (
	maxStreams = maxCircuits + 16 // that the other end of a connection may open
	// writeTimeout is how long a connection may take no bytes.
	writeTimeout = 20 * time.Second
	// A stream's window starts at 256 KiB, and grows while it is what limits
	// the stream, out of an allowance that the whole node shares.
	maxWindowBytes       = 2 << 20
	maxWindowGrowthBytes = 128 << 20
)

var errAtLimit = errors.New("at the node's limit")

// A gate bounds the connections that others hold open, handshakes included.
// A crowd of honest nodes may share an address, so it pays no heed to addresses
// until it is three quarters full. The rest is for sites that have few.
type gate struct {
	network.NullResourceManager
	maxConnections int

	mu          sync.Mutex
	connections int
	bySite      map[netip.Prefix]int
	handshakes  *site.Ration
}

const (
	fewConnections = 4
	// A handshake takes about a millisecond, and lets a sender shed its fines with its identity.
	handshakesPerSecond = 100
	handshakesAtOnce    = 1000
)

func newGate(maxConnections int) *gate {
	return &gate{maxConnections: maxConnections, bySite: make(map[netip.Prefix]int), handshakes: site.NewRation(handshakesPerSecond, handshakesAtOnce)}
}

func (g *gate) OpenConnection(dir network.Direction, _ bool, addr ma.Multiaddr) (network.ConnManagementScope, error) {
	if dir == network.DirOutbound {
		return &network.NullScope{}, nil
	}
	from, public := site.Of(IP(addr))
	g.mu.Lock()
	defer g.mu.Unlock()
	crowded := 4*g.connections >= 3*g.maxConnections
	if g.connections >= g.maxConnections || crowded && public && g.bySite[from] >= fewConnections {
		return nil, errAtLimit
	}
	if public && !g.handshakes.Allow(time.Now(), IP(addr)) {
		return nil, errAtLimit
	}
	g.connections++
	g.bySite[from]++
	return &admission{leave: sync.OnceFunc(func() { g.leave(from) })}, nil
}

// Suspect lets those at addr have only a few handshakes, for a while. A relayed
// address shows only the relay's, by which all of a hidden node's callers may come.
func (h *Host) Suspect(addr ma.Multiaddr) {
	if !isRelayed(addr) {
		h.gate.handshakes.Suspect(time.Now(), IP(addr))
	}
}

func (g *gate) leave(from netip.Prefix) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.connections--
	g.bySite[from]--
	if g.bySite[from] == 0 {
		delete(g.bySite, from)
	}
}

type admission struct {
	network.NullScope
	leave func()
}

func (a *admission) Done() { a.leave() }

// A muxer is yamux with bounded windows and without its idle chatter.
type muxer struct {
	config *yamux.Config
	grown  atomic.Int64
}

func newMuxer() *muxer {
	c := yamux.DefaultConfig()
	c.AcceptBacklog, c.MaxIncomingStreams = maxStreams, maxStreams
	c.MaxStreamWindowSize = maxWindowBytes
	c.EnableKeepAlive = false // idle connections are closed instead
	c.MeasureRTTInterval = 5 * time.Minute
	c.ConnectionWriteTimeout = writeTimeout
	c.ReadBufSize = 0 // TLS has a buffer
	c.LogOutput = io.Discard
	return &muxer{config: c}
}

func (m *muxer) NewConn(c net.Conn, isServer bool, _ network.PeerScope) (network.MuxedConn, error) {
	start := yamux.Client
	if isServer {
		start = yamux.Server
	}
	s, err := start(c, m.config, func() (yamux.MemoryManager, error) { return &window{total: &m.grown}, nil })
	if err != nil {
		return nil, err
	}
	return libp2pyamux.NewMuxedConn(s), nil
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
