package record

import (
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// KindClock is the kind of a [Clock], which only stewards send.
const KindClock Kind = 26

// Clock says what the sending steward's wall clock shows.
type Clock struct {
	Offset Offset
}

func (*Clock) Kind() Kind            { return KindClock }
func (b *Clock) Code(c *codec.Coder) { b.Offset.Code(c) }

// An Offset is how many milliseconds a clock is ahead of the ledger's running time. It may be negative.
type Offset int64

// maxOffset is over a thousand years, and keeps every sum of times from overflowing.
const maxOffset = 1 << 45

func (o *Offset) Code(c *codec.Coder) {
	bits := uint64(*o)
	codec.Uint(c, &bits)
	if Offset(bits) != *o { // so that encoding writes nothing
		*o = Offset(bits)
	}
	c.Require(-maxOffset <= *o && *o <= maxOffset, "a clock is out by over a thousand years")
}

// From returns what the clock shows at a running time.
func (o Offset) From(running proof.Time) proof.Time { return max(running+proof.Time(o), 0) }

// Std converts o, saturating at about 292 years.
func (o Offset) Std() time.Duration { return time.UnixMilli(int64(o)).Sub(time.UnixMilli(0)) }
