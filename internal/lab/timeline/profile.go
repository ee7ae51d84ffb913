package timeline

import (
	"maps"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/lab/latency"
)

// A Profile adds up the accounts of calls of about equal latency, by the buckets of a [latency.Histogram].
// So it is small, and those of several machines add up exactly. The zero Profile is empty.
type Profile map[int]*sum

// missed is the bucket of the misses, which are slower than all others.
const missed = 1 << 20

type sum struct {
	Count  uint64
	Phases Phases
	Limit  time.Duration
	Causes [causes]uint64
}

func (s *sum) add(o *sum) {
	s.Count, s.Limit = s.Count+o.Count, s.Limit+o.Limit
	for p := range phases {
		s.Phases[p] += o.Phases[p]
	}
	for c := range causes {
		s.Causes[c] += o.Causes[c]
	}
}

func (p *Profile) bucket(i int) *sum {
	if *p == nil {
		*p = make(Profile)
	}
	if (*p)[i] == nil {
		(*p)[i] = new(sum)
	}
	return (*p)[i]
}

// Add counts a call.
func (p *Profile) Add(a *Account) {
	one, bucket := sum{Count: 1, Phases: a.Phases, Limit: a.Limit}, latency.Bucket(a.Phases.Total())
	if one.Causes[a.Cause] = 1; a.Missed {
		bucket = missed
	}
	p.bucket(bucket).add(&one)
}

// Merge adds the calls of o.
func (p *Profile) Merge(o Profile) {
	for i, s := range o {
		p.bucket(i).add(s)
	}
}

// A Band is the mean of the calls between two quantiles of latency. A miss counts for the time that it took to fail.
type Band struct {
	Count  uint64             `json:"count"`
	Mean   float64            `json:"mean_ms"`
	Limit  float64            `json:"limit_ms"`
	Phases map[string]float64 `json:"phases_ms"`
	Causes map[string]uint64  `json:"causes,omitempty"` // how many of the calls had each
}

// Bands are what is reported of a profile.
type Bands struct {
	Typical Band `json:"typical"` // from the 40th centile to the 60th
	Slowest Band `json:"slowest"` // the slowest 1%, or all the misses if there are more
}

// Bands sums up p.
func (p Profile) Bands() Bands {
	b := Bands{p.band(0.4, 0.6), p.band(0.99, 1)}
	b.Typical.Causes = nil
	return b
}

// band takes whole each bucket that reaches between the quantiles.
func (p Profile) band(from, to float64) Band {
	var all, in sum
	for _, s := range p {
		all.add(s)
	}
	below := uint64(0)
	for _, i := range slices.Sorted(maps.Keys(p)) {
		if float64(below) < to*float64(all.Count) && float64(below+p[i].Count) > from*float64(all.Count) {
			in.add(p[i])
		}
		below += p[i].Count
	}
	mean := func(total time.Duration) float64 {
		return float64((total / time.Duration(max(in.Count, 1))).Microseconds()) / 1000
	}
	b := Band{Count: in.Count, Mean: mean(in.Phases.Total()), Limit: mean(in.Limit), Phases: map[string]float64{}, Causes: map[string]uint64{}}
	for phase := range phases {
		b.Phases[phase.String()] = mean(in.Phases[phase])
	}
	for c := range causes {
		if in.Causes[c] > 0 {
			b.Causes[c.String()] = in.Causes[c]
		}
	}
	return b
}

// PhaseNames returns the keys of a band's phases, in order.
func PhaseNames() []string { return slices.Clone(phaseNames[:]) }
