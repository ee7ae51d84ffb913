package flow

import (
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
)

// An RTT estimates how long something takes, as TCP estimates a round trip (RFC 6298).
// The zero RTT has had no sample.
type RTT struct {
	Smoothed  time.Duration
	Variation time.Duration // the mean deviation from it
	Least     time.Duration // load slows some samples but not all, so this shows the path alone
}

func (r *RTT) Code(c *codec.Coder) {
	codec.Uint(c, &r.Smoothed)
	codec.Uint(c, &r.Variation)
	codec.Uint(c, &r.Least)
}

// Known reports whether there has been a sample.
func (r RTT) Known() bool { return r.Smoothed > 0 }

// Sample takes in one measurement.
func (r *RTT) Sample(took time.Duration) { r.sample(took, 8) }

// sample gives the measurement a weight of one in so many.
func (r *RTT) sample(took time.Duration, weight time.Duration) {
	took = max(took, 1)
	if !r.Known() || took < r.Least/2 { // then the samples so far were of a stall
		r.Smoothed, r.Least = took, took
		r.Variation = max(r.Variation, took/4)
		return
	}
	r.Variation += ((took - r.Smoothed).Abs() - r.Variation) * 2 / weight
	r.Smoothed += (took - r.Smoothed) / weight
	r.Least = min(r.Least, took)
}

// Timeout returns the time that few samples exceed, with at least margin to spare.
func (r RTT) Timeout(margin time.Duration) time.Duration {
	return r.Smoothed + max(4*r.Variation, margin)
}
