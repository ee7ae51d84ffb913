package watch

import (
	"sort"

	"lanternpost.org/lanternpost/internal/lab/latency"
)

// Usage is what the machines of one role did in some stretch of time.
type Usage struct {
	Busiest float64            `json:"busiest"` // the highest share of its cores that one of them did not leave idle
	Mean    map[string]float64 `json:"mean"`    // of each counter's growth, for one machine and one second
}

// Calls sums up the calls of the load that ended in some stretch of time, to the nearest sample.
type Calls struct {
	Reads       latency.Summary `json:"reads"`
	Writes      latency.Summary `json:"writes"`
	Unconfirmed uint64          `json:"unconfirmed"`

	Apart map[string]*Calls `json:"apart,omitempty"` // some of them again, by kind
}

type machine struct {
	role    string
	samples []Record
}

// rates returns how fast each counter grew between two times, taking it to grow evenly between samples. It is nil if none covers them.
func (m *machine) rates(from, to Time) map[string]float64 {
	grown, covered := make(map[string]float64), 0.0
	first := sort.Search(len(m.samples), func(i int) bool { return m.samples[i].At > from })
	for i := max(first, 1); i < len(m.samples) && m.samples[i-1].At < to; i++ {
		before, after := &m.samples[i-1], &m.samples[i]
		overlap := min(after.At, to).since(max(before.At, from))
		if overlap <= 0 {
			continue
		}
		covered += overlap
		for name, value := range after.Counters {
			grown[name] += max(value-before.Counters[name], 0) * overlap / after.At.since(before.At)
		}
	}
	if covered == 0 {
		return nil
	}
	for name := range grown {
		grown[name] /= covered
	}
	return grown
}

// cores returns how many cores some rates account for.
func cores(rates map[string]float64) float64 {
	return max(rates["cpu/busy"]+rates["cpu/steal"]+rates["cpu/iowait"]+rates["cpu/idle"], 1e-9)
}

func busy(rates map[string]float64) float64 {
	return (rates["cpu/busy"] + rates["cpu/steal"]) / cores(rates)
}

func (r *run) usage(from, to Time) map[string]Usage {
	byRole := make(map[string][]map[string]float64)
	for _, m := range r.machines {
		if rates := m.rates(from, to); rates != nil {
			byRole[m.role] = append(byRole[m.role], rates)
		}
	}
	all := make(map[string]Usage)
	for role, machines := range byRole {
		u := Usage{Mean: make(map[string]float64)}
		for _, rates := range machines {
			u.Busiest = max(u.Busiest, rounded(busy(rates)))
			for name, rate := range rates {
				u.Mean[name] += rate / float64(len(machines))
			}
		}
		for name, rate := range u.Mean {
			if u.Mean[name] = rounded(rate); u.Mean[name] == 0 {
				delete(u.Mean, name)
			}
		}
		all[role] = u
	}
	return all
}

func (r *run) calls(from, to Time) *Calls {
	var sum Record
	for _, m := range r.machines {
		for i := 1; i < len(m.samples); i++ {
			if s, middle := &m.samples[i], (m.samples[i-1].At+m.samples[i].At)/2; from <= middle && middle < to {
				sum.Count(s.Tally)
				for kind, calls := range s.Apart {
					sum.countApart(kind, calls)
				}
			}
		}
	}
	if sum.Reads.Count()+sum.Writes.Count() == 0 {
		return nil
	}
	all := sum.summary()
	for kind, calls := range sum.Apart {
		all.Apart[kind] = calls.summary()
	}
	return all
}

func (t *Tally) summary() *Calls {
	return &Calls{t.Reads.Summary(), t.Writes.Summary(), t.Unconfirmed, make(map[string]*Calls)}
}
