package wire

import (
	"slices"
	"strings"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// The transport makes and opens these messages, so no handler sees one.

func init() {
	define[Forward](250, Read, small)
	define[Forwarded](251, Read, small)
	define[Sealed](252, Read, MaxSealedBytes+small)
}

// MaxSealedBytes is room for a head with its proof, or for a route.
const MaxSealedBytes = 16 * small

// IsHidden reports whether a peer announces that it must be reached through relays.
func IsHidden(peer proof.Contact) bool {
	return slices.ContainsFunc(peer.Addrs, func(addr string) bool { return strings.HasSuffix(addr, "/p2p-circuit") })
}

// Forward asks a relay to pass a sealed request to a peer that it relays for. The reply is Sealed.
type Forward struct {
	To      proof.Key
	Request []byte
}

func (m *Forward) Code(c *codec.Coder) {
	m.To.Code(c)
	c.Bytes(&m.Request, small/2)
}

// Forwarded is a Forward as the relay passes it on. The reply is Sealed.
type Forwarded struct {
	From    proof.Key
	Request []byte
}

func (m *Forwarded) Code(c *codec.Coder) {
	m.From.Code(c)
	c.Bytes(&m.Request, small/2)
}

// Sealed is a reply that only the sender of the request can open.
type Sealed struct{ Reply []byte }

func (m *Sealed) Code(c *codec.Coder) { c.Bytes(&m.Reply, MaxSealedBytes) }
