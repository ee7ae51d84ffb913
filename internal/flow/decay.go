package flow

import (
	"math"
	"time"
)

// A DecayingSum is a sum that shrinks by a factor of e in each period of its memory.
// If the same amount is added each second, it settles at that amount times the memory.
type DecayingSum struct {
	sum float64
	at  time.Time
}

// Value returns the sum as it is now.
func (d DecayingSum) Value(now time.Time, memory time.Duration) float64 {
	if d.sum == 0 || !now.After(d.at) {
		return d.sum
	}
	return d.sum * math.Exp(-float64(now.Sub(d.at))/float64(memory))
}

// Plus returns the sum with amount added, but no more than most.
func (d DecayingSum) Plus(now time.Time, memory time.Duration, amount, most float64) DecayingSum {
	return DecayingSum{min(d.Value(now, memory)+amount, most), later(now, d.at)}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
