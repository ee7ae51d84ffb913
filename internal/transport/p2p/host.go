// Package p2p opens libp2p streams between nodes: over TCP, and through
// relays and punched holes to nodes behind NAT. Writes do without libp2p where they can.
//
// It puts together by hand the parts of libp2p that a node needs. Strangers could
// use up the stock host's services, and a crowd behind one address would meet its
// limits. journal/nat.md has the measurements.
package p2p

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/event"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/core/transport"
	blankhost "github.com/libp2p/go-libp2p/p2p/host/blank"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	"github.com/libp2p/go-libp2p/p2p/host/peerstore/pstoremem"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	"github.com/libp2p/go-libp2p/p2p/protocol/autonatv2"
	ma "github.com/multiformats/go-multiaddr"
	"golang.org/x/time/rate"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/direct"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const (
	// dialTimeout bounds a connection's handshakes, and a stream's.
	dialTimeout = 5 * time.Second
	// A connection is closed after one to two sweepIntervals without a stream.
	sweepInterval = 15 * time.Second
)

// A Stream is a reliable, authenticated, two-way channel to one node.
// Close abandons whatever is unsent.
type Stream interface {
	io.ReadWriteCloser
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// Config describes a host.
type Config struct {
	Identity       proof.Secret
	Listen         []string
	MaxConnections int // that strangers may hold open, and known nodes too
	Counters       *flow.Counters
	Log            *slog.Logger

	// Accept takes over a stream that another node has opened.
	Accept func(from proof.Key, addr ma.Multiaddr, class wire.Class, s Stream)
	// Bypassed is told that new streams to a node need no longer cross a relay.
	Bypassed func(proof.Key)

	// MayReply, if set, reports whether there is room for a short reply that libp2p sends by itself. If there is, that reply counts as sent.
	MayReply func(flow.Account) bool

	// Relay makes the host carry streams for nodes behind NAT.
	// Relay, Relays and MapPort follow from Relays and MapPort in the Config of package transport, which says what they gain and
	// who sets them. See journal/nat.md.
	Relay bool
	// RelayDelay, if set, says how long so many bytes must wait to be carried; after that it is asked again.
	RelayDelay func(bytes int) time.Duration
	// Knows, if set, picks the nodes that need not compete with strangers for connections, or on the relay.
	Knows func(proof.Key) bool
	// Relays, if set, lists nodes to ask whether this one can be reached, and to relay for it if not.
	Relays func() []proof.Contact
	// MapPort lets a host that nobody can dial search the local network for its router, and ask it to forward a port.
	MapPort bool
}

// A Host is one node's end of its connections. It is safe for concurrent use.
type Host struct {
	preferred *recent.Map[proof.Key, preference] // see FindBetter

	config  Config
	gate    *gate
	dials   dialLimiter
	swarm   *swarm.Swarm
	libp2p  bareHost
	closers []io.Closer
	tcp     *hostTCP
	dialled chan transport.CapableConn // for the swarm to take, if the host listens on IPv6

	signed      *recent.Map[signedAddr, struct{}]
	signedDials dialLimiter

	identity *direct.Identity
	directs  atomic.Int32 // connections that are open outside libp2p

	found     atomic.Pointer[whereabouts]
	punches   sync.Map // for each address that DCUtR is dialling, as a string, the local one to dial from, or nil for any
	autoNAT   *autonatv2.AutoNAT
	introduce event.Emitter // tells autoNAT whom it may ask
	noRelay   rate.Sometimes

	ctx      context.Context // done once the host is closed
	cancel   context.CancelFunc
	loops    sync.WaitGroup
	dialling sync.RWMutex // read-locked by dialUnrelayed
}

func protocolOf(class wire.Class) protocol.ID { return protocol.ID("/lanternpost/" + class.String()) }

// New starts a host.
func New(c Config) (*Host, error) {
	h := &Host{preferred: recent.New[proof.Key, preference](256), config: c, noRelay: rate.Sometimes{Interval: surveyInterval}}
	h.found.Store(new(whereabouts))
	h.ctx, h.cancel = context.WithCancel(context.Background())
	if err := h.assemble(); err != nil {
		return nil, errors.Join(fmt.Errorf("start libp2p: %w", err), h.Close())
	}
	if err := h.listen(c.Listen); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	h.loops.Go(h.closeIdle)
	if port, ok := h.outwardPort(); ok && c.Relay && c.Relays != nil {
		h.loops.Go(func() { h.stayReachable(port) })
	}
	return h, nil
}

func (h *Host) assemble() (err error) {
	if h.identity, err = direct.NewIdentity(h.config.Identity); err != nil {
		return err
	}
	h.gate = newGate(affordable(h.config.MaxConnections), h.config.Knows, h.config.Counters)
	h.gate.mayReply, h.gate.isChosen = h.config.MayReply, h.isChosen
	h.gate.relayed = flow.NewFairBucket(repliesPerStream*handshakesPerSecond, repliesPerStream*handshakesAtOnce)
	h.dials = newDialLimiter(affordableDials())
	h.signed, h.signedDials = recent.New[signedAddr, struct{}](maxSigned), newDialLimiter(affordableSignedDials())
	var up transport.Upgrader
	if h.libp2p, up, err = h.newSwarm(h.config.Identity, dialTimeout); err != nil {
		return err
	}
	h.swarm = h.libp2p.swarm
	h.swarm.SetStreamHandler(h.negotiate)
	h.swarm.Notify(&network.NotifyBundle{
		ConnectedF:    h.connected,
		DisconnectedF: func(_ network.Network, c network.Conn) { h.forgetIfGone(c.RemotePeer()) },
	})
	for class := range wire.Classes {
		h.libp2p.SetStreamHandler(protocolOf(class), func(s network.Stream) {
			if from, err := keyOfPeer(s.Conn().RemotePublicKey()); err != nil {
				s.Reset()
			} else {
				h.config.Accept(from, s.Conn().RemoteMultiaddr(), class, abruptStream{s})
			}
		})
	}
	err = errors.Join(h.addTCP(up, h.gate), h.addRelaying(up), h.addPunching())
	if err == nil && h.config.Relay {
		err = h.addAutoNAT()
	}
	return err
}

// newSwarm returns a swarm that has no transports yet, and what secures and multiplexes their connections.
func (h *Host) newSwarm(identity proof.Secret, dialTimeout time.Duration) (none bareHost, _ transport.Upgrader, _ error) {
	seed, self := identity.Seed(), peerID(identity.Key())
	key, err := crypto.UnmarshalEd25519PrivateKey(ed25519.NewKeyFromSeed(seed[:]))
	if err != nil {
		return none, nil, err
	}
	peers, err := pstoremem.NewPeerstore()
	if err != nil {
		return none, nil, err
	}
	h.closers = append(h.closers, peers)
	if err := peers.AddPrivKey(self, key); err != nil {
		return none, nil, err
	}
	bus := eventbus.NewBus()
	s, err := swarm.NewSwarm(self, peers, bus, swarm.WithResourceManager(h.gate), swarm.WithDialTimeout(dialTimeout), swarm.WithDialRanker(dialIPv4First),
		// Dead peers are common, and no sign that UDP or IPv6 is blocked.
		swarm.WithUDPBlackHoleSuccessCounter(nil), swarm.WithIPv6BlackHoleSuccessCounter(nil))
	if err != nil {
		return none, nil, err
	}
	h.closers = append(h.closers, s)
	security, err := newTLSSecurity(key)
	if err != nil {
		return none, nil, err
	}
	muxers := []upgrader.StreamMuxer{{ID: yamux.ID, Muxer: newMuxer(h.gate)}}
	up, err := upgrader.New([]sec.SecureTransport{security}, muxers, nil, h.gate, nil, upgrader.WithAcceptTimeout(dialTimeout))
	return bareHost{blankhost.NewBlankHost(s, blankhost.WithEventBus(bus)), s}, strictUpgrader{up}, err
}

func (h *Host) connected(_ network.Network, c network.Conn) {
	if a, inbound := c.Scope().(*admission); inbound {
		a.makesWay(c) // which the portMux has seen to already, if it came to our port
		a.identify(keyOfID(c.RemotePeer()))
	}
	relayed := func(c network.Conn) bool { return isRelayed(c.RemoteMultiaddr()) }
	if !relayed(c) && slices.ContainsFunc(h.swarm.ConnsToPeer(c.RemotePeer()), relayed) {
		h.config.Bypassed(keyOfID(c.RemotePeer()))
	}
}

// note keeps something about a node for as long as it is connected.
func (h *Host) note(id peer.ID, key string, value any) {
	h.swarm.Peerstore().Put(id, key, value)
	h.forgetIfGone(id)
}

// forgetIfGone forgets a node that has no connection left, or every stranger's key would be kept for ever.
func (h *Host) forgetIfGone(id peer.ID) {
	if len(h.swarm.ConnsToPeer(id)) == 0 {
		h.swarm.Peerstore().RemovePeer(id)
	}
}

// Close closes every connection. It must be called only once.
func (h *Host) Close() (err error) {
	h.cancel()
	h.dialling.Lock() // for good
	for _, c := range slices.Backward(h.closers) {
		err = errors.Join(err, c.Close())
	}
	h.loops.Wait()
	return err
}

// Connections returns how many are open.
func (h *Host) Connections() int { return len(h.swarm.Conns()) + int(h.directs.Load()) }

// Disconnect closes every connection with a node.
func (h *Host) Disconnect(id proof.Key) { h.swarm.ClosePeer(peerID(id)) }

// Doubt is told that nothing is answered on a stream. If that shares a connection on which a new
// stream is not answered either, it closes the connection, so that the next stream gets another. It blocks.
func (h *Host) Doubt(s Stream) {
	if shared, ok := s.(abruptStream); ok && !answers(h.ctx, shared.Conn()) {
		shared.Conn().Close()
	}
}

// answers reports whether a new stream on a connection is answered. It blocks.
func answers(ctx context.Context, c network.Conn) bool {
	opening, cancel := context.WithTimeout(network.WithAllowLimitedConn(ctx, "relayed"), dialTimeout)
	defer cancel()
	probe, err := c.NewStream(opening)
	if err == nil {
		defer probe.Reset()
		defer context.AfterFunc(ctx, func() { probe.Reset() })() // libp2p favours the connection that has most streams
		probe.SetDeadline(time.Now().Add(dialTimeout))
		_, err = probe.Read(make([]byte, 1)) // the other end speaks first, to agree on a protocol
	}
	return err == nil
}

// Open returns a new stream to a node, and dials it if need be.
func (h *Host) Open(to proof.Contact, class wire.Class) (Stream, error) {
	if addrs := parseAddrs(to.Addrs); class == directClass && len(addrs) > 0 && !slices.ContainsFunc(addrs, needsLibp2p) {
		return h.openForWrites(to.ID, addrs)
	}
	if s := h.openConnected(to.ID, class); s != nil { // no lookup may delay a stream that needs no dial
		return s, nil
	}
	ctx, cancel := context.WithTimeout(h.ctx, dialTimeout)
	defer cancel()
	h.learn(ctx, to)
	s, err := h.libp2p.NewStream(network.WithAllowLimitedConn(ctx, "relayed"), peerID(to.ID), protocolOf(class))
	if dial := (*swarm.DialError)(nil); errors.As(err, &dial) && len(dial.DialErrors) > 0 {
		err = dial.DialErrors[0].Cause // the whole takes several lines
	}
	if err != nil {
		return nil, err
	}
	return abruptStream{s}, nil
}

// openConnected returns a new stream on a connection that the host has to a node already, or nil.
func (h *Host) openConnected(id proof.Key, class wire.Class) Stream {
	if len(h.swarm.ConnsToPeer(peerID(id))) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(h.ctx, dialTimeout)
	defer cancel()
	if p, ok := h.preferred.Get(id); ok && time.Now().Before(p.until) {
		if s, err := p.conn.NewStream(network.WithAllowLimitedConn(ctx, "relayed")); err == nil {
			return abruptStream{eager(s, protocolOf(class))}
		}
	}
	s, err := h.libp2p.NewStream(network.WithAllowLimitedConn(network.WithNoDial(ctx, "connected"), "relayed"), peerID(id), protocolOf(class))
	if err != nil {
		return nil
	}
	return abruptStream{s}
}

// maxNamesBytes is several times what it takes to name a protocol.
const maxNamesBytes = 256

// A negotiation is a stream of which only the start can be read, and on which only one name is answered.
type negotiation struct {
	io.WriteCloser
	io.Reader
	writes int
}

func (n *negotiation) Write(b []byte) (int, error) {
	if n.writes++; n.writes > 2 { // the first is a greeting
		return 0, errAtLimit
	}
	return n.WriteCloser.Write(b)
}

// negotiate learns what a new stream is for, and hands it on. The stream has a place for as long as that takes,
// which for one of libp2p's protocols is until it has been answered.
func (h *Host) negotiate(s network.Stream) {
	now, from := time.Now(), keyOfID(s.Conn().RemotePeer())
	place := flow.Hold{Account: h.gate.accountOf(from, CallerIP(s.Conn().RemoteMultiaddr()))}
	if !h.gate.newStreams.Take(now, &place, 1) {
		h.gate.counters.Count(flow.NoStream)
		s.Reset()
		return
	}
	defer h.gate.newStreams.Release(&place)
	h.gate.newStreams.Await(now, &place, func() {
		h.gate.counters.Count(flow.EvictedStream)
		go s.Reset()
	})

	s.SetDeadline(time.Now().Add(dialTimeout))
	id, handle, err := h.libp2p.Mux().Negotiate(&negotiation{WriteCloser: s, Reader: io.LimitReader(s, maxNamesBytes)})
	s.SetDeadline(time.Time{})
	if err != nil || handle(id, s) != nil {
		s.Reset()
	}
}

// closeIdle closes connections that it finds without a stream twice running.
func (h *Host) closeIdle() {
	var suspects map[network.Conn]bool
	for h.sleep(sweepInterval) {
		idle := make(map[network.Conn]bool)
		for _, c := range h.swarm.Conns() {
			if len(c.GetStreams()) > 0 || h.holdsPlace(c.RemotePeer()) {
				continue
			}
			idle[c] = true
			if suspects[c] {
				go c.Close()
			}
		}
		suspects = idle
	}
}

// sleep waits for d, and reports whether the host is still open.
func (h *Host) sleep(d time.Duration) bool {
	select {
	case <-h.ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
