package wire

import "lanternpost.org/lanternpost/internal/base/codec"

func init() {
	define[Bundle](28, Read, small)
	define[Bundled](29, Read, MaxBundle*9*small)
}

// MaxBundle is as many queries as fit in one packet.
const MaxBundle = 16

// A Bundle is queries for heads that travel together. The reply is a Bundled.
// The transport makes and opens bundles, so no handler sees one.
type Bundle struct{ Queries []Query }

func (m *Bundle) Code(c *codec.Coder) {
	codec.List(c, &m.Queries, MaxBundle)
	for i := range m.Queries {
		c.Require(!m.Queries[i].WithProof, "a bundled query asks for a proof")
	}
}

// Bundled is the encoded replies to the queries of a Bundle, in their order.
type Bundled struct{ Replies [][]byte }

func (m *Bundled) Code(c *codec.Coder) {
	codec.ListFunc(c, &m.Replies, MaxBundle, func(reply *[]byte) { c.Bytes(reply, 8*small) })
}
