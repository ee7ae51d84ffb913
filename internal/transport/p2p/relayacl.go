package p2p

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/proto"
	ma "github.com/multiformats/go-multiaddr"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/transport/site"
	"lanternpost.org/lanternpost/proof"
)

// A relayACL shares out a relay's places, and the circuits to each. They go to whoever
// asks until none is left. Then those who have most make way for those who have few, and so does an idle circuit.
type relayACL struct {
	*Host
	mu       sync.Mutex
	places   []occupant
	circuits map[peer.ID][]occupant       // by the hidden node, which has a place
	openings map[peer.ID]*flow.FairBucket // likewise

	tallyMu sync.Mutex
	tallies *recent.Map[peer.ID, flow.DecayingSum] // the bytes that each node has lately moved
}

const (
	// A circuit is idle if its caller has moved under idleBytes in about idleAfter. A new one has that long to shake hands.
	idleBytes = 8 << 10
	idleAfter = 2 * time.Second
	// A hidden node cannot tell the addresses of its callers apart, so its relays share out its handshakes for it.
	// Together they leave it some to spare.
	openingsPerSecond = handshakesPerSecond / (relaysWanted + 0.5)
	openingsAtOnce    = handshakesAtOnce / (2*relaysWanted + 1)
)

func newRelayACL(h *Host) *relayACL {
	return &relayACL{Host: h, tallies: recent.New[peer.ID, flow.DecayingSum](4 * maxPlaces * maxCircuits)}
}

func (acl *relayACL) moved(id peer.ID, bytes int) {
	acl.tallyMu.Lock()
	defer acl.tallyMu.Unlock()
	tally, _ := acl.tallies.Get(id)
	acl.tallies.Put(id, tally.Plus(time.Now(), idleAfter, float64(bytes), math.Inf(1)))
}

// replaceIdle gives o the circuit that has moved least, if that is idle and its account has more of them than o's has.
func (acl *relayACL) replaceIdle(circuits []occupant, o occupant) (_ []occupant, ousted peer.ID, ok bool) {
	held := make(map[proof.Key]int)
	for _, old := range circuits {
		held[old.account]++
	}
	now, idlest, least := time.Now(), -1, float64(idleBytes)
	for i, old := range circuits {
		tally, _ := acl.tallies.Get(old.id)
		if moved := tally.Value(now, idleAfter); moved < least && now.Sub(old.since) > idleAfter && held[old.account] > held[o.account] {
			idlest, least = i, moved
		}
	}
	if idlest < 0 {
		return circuits, "", false
	}
	ousted = circuits[idlest].id
	return append(slices.Delete(circuits, idlest, idlest+1), o), ousted, true
}

// An occupant holds one place or circuit.
type occupant struct {
	id      peer.ID
	account proof.Key // a stranger's is that of its address
	known   bool
	since   time.Time
}

func (acl *relayACL) occupantOf(id peer.ID, addr ma.Multiaddr) occupant {
	key := keyOfID(id)
	account := site.AccountOf(key, acl.config.Knows != nil && acl.config.Knows(key), IP(addr))
	return occupant{id, account.ID, account.Known, time.Now()}
}

// AllowReserve and AllowConnect are how the relay asks for a place, and for a circuit.
func (acl *relayACL) AllowReserve(id peer.ID, addr ma.Multiaddr) bool {
	o := acl.occupantOf(id, addr)
	return acl.admit(func() (ousted peer.ID, ok bool) {
		acl.places = slices.DeleteFunc(acl.places, func(old occupant) bool {
			return old.id == id || !acl.holdsPlace(old.id) || acl.swarm.Connectedness(old.id) != network.Connected
		})
		acl.places, ousted, ok = place(acl.places, maxPlaces, o)
		circuits, openings := make(map[peer.ID][]occupant), make(map[peer.ID]*flow.FairBucket)
		for _, hidden := range acl.places {
			circuits[hidden.id] = acl.circuits[hidden.id]
			if openings[hidden.id] = acl.openings[hidden.id]; openings[hidden.id] == nil {
				openings[hidden.id] = flow.NewFairBucket(openingsPerSecond, openingsAtOnce)
			}
		}
		if acl.circuits, acl.openings = circuits, openings; ok {
			acl.note(id, placeKey, time.Now())
		}
		return ousted, ok
	})
}

func (acl *relayACL) AllowConnect(from peer.ID, addr ma.Multiaddr, to peer.ID) bool {
	o := acl.occupantOf(from, addr)
	return acl.admit(func() (ousted peer.ID, ok bool) {
		circuits, placed := acl.circuits[to]
		if !placed || !acl.openings[to].Take(o.since, flow.Account{ID: o.account, Known: o.known}) {
			return "", false
		}
		// Nobody tells us when a circuit ends, but each needs a stream, as does this request.
		claimed := map[peer.ID]int{from: 1}
		circuits = slices.DeleteFunc(circuits, func(old occupant) bool {
			claimed[old.id]++
			return claimed[old.id] > acl.hops(old.id)
		})
		if circuits, ousted, ok = place(circuits, maxCircuits, o); !ok {
			circuits, ousted, ok = acl.replaceIdle(circuits, o)
		}
		acl.circuits[to] = circuits
		return ousted, ok
	})
}

// admit runs decide under the lock, and hangs up on whoever must make way.
func (acl *relayACL) admit(decide func() (ousted peer.ID, ok bool)) bool {
	acl.mu.Lock()
	ousted, ok := decide()
	acl.mu.Unlock()
	if ousted != "" {
		acl.swarm.ClosePeer(ousted)
	}
	return ok
}

// hops counts the streams that a node has open to the relay.
func (acl *relayACL) hops(id peer.ID) (n int) {
	for _, c := range acl.swarm.ConnsToPeer(id) {
		for _, s := range c.GetStreams() {
			if s.Protocol() == proto.ProtoIDv2Hop {
				n++
			}
		}
	}
	return n
}

// place adds o to occupants if there is room, or in place of the oldest of the account that
// has most, if that would still have as many as o's. In a tie the known come first.
func place(occupants []occupant, room int, o occupant) (_ []occupant, ousted peer.ID, ok bool) {
	if len(occupants) < room {
		return append(occupants, o), "", true
	}
	held := map[proof.Key]int{o.account: 1}
	for _, old := range occupants {
		held[old.account]++
	}
	weight := func(o occupant) int {
		if o.known {
			return 2*held[o.account] - 1
		}
		return 2 * held[o.account]
	}
	heaviest := slices.MaxFunc(occupants, func(a, b occupant) int { return weight(a) - weight(b) })
	if weight(heaviest) <= weight(o) {
		return occupants, "", false
	}
	i := slices.Index(occupants, heaviest)
	return append(slices.Delete(occupants, i, i+1), o), heaviest.id, true
}
