// Package latency counts how long calls took, in histograms that are small
// enough to keep for every second of a run and that add up across machines.
package latency

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"
)

// Miss is the latency reported for a quantile that falls among the misses.
// They count as infinitely slow, and JSON has no infinity, so it is a number
// that fails every bound: 1e9 ms, or eleven days.
const Miss = 1e9 * time.Millisecond

// Each doubling of latency is cut into 2^precision buckets, so that a quantile
// is at most 1.6% too high, and never too low.
const precision = 6

// A Histogram counts calls. The zero value is empty.
type Histogram struct {
	Hits   map[int]uint64 `json:"hits,omitempty"` // by bucket
	Misses uint64         `json:"misses,omitempty"`
}

// Bucket returns the number of a latency's bucket. A longer one never has a lower number.
func Bucket(d time.Duration) int {
	micros := uint64(max(d, 0)+time.Microsecond-1) / uint64(time.Microsecond)
	shift := max(bits.Len64(micros)-precision-1, 0)
	return shift<<precision + int(micros>>shift)
}

// ceiling returns the longest latency in a bucket.
func ceiling(bucket int) time.Duration {
	shift := max(bucket>>precision-1, 0)
	return time.Duration((bucket-shift<<precision+1)<<shift-1) * time.Microsecond
}

// Add counts a call that took d, or a miss.
func (h *Histogram) Add(d time.Duration, missed bool) {
	if missed {
		h.Misses++
	} else {
		h.hit(Bucket(d), 1)
	}
}

func (h *Histogram) hit(bucket int, n uint64) {
	if h.Hits == nil {
		h.Hits = make(map[int]uint64)
	}
	h.Hits[bucket] += n
}

// Merge adds the calls of o.
func (h *Histogram) Merge(o Histogram) {
	h.Misses += o.Misses
	for bucket, n := range o.Hits {
		h.hit(bucket, n)
	}
}

// Count returns the number of calls, misses included.
func (h *Histogram) Count() uint64 {
	count := h.Misses
	for _, n := range h.Hits {
		count += n
	}
	return count
}

// Quantile returns the latency that the share q of all calls kept within.
// It is zero if there were none.
func (h *Histogram) Quantile(q float64) time.Duration {
	rank := uint64(math.Ceil(q * float64(h.Count())))
	if rank == 0 {
		return 0
	}
	var seen uint64
	for _, bucket := range slices.Sorted(maps.Keys(h.Hits)) {
		seen += h.Hits[bucket]
		if seen >= rank {
			return ceiling(bucket)
		}
	}
	return Miss
}

// A Summary is a histogram as it is reported.
type Summary struct {
	Count  uint64  `json:"count"`
	Misses uint64  `json:"misses"`
	P50    float64 `json:"p50_ms"`
	P99    float64 `json:"p99_ms"`
	P999   float64 `json:"p999_ms"`
}

// Summary summarises h.
func (h *Histogram) Summary() Summary {
	ms := func(q float64) float64 { return float64(h.Quantile(q)) / float64(time.Millisecond) }
	return Summary{h.Count(), h.Misses, ms(0.5), ms(0.99), ms(0.999)}
}
