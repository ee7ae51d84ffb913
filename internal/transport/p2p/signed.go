package p2p

import (
	ma "github.com/multiformats/go-multiaddr"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// Nothing tells a slow dial from a mute one before it ends, and a lying guide can name any number of mute addresses.
// So dials to addresses that their own peers have signed have room apart.

// maxSigned is the addresses of a large network's peers, twice over.
const maxSigned = 1 << 17

// A signedAddr is one address of one node.
type signedAddr struct {
	id   proof.Key
	addr string
}

// NoteSigned says that a peer has signed these addresses.
func (h *Host) NoteSigned(peer proof.Contact) {
	for _, addr := range peer.Addrs {
		h.signed.Put(signedAddr{peer.ID, addr}, struct{}{})
	}
	if wire.IsHidden(peer) {
		for _, relay := range RelaysOf(peer) {
			h.NoteSigned(relay)
		}
	}
}

func (h *Host) isSigned(id proof.Key, addr ma.Multiaddr) bool {
	_, ok := h.signed.Get(signedAddr{id, addr.String()})
	return ok
}

// roomFor returns the limiter in which a dial must find a place.
func (h *Host) roomFor(id proof.Key, addr ma.Multiaddr) dialLimiter {
	if h.isSigned(id, addr) {
		return h.signedDials
	}
	return h.dials
}
