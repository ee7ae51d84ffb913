package p2p

import (
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/proto"
	ma "github.com/multiformats/go-multiaddr"

	"lanternpost.org/lanternpost/internal/transport/site"
	"lanternpost.org/lanternpost/proof"
)

// An usher shares out a relay's places, and the circuits to each. They go to whoever
// asks until none is left. Then those who have most make way for those who have few.
type usher struct {
	*Host
	mu       sync.Mutex
	places   []guest
	circuits map[peer.ID][]guest // by the hidden node, which has a place
}

// A guest holds one place or circuit.
type guest struct {
	id      peer.ID
	account proof.Key // a stranger's is that of its address
	known   bool
}

func (u *usher) greet(id peer.ID, addr ma.Multiaddr) guest {
	key := keyOfID(id)
	account := site.AccountOf(key, u.config.Knows != nil && u.config.Knows(key), IP(addr))
	return guest{id, account.ID, account.Known}
}

// AllowReserve and AllowConnect are how the relay asks for a place, and for a circuit.
func (u *usher) AllowReserve(id peer.ID, addr ma.Multiaddr) bool {
	g := u.greet(id, addr)
	return u.admit(func() (ousted peer.ID, ok bool) {
		u.places = slices.DeleteFunc(u.places, func(old guest) bool {
			return old.id == id || !u.holdsPlace(old.id) || u.swarm.Connectedness(old.id) != network.Connected
		})
		u.places, ousted, ok = seat(u.places, maxPlaces, g)
		circuits := make(map[peer.ID][]guest)
		for _, hidden := range u.places {
			circuits[hidden.id] = u.circuits[hidden.id]
		}
		if u.circuits = circuits; ok {
			u.note(id, placeKey, time.Now())
		}
		return ousted, ok
	})
}

func (u *usher) AllowConnect(from peer.ID, addr ma.Multiaddr, to peer.ID) bool {
	g := u.greet(from, addr)
	return u.admit(func() (ousted peer.ID, ok bool) {
		circuits, placed := u.circuits[to]
		if !placed {
			return "", false
		}
		// Nobody tells us when a circuit ends, but each needs a stream, as does this request.
		claimed := map[peer.ID]int{from: 1}
		circuits = slices.DeleteFunc(circuits, func(old guest) bool {
			claimed[old.id]++
			return claimed[old.id] > u.hops(old.id)
		})
		u.circuits[to], ousted, ok = seat(circuits, maxCircuits, g)
		return ousted, ok
	})
}

// admit runs decide under the lock, and hangs up on whoever must make way.
func (u *usher) admit(decide func() (ousted peer.ID, ok bool)) bool {
	u.mu.Lock()
	ousted, ok := decide()
	u.mu.Unlock()
	if ousted != "" {
		u.swarm.ClosePeer(ousted)
	}
	return ok
}

// hops counts the streams that a node has open to the relay.
func (u *usher) hops(id peer.ID) (n int) {
	for _, c := range u.swarm.ConnsToPeer(id) {
		for _, s := range c.GetStreams() {
			if s.Protocol() == proto.ProtoIDv2Hop {
				n++
			}
		}
	}
	return n
}

// seat adds g to guests if there is room, or in place of the oldest of the account that
// has most, if that would still have as many as g's. In a tie the known come first.
func seat(guests []guest, room int, g guest) (_ []guest, ousted peer.ID, ok bool) {
	if len(guests) < room {
		return append(guests, g), "", true
	}
	held := map[proof.Key]int{g.account: 1}
	for _, old := range guests {
		held[old.account]++
	}
	weight := func(g guest) int {
		if g.known {
			return 2*held[g.account] - 1
		}
		return 2 * held[g.account]
	}
	heaviest := slices.MaxFunc(guests, func(a, b guest) int { return weight(a) - weight(b) })
	if weight(heaviest) <= weight(g) {
		return guests, "", false
	}
	i := slices.Index(guests, heaviest)
	return append(slices.Delete(guests, i, i+1), g), heaviest.id, true
}
