package rpc

import (
	"cmp"
	"time"
)

// FarTrip is the round trip from which the network, not the processor, sets the pace.
const FarTrip = 20 * time.Millisecond

// A Distance is the least that a node has taken to answer. Load makes some answers slow,
// but not all, so this tells a long path from a busy neighbour. The zero Distance is
// unknown, and neither near nor far.
type Distance struct{ Trip time.Duration }

// Note takes in how long one answer took.
func (d *Distance) Note(took time.Duration) {
	took = max(took, 1)
	d.Trip = min(cmp.Or(d.Trip, took), took)
}

func (d Distance) Far() bool  { return d.Trip >= FarTrip }
func (d Distance) Near() bool { return d.Trip > 0 && !d.Far() }
