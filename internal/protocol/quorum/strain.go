package quorum

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
)

// To refuse a call costs a member nearly as much as to answer it. So members that
// cannot keep up say how many calls to hold back, and those are never sent.

// heedFor is how long a cohort's word on its strain holds, unless it says something else.
const heedFor = time.Second

var errHeldBack = fmt.Errorf("%w: the cohort has asked for fewer calls", wire.ErrStrained)

type heededStrain struct {
	wire.Strain
	until time.Time
}

// strain returns what the cohort has lately asked for.
func (c *call) strain() wire.Strain {
	if s := c.route.strain.Load(); s != nil && c.link.Now().Before(s.until) {
		return s.Strain
	}
	return wire.Strain{}
}

// heed takes note of what the strained members of one round have said,
// as far as more of them say it than can be lying.
func (c *call) heed(said []wire.Strain) {
	f := c.genesis.Faults()
	if len(said) <= f {
		if c.route.strain.Load() != nil {
			c.route.strain.Store(nil)
		}
		return
	}
	var writes, reads []wire.Hold
	for _, s := range said {
		writes, reads = append(writes, s.Writes), append(reads, s.Reads)
	}
	c.route.strain.Store(&heededStrain{wire.Strain{Writes: agreed(writes, f), Reads: agreed(reads, f)}, c.link.Now().Add(heedFor)})
}

// agreed returns as much as over f of the holds ask for.
func agreed(holds []wire.Hold, f int) wire.Hold {
	slices.SortFunc(holds, func(a, b wire.Hold) int { return cmp.Compare(b.Share, a.Share) })
	share := holds[f].Share
	lasting := slices.DeleteFunc(holds, func(h wire.Hold) bool { return !h.Lasting })
	return wire.Hold{Share: share, Lasting: len(lasting) > f}
}

// awaitTurn keeps a read waiting for as long as it is held back, unless the strain is lasting.
func (r *read) awaitTurn() error {
	for n := 0; ; n++ {
		hold := r.strain().Reads
		if hold.Share == 0 || !hold.Picks(uint64(r.link.Now().UnixNano())) {
			return nil
		}
		if hold.Lasting || r.pause(n, minPatience, byte(scatter(r.link.Now()))) != nil {
			return fmt.Errorf("%w: %w", ErrRefused, errHeldBack)
		}
	}
}

// heedHeads is heed for a read.
func (r *read) heedHeads() {
	var said []wire.Strain
	for i := range r.sources {
		if h := r.sources[i].head; h != nil && h.Strain != (wire.Strain{}) {
			said = append(said, h.Strain)
		}
	}
	r.heed(said)
}

// heedRefusals is heed for a round of a write that the cohort has turned away.
func (w *write) heedRefusals(failures []error) {
	var said []wire.Strain
	for _, err := range failures {
		if f, ok := err.(*wire.Failure); ok && f.Reason == wire.ErrStrained {
			said = append(said, f.Strain)
		}
	}
	w.heed(said)
}
