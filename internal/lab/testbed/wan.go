package testbed

import (
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/proof"
)

// A WAN puts each node in a network namespace behind a link of its own, so that
// real packets are delayed, paced and lost. It needs Linux, root, and a new
// network namespace for this process.
//
// Nodes are dealt to the regions in turn, and so are the clients' sockets.
type WAN struct {
	RoundTrips [][]time.Duration // from each region to each
	Jitter     time.Duration     // the most that is added to a round trip, at random
	Loss       float64           // the share of packets lost, each way
	Mbit       []float64         // the speeds of the peers' links, each way, which are dealt in turn
	DownMbit   float64           // the downlink of each client's socket; zero for a fast one
	Queue      time.Duration     // how much a peer's link holds before it drops packets; zero for the usual
}

// fastMbit is the speed of a steward's link and a client's.
const fastMbit = 1000

// Every node on a WAN has these ports. The genesis names some, and its hash decides the seats.
const nodePort, consensusPort = "4000", "4001"

// A site is where a node runs.
type site struct {
	id        proof.Key
	region    int
	ip        string                      // empty without a WAN
	enter     func(func() error) error    // runs a function there, and so any process that it starts
	cap       func(bitsPerSecond float64) // nil without a WAN
	capDown   func(bitsPerSecond float64) // likewise
	mbit      float64                     // zero without a WAN
	congested func(since time.Time) bool  // nil without a WAN
	dead      atomic.Bool                 // no packet leaves or reaches it
}

// Enter runs f where the node runs, so that the sockets which it opens share the node's link.
func (n *Node) Enter(f func() error) error { return n.site.enter(f) }

// CapUplink changes the speed of the node's uplink, without telling it. It needs a WAN.
func (n *Node) CapUplink(mbit float64) { n.site.cap(mbit * 1e6) }

// WidenDownlinks gives every peer a fast downlink until narrow is called. It needs a WAN.
func (b *Bed) WidenDownlinks() (narrow func()) {
	set := func(mbit float64) {
		for _, n := range b.Peers() {
			n.site.capDown(mbit * 1e6)
		}
	}
	set(fastMbit)
	return func() { set(0) }
}

// Mbit returns the speed of the node's downlink, or zero without a WAN.
func (n *Node) Mbit() float64 { return n.site.mbit }

// Congested reports whether a packet has met a long queue at a node's link, in either direction, since then. It needs a WAN.
func (b *Bed) Congested(id proof.Key, since time.Time) bool {
	n := b.Node(id)
	return n != nil && n.site.congested(since)
}

// path says what happens to one packet between two sites.
func (b *Bed) path(from, to *site) (delay time.Duration, lost bool) {
	w := b.config.WAN
	if from.dead.Load() || to.dead.Load() {
		return 0, true
	}
	delay, lost = b.emulator.OneWay(from.id, to.id)
	delay += (w.RoundTrips[from.region][to.region] + rand.N(w.Jitter+1)) / 2
	return delay, lost || rand.Float64() < w.Loss
}

// nodeAddress is in the block that RFC 2544 sets aside for benchmarks, as are the other addresses of a WAN.
func nodeAddress(number int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 19, byte(number / 250), byte(1 + number%250)})
}
