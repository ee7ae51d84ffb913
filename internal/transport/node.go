// Package transport carries calls between nodes.
//
// A short request goes by package datagram, which needs no connection. Uploads,
// long requests and whatever datagrams cannot reach are pipelined
// as frames on streams, one for each destination and [wire.Class]. Package p2p
// opens those: through libp2p or, for writes, by package direct where it can.
// Every way, a node's identity is its Ed25519 key, so each end knows who the other is.
//
// Every queue is bounded, and a call that finds one full is refused at once
// with [wire.ErrBusy].
package transport

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	ma "github.com/multiformats/go-multiaddr"
	"golang.org/x/time/rate"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/datagram"
	"lanternpost.org/lanternpost/internal/transport/p2p"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	defaultMaxConnections = 4096
	maxRemembered         = 4096
)

var errClosed = errors.New("the transport is closed")

// Config describes a node.
type Config struct {
	Network        proof.Hash   // the id in its genesis; required
	Identity       proof.Secret // if zero, one is made up
	Listen         []string     // multiaddrs; none for a client
	Announce       []string     // where others reach the node, if not at Listen
	MaxConnections int          // how many strangers may be connected, and how many others to remember; zero for 4,096
	// MaxBytesPerSecond is the flag --max-bandwidth, whose comment in internal/app/cli says what it gains and when to set it. See
	// journal/volunteers.md.
	MaxBytesPerSecond int64 // that the node may send; zero for no limit
	// StreamsOnly lets tests reach the path that a call takes when datagrams do not pass. It gains nothing else, and is off because
	// a new reader's 4 KB took 213 ms at the median over TCP, against 104 by datagram, at a round trip of 50 ms. Set it only in
	// tests. See journal/cold-reads.md.
	StreamsOnly bool // neither send nor answer datagrams
	Log         *slog.Logger

	// Relays, if set, makes the node a relay for others, and lists some nodes that
	// do likewise, best in a random order. Unless Announce is set, the node asks them
	// now and then where it can be reached. If nowhere, it has two of them relay for it.
	// That makes a peer behind NAT reachable: one announced relays 4.5 s after its start. It is off because it needs a list of
	// nodes, and a client has no use for it. Every peer sets it. See journal/nat.md.
	Relays func() []proof.Contact
	// Landmarks, if set, lists admitted nodes. The node pings a few while it is sending, and so finds
	// the speed of its uplink by itself. Without them it goes by what its callers say. It must not block.
	// With the other changes of journal/bugs/faults-1.md, a crowd on narrow lines missed none of 374 reads; the pings' own gain was
	// not measured. It is off because it needs a list of nodes. Peers and stewards set it.
	Landmarks func() []proof.Contact
	// Callers, if set, returns how many peers send heartbeats to the same stewards, and so would dial a silent one together. It must not block.
	Callers func() int
	// MapPort lets such a node, if it cannot be reached, ask its router to forward a port.
	// That sends UPnP and NAT-PMP packets to the local network.
	// By UPnP, a hidden peer was reachable directly after 5 to 14 s; no real router has been tried. It is off only for tests and
	// other nodes: the shipped peer sets it, unless it is given --no-port-mapping. See journal/nat.md.
	MapPort bool
	// Knows, if set, picks the admitted peers and stewards that this node works with. They have
	// connections and memory of their own, which strangers cannot use up. It must not block.
	Knows func(proof.Key) bool
	// Redundant, if set, reports whether a write can bring nothing new, as a replay cannot. It is handled all the same, but earns its sender no credit.
	// It is not called until the node has a handler.
	Redundant func(request wire.Message) bool
	// Honours, if set, checks the pass with which a stranger may have a long reply at the first asking. See [datagram.Host].
	Honours func(caller proof.Key, at netip.Addr, pass []byte) time.Time
	// Aim, if set, is shown each guess as it arrives, once the node has a handler. It returns the request to
	// serve in its place, or nil. It must be as quick as the answer to a query.
	Aim func(*wire.Guess) *wire.FetchPiece
	// Await, if set, is likewise shown each request for a piece. If it reports that the piece has yet to come, the request joins the
	// uplink's queue only when resume is called, or else all who had waited would be sent it at the same moment. It must not block.
	Await func(r *wire.FetchPiece, resume func()) (waits bool)
	// Crowded, if set, reports whether a request will be answered with caches, so that the uplink need keep no room for bytes.
	Crowded func(wire.Message) bool
	// Peers, if set, is the table of round trips that the node's user keeps too.
	Peers *flow.Peers
	// Waited, if set, is told how long each live read or write waited for a processor.
	Waited func(time.Duration)
	// Shed, if set, is told of each request that a known node has surely sent, and that is refused for want of room or time. It must not block.
	Shed func(from proof.Key, request wire.Message)
}

