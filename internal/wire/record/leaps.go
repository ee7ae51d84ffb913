package record

import (
	"encoding/binary"
	"math"
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// A Leap is a step of the ledger's date, over time in which the ledger was not seen to run: the stewards were off or had no quorum,
// or their clocks were set ahead. Nobody could cancel an order in that time, so no wait counts it. See journal/leaps.md.
type Leap struct {
	Since    proof.Time // the dates from this one up to From may be early, by the length of the leap
	From, To proof.Time
}

func (l *Leap) Code(c *codec.Coder) {
	codec.Uint(c, &l.Since)
	codec.Uint(c, &l.From)
	codec.Uint(c, &l.To)
}

// Leaps are in the order of their dates, and do not overlap. The last may be yet to come, while the date is held back.
// A leap may stand for several, and a date within it then counts as its end.
type Leaps []Leap

// MaxLeaps bounds the leaps that are told apart. Every start of the stewards makes one.
const MaxLeaps = 256

func (ls *Leaps) Code(c *codec.Coder) { codec.List(c, (*[]Leap)(ls), MaxLeaps) }

// With returns the leaps with a later one added. To make room it joins the two that are closest, which can only lengthen a wait.
func (ls Leaps) With(next Leap) Leaps {
	all := append(slices.Clone(ls), next)
	if len(all) <= MaxLeaps {
		return all
	}
	closest := 1
	for i := 2; i < len(all); i++ {
		if all[i].From-all[i-1].To < all[closest].From-all[closest-1].To {
			closest = i
		}
	}
	all[closest-1].Since, all[closest-1].To = min(all[closest-1].Since, all[closest].Since), all[closest].To
	return slices.Delete(all, closest, closest+1)
}

// After returns the ledger's date when it has run for a period since a date.
func (ls Leaps) After(date proof.Time, period proof.Duration) proof.Time {
	end := date.Add(period)
	for _, l := range ls {
		if date < l.To && l.From < end {
			end += min(l.To-max(l.From, date), math.MaxInt64-end)
		}
	}
	return end
}

// Before returns the latest date since which the ledger has run for a period by a date.
func (ls Leaps) Before(date proof.Time, period proof.Duration) proof.Time {
	start := date.Add(-period)
	for _, l := range slices.Backward(ls) {
		if l.From < date && start < l.To {
			start -= min(l.To, date) - l.From
		}
	}
	return start
}

// Latest returns the latest that a true clock can have shown at a date of the ledger's.
// A date can be early by several leaps, as by a stall during a hold and by the hold itself.
func (ls Leaps) Latest(date proof.Time) proof.Time {
	latest := date
	for _, l := range ls {
		if l.Since <= date && date < l.To {
			latest = min(latest+l.To-l.From, l.To)
		}
	}
	return latest
}

// Edition changes with the leaps, and is zero if there are none.
func (ls Leaps) Edition() uint64 {
	if len(ls) == 0 {
		return 0
	}
	digest := proof.Digest("lanternpost/leaps", &ls)
	return binary.BigEndian.Uint64(digest[:])
}

// RecoveryDue returns the ledger's date from which an added recovery key will have waited for the retention.
func (cl *Collection) RecoveryDue(t *proof.Timing, leaps Leaps) proof.Time {
	period := cl.Retention.Under(t)
	return leaps.After(cl.RecoveryFrom.Add(-period), period)
}
