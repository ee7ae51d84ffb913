package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[Errand](233, Repair, small)
	define[Testimony](234, Repair, small)
}

// Errand asks a peer to read a revision from one of the sender's neighbours, who does not know that peer's address.
// The reply is a Testimony. The sender repeats the request until that is done.
type Errand struct {
	Member proof.Key
	Ref    proof.Ref
	Size   uint32
}

func (m *Errand) Code(c *codec.Coder) {
	m.Member.Code(c)
	m.Ref.Code(c)
	codec.Uint(c, &m.Size)
	c.Require(m.Size <= proof.MaxBlockBytes, "no block is that large")
}

// A Testimony says whether an errand has been run, and if so whether the member served the revision.
type Testimony struct {
	Done, Served bool
}

func (m *Testimony) Code(c *codec.Coder) {
	c.Bool(&m.Done)
	c.Bool(&m.Served)
}
