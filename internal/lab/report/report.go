// Package report draws a run as one HTML page that needs no other file and
// runs no script.
package report

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"maps"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/lab/check"
	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/lab/latency"
)

//go:embed report.html
var pageSource string

var pageTemplate = template.Must(template.New("report").Funcs(template.FuncMap{"ms": formatLatency}).Parse(pageSource))

type page struct {
	*history.History
	Verdict    *check.Result
	Failures   []string
	Void       string
	Calls      []*calls
	Plots      []plot
	FindingsOf map[history.FindingKind]uint64
	LiarsOf    map[string]int
}

// Write draws the run h, on which the checker's verdict was r. Failures
// are what else went wrong, such as a fault that never fired. If void gives a reason, the page has that in place of the figures.
func Write(w io.Writer, h *history.History, r *check.Result, failures []string, void string) error {
	axis := newTimeAxis(h)
	reads, damaged, writes := newCalls("reads", axis), newCalls("reads of damaged blocks", axis), newCalls("writes", axis)
	for i, c := range h.Calls {
		switch {
		case !c.Timed():
		case c.Op.IsWrite():
			writes.add(c, r.Missed[i])
		case c.Damaged:
			damaged.add(c, r.Missed[i])
			fallthrough
		default:
			reads.add(c, r.Missed[i])
		}
	}
	p := page{
		History: h, Verdict: r, Failures: failures, Calls: []*calls{reads, damaged, writes},
		Plots: []plot{
			latencyPlot("Read latency", axis,
				reads.quantile("p50", 0.5), reads.quantile("p99", 0.99), damaged.quantile("p99, damaged blocks", 0.99)),
			faultPlot(axis, h.Faults),
			countPlot("Repair backlog, in copies", axis, backlog(h.Backlog)),
			latencyPlot("Write latency", axis, writes.quantile("p50", 0.5), writes.quantile("p99", 0.99)),
			countPlot("Misses a second", axis, reads.misses(), writes.misses()),
		},
		FindingsOf: make(map[history.FindingKind]uint64),
		LiarsOf:    make(map[string]int),
	}
	if void != "" {
		p.Void, p.Calls, p.Plots = void, nil, []plot{faultPlot(axis, h.Faults)}
	}
	for _, f := range h.Findings {
		p.FindingsOf[f.Kind]++
	}
	for _, l := range h.Liars {
		p.LiarsOf[l.Script]++
	}
	if err := pageTemplate.Execute(w, p); err != nil {
		return fmt.Errorf("write report: %w", err)
	}
	return nil
}

// calls counts one kind of call, in all and for each step of the time axis.
type calls struct {
	Name string
	All  latency.Histogram

	axis  timeAxis
	steps map[time.Duration]*latency.Histogram // by the middle of the step
}

func newCalls(name string, axis timeAxis) *calls {
	return &calls{Name: name, axis: axis, steps: make(map[time.Duration]*latency.Histogram)}
}

func (c *calls) add(call history.Call, missed bool) {
	at := call.Due.Truncate(c.axis.step) + c.axis.step/2
	if c.steps[at] == nil {
		c.steps[at] = new(latency.Histogram)
	}
	c.steps[at].Add(call.End-call.Due, missed)
	c.All.Add(call.End-call.Due, missed)
}

func (c *calls) series(name string, value func(*latency.Histogram) float64) series {
	s := series{name: name, stepped: true}
	for _, at := range slices.Sorted(maps.Keys(c.steps)) {
		s.points = append(s.points, point{at, value(c.steps[at])})
	}
	return s
}

func (c *calls) quantile(name string, q float64) series {
	return c.series(name, func(h *latency.Histogram) float64 { return float64(h.Quantile(q)) })
}

func (c *calls) misses() series {
	return c.series(c.Name, func(h *latency.Histogram) float64 { return float64(h.Misses) / c.axis.step.Seconds() })
}

// backlog sums the latest sample of each machine, over time.
func backlog(samples []history.Backlog) series {
	samples = slices.Clone(samples)
	slices.SortStableFunc(samples, func(a, b history.Backlog) int { return cmp.Compare(a.At, b.At) })
	var s series
	var total uint64
	latest := make(map[uint16]uint64)
	for _, b := range samples {
		total += b.Copies - latest[b.Machine]
		latest[b.Machine] = b.Copies
		if b.At >= 0 {
			s.points = append(s.points, point{b.At, float64(total)})
		}
	}
	return s
}

func formatLatency(d time.Duration) string {
	if d >= latency.Miss {
		return "miss"
	}
	return fmt.Sprintf("%.1f ms", float64(d)/float64(time.Millisecond))
}
