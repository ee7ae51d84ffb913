package figures

import "slices"

// MachineBusy is the gauge of the percentage of its cores that each machine did not leave idle during the load.
const MachineBusy = "machine_busy_percent"

// Gauges are samples, by name, of what each peer, steward or machine used.
type Gauges map[string][]float64

// Add adds samples.
func (g *Gauges) Add(name string, samples ...float64) {
	if *g == nil {
		*g = make(Gauges)
	}
	(*g)[name] = append((*g)[name], samples...)
}

// A Spread sums up the samples of one gauge.
type Spread struct {
	Median float64 `json:"median"`
	Max    float64 `json:"max"`
}

func (g Gauges) spreads() map[string]Spread {
	spreads := make(map[string]Spread)
	for name, samples := range g {
		if sorted := slices.Sorted(slices.Values(samples)); len(sorted) > 0 {
			spreads[name] = Spread{sorted[len(sorted)/2], sorted[len(sorted)-1]}
		}
	}
	return spreads
}