// A Node makes calls and, once given a handler, answers them.
// It is safe for concurrent use.
type Node struct {
	self       proof.Key
	announce   []string
	log        *slog.Logger
	host       *p2p.Host
	workers    *workerPool
	datagrams  *datagram.Client // nil if streams are the only way
	forwarder  *forwarder       // nil too
	servers    []*datagram.Server
	roundBytes atomic.Int64 // of the writes that are on their way by datagram
	batchers   *recent.Map[pipelineKey, *batcher]
	lastUsed   *recent.Map[pipelineKey, time.Time] // of pipelines that were closed as idle
	names      *names
	waited     func(time.Duration)
	shed       func(proof.Key, wire.Message)
	redundant  func(wire.Message) bool
	suspect    func(ma.Multiaddr) // makes handshakes scarce there
	handler    atomic.Pointer[rpc.Handler]
	aim        func(*wire.Guess) *wire.FetchPiece
	await      func(*wire.FetchPiece, func()) bool
	crowded    func(wire.Message) bool
	knows      func(proof.Key) bool
	memory     [wire.Classes]*flow.Pool
	passing    *flow.Pool // see [passingBytes]
	streams    *flow.Pool // that others have opened
	scheduler  *scheduler
	uplink     *uplink
	counters   flow.Counters
	credit     [wire.Classes]*flow.Credit
	in, out    [wire.Classes]atomic.Uint64

	started    time.Time
	inlineFrom atomic.Int64 // a time.Duration since then; see answersInline

	closed    chan struct{}
	mu        sync.RWMutex
	pipelines map[pipelineKey]*pipeline // nil once closed

	otherVersion rate.Sometimes           // anyone can cause this warning
	mismatch     atomic.Pointer[mismatch] // the latest
}

// New starts a node. Until Serve is called it tells callers that it is busy.
func New(c Config) (*Node, error) {
	// When the system picks a TCP port, it does not see that the UDP port of that number is free.
	anyPort := slices.ContainsFunc(c.Listen, func(addr string) bool { return strings.HasSuffix(addr, "/tcp/0") })
	for tries := 1; ; tries++ {
		n, whole, err := newNode(c)
		if err != nil || whole || !anyPort || tries == 8 {
			if err == nil && len(n.servers) > 0 {
				WarnOfSmallBuffer(n.log)
			}
			return n, err
		}
		n.Close()
	}
}

// WarnOfSmallBuffer logs a warning if the system caps UDP buffers. A node that listens does so as it starts.
// A client does not, or every command would, so a program that serves others through one should call this.
func WarnOfSmallBuffer(log *slog.Logger) {
	if err := datagram.CheckBuffer(); err != nil {
		log.Warn("large reads will lose packets, and take longer", "err", err)
	}
}

