package wire

import "lanternpost.org/lanternpost/internal/base/codec"

// A Strain is what a member that cannot keep up asks of its callers. The zero Strain asks for nothing.
type Strain struct{ Writes, Reads Hold }

func (s *Strain) Code(c *codec.Coder) {
	s.Writes.Code(c)
	s.Reads.Code(c)
}

// A Hold asks that some calls to a member's cohorts be held back.
type Hold struct {
	Share   uint8 // in 256ths
	Lasting bool  // it is no passing backlog, so they should be refused rather than wait
}

func (h *Hold) Code(c *codec.Coder) {
	codec.Uint(c, &h.Share)
	c.Bool(&h.Lasting)
}

// Picks reports whether to hold back the call that draws a lot. A write's lot is the seq
// that it bids, so that callers and members pick the same ones.
func (h Hold) Picks(lot uint64) bool {
	const scatter = 0x9e3779b97f4a7c15
	return uint8(lot*scatter>>56) < h.Share
}