// newNode also reports whether the node listens for datagrams wherever it should.
func newNode(c Config) (_ *Node, whole bool, _ error) {
	if c.Network == (proof.Hash{}) {
		return nil, false, errors.New("the transport must be told the id of its network")
	}
	if c.Knows == nil {
		c.Knows = func(proof.Key) bool { return false }
	}
	if c.Identity.IsZero() {
		c.Identity = proof.NewSecret()
	}
	if err := checkAnnounced(c.Announce); err != nil {
		return nil, false, err
	}
	n := &Node{
		self:      c.Identity.Key(),
		announce:  c.Announce,
		knows:     c.Knows,
		aim:       c.Aim,
		await:     c.Await,
		crowded:   c.Crowded,
		waited:    c.Waited,
		shed:      c.Shed,
		redundant: c.Redundant,
		log:       cmp.Or(c.Log, slog.New(slog.DiscardHandler)),
		batchers:  recent.New[pipelineKey, *batcher](maxRemembered),
		lastUsed:  recent.New[pipelineKey, time.Time](maxRemembered),
		names:     newNames(),
		started:   time.Now(),
		workers:   new(workerPool),
		closed:    make(chan struct{}),
		pipelines: make(map[pipelineKey]*pipeline),

		otherVersion: rate.Sometimes{Interval: time.Minute},
	}
	n.scheduler, n.uplink = newScheduler(n), newUplink(n, c.MaxBytesPerSecond)
	if c.Landmarks != nil && !c.StreamsOnly { // before any caller can come
		n.uplink.sounder = newSounder(n, c.Landmarks)
	}
	for class, limit := range limits {
		n.memory[class], n.credit[class] = flow.NewPool(limit.bytes), flow.NewCredit()
	}
	c.MaxConnections = cmp.Or(c.MaxConnections, defaultMaxConnections)
	n.passing = flow.NewPool(passingBytes)
	n.streams = flow.NewPool(int(wire.Classes) + c.MaxConnections)
	host := p2p.Config{
		Identity: c.Identity, Listen: c.Listen, MaxConnections: c.MaxConnections, Log: n.log, Counters: &n.counters,
		Accept: n.accept, Bypassed: n.retirePipelines, Relay: c.Relays != nil, Knows: c.Knows, MayReply: n.uplink.mayReply,
	}
	if c.MaxBytesPerSecond > 0 || c.Landmarks != nil {
		host.RelayDelay = n.uplink.relay
	}
	if len(c.Announce) == 0 {
		host.Relays, host.MapPort = c.Relays, c.MapPort
	}
	var err error
	if n.host, err = p2p.New(host); err != nil {
		return nil, false, err
	}
	n.suspect = n.host.Suspect
	if !c.StreamsOnly {
		keys := datagram.NewKeyring(c.Network, c.Identity, c.MaxConnections)
		if n.datagrams, err = datagram.NewClient(keys); err != nil {
			return nil, false, errors.Join(fmt.Errorf("open a UDP socket: %w", err), n.Close())
		}
		n.forwarder = newForwarder(keys)
		n.datagrams.Peers, n.datagrams.Callers = cmp.Or(c.Peers, n.datagrams.Peers), c.Callers
		if n.uplink.sounder != nil {
			n.workers.do(n.uplink.sounder.run)
		}
		return n, n.listenForDatagrams(keys, c.Honours), nil
	}
	return n, true, nil
}

type mismatch struct {
	err error
	at  time.Time
}

// Mismatch says how a node's version differed from ours, if one has lately. Anyone can cause that, so it proves nothing.
func (n *Node) Mismatch() error {
	if m := n.mismatch.Load(); m != nil && time.Since(m.at) < n.otherVersion.Interval {
		return m.err
	}
	return nil
}

// noteVersion warns of a node that speaks another version. To the layers above it is only silent.
func (n *Node) noteVersion(id proof.Key, err error) {
	n.mismatch.Store(&mismatch{err, time.Now()})
	n.otherVersion.Do(func() { n.log.Warn("cannot talk to a node", "node", id.Short(), "err", err) })
}

// Serve makes h answer the node's requests.
func (n *Node) Serve(h rpc.Handler) { n.handler.Store(&h) }

// Present has the node show a pass to those who have given it no cookie.
func (n *Node) Present(pass []byte) {
	if n.datagrams != nil {
		n.datagrams.Present(pass)
	}
}

// PassRefused reports whether any of them has not honoured it.
func (n *Node) PassRefused() bool { return n.datagrams != nil && n.datagrams.PassRefused() }

// NoteSigned says that a peer has signed these addresses, so that no dial to them waits behind those to hearsay.
func (n *Node) NoteSigned(peer proof.Contact) { n.host.NoteSigned(peer) }

// Addrs returns the multiaddrs at which others can reach the node now.
func (n *Node) Addrs() []string {
	if len(n.announce) > 0 {
		return n.announce
	}
	return n.host.Addrs()
}

// Traffic counts the bytes of the frames that a node has carried, in either role.
type Traffic struct {
	In, Out     [wire.Classes]uint64
	Connections int // open now
}

// Traffic returns the node's counts since it started.
func (n *Node) Traffic() Traffic {
	t := Traffic{Connections: n.host.Connections()}
	for class := range wire.Classes {
		t.In[class], t.Out[class] = n.in[class].Load(), n.out[class].Load()
	}
	return t
}

// Counters returns how often the node has made its callers wait, or refused them.
func (n *Node) Counters() *flow.Counters { return &n.counters }

// Close fails the calls in progress and waits for running handlers to return.
func (n *Node) Close() error {
	n.mu.Lock()
	pipelines := n.pipelines
	n.pipelines = nil
	n.mu.Unlock()
	if pipelines == nil {
		return nil
	}

	close(n.closed)
	err := n.host.Close()
	if n.datagrams != nil {
		err = errors.Join(err, n.datagrams.Close())
	}
	for _, s := range n.servers {
		err = errors.Join(err, s.Close())
	}
	for _, l := range pipelines {
		l.fail(errClosed)
	}
	n.workers.stop()
	return err
}
