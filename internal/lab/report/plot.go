package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/lab/latency"
)

// Sizes are in the units of the SVG; report.html puts margins around them.
const (
	plotWidth  = 820
	plotHeight = 180
	rowHeight  = 22

	maxSteps     = 240
	maxTimeTicks = 12
	readBound    = 200 * time.Millisecond
)

// A plot is a picture, laid out and ready for the template.
type plot struct {
	Title          string
	Height         float64
	XTicks, YTicks []tick
	Lines          []line
	Bars           []bar
}

func (plot) Width() float64 { return plotWidth }

// OuterHeight leaves room for the labels of the time axis.
func (p plot) OuterHeight() float64 { return p.Height + 32 }

type tick struct {
	At     float64
	Label  string
	Marked bool
}

type line struct{ Name, Path string }

type bar struct {
	X, Y, Width float64
	Tip         string
	Lasting     bool // the fault was never undone
}

// A series is the data behind a line.
type series struct {
	name    string
	points  []point
	stepped bool // it has a point for each step of the axis, or a gap
}

type point struct {
	at    time.Duration
	value float64
}

// A timeAxis is shared by all plots, so that causes line up with effects.
type timeAxis struct{ length, step time.Duration }

// newTimeAxis spans the load, the faults and the repair, but not the final reads.
func newTimeAxis(h *history.History) timeAxis {
	length := time.Second
	for _, c := range h.Calls {
		if c.Op != history.Final {
			length = max(length, c.Due)
		}
	}
	for _, f := range h.Faults {
		length = max(length, f.At, f.Until)
	}
	for _, b := range h.Backlog {
		length = max(length, b.At)
	}
	step := (length / maxSteps).Truncate(time.Second) + time.Second
	return timeAxis{length.Truncate(step) + step, step}
}

func (a timeAxis) x(t time.Duration) float64 {
	return round(plotWidth * float64(max(t, 0)) / float64(a.length))
}

func (a timeAxis) plot(title string, height float64) plot {
	p := plot{Title: title, Height: height}
	every := time.Duration(roundUp(a.length.Seconds()/maxTimeTicks)) * time.Second
	for t := time.Duration(0); t <= a.length; t += every {
		p.XTicks = append(p.XTicks, tick{At: a.x(t), Label: fmt.Sprintf("%.0f s", t.Seconds())})
	}
	return p
}

func (p *plot) draw(axis timeAxis, y func(float64) float64, all []series) {
	for _, s := range all {
		var path strings.Builder
		for i, pt := range s.points {
			format := "L%g,%g"
			if i == 0 || s.stepped && pt.at-s.points[i-1].at > axis.step {
				format = "M%g,%gh0" // a dot, if no line follows
			}
			fmt.Fprintf(&path, format, axis.x(pt.at), y(pt.value))
		}
		p.Lines = append(p.Lines, line{s.name, path.String()})
	}
}

// latencyPlot has a logarithmic scale, with a row above it for misses.
func latencyPlot(title string, axis timeAxis, all ...series) plot {
	const low, high, missRow = 100 * time.Microsecond, 10 * time.Second, 20
	y := func(d float64) float64 {
		if d >= float64(latency.Miss) {
			return 0
		}
		share := math.Log(d/float64(low)) / math.Log(float64(high/low))
		return round(plotHeight - (plotHeight-missRow)*min(max(share, 0), 1))
	}
	p := axis.plot(title, plotHeight)
	p.YTicks = []tick{{Label: "miss"}}
	for _, d := range []time.Duration{low, time.Millisecond, 10 * time.Millisecond, readBound, time.Second, high} {
		p.YTicks = append(p.YTicks, tick{y(float64(d)), d.String(), d == readBound})
	}
	p.draw(axis, y, all)
	return p
}

// countPlot has a linear scale from zero.
func countPlot(title string, axis timeAxis, all ...series) plot {
	const rows = 4
	var highest float64
	for _, s := range all {
		for _, pt := range s.points {
			highest = max(highest, pt.value)
		}
	}
	row := roundUp(highest / rows)
	y := func(v float64) float64 { return round(plotHeight * (1 - v/(rows*row))) }
	p := axis.plot(title, plotHeight)
	for i := range rows + 1 {
		v := float64(i) * row
		p.YTicks = append(p.YTicks, tick{At: y(v), Label: fmt.Sprintf("%.0f", v)})
	}
	p.draw(axis, y, all)
	return p
}

// faultPlot has a row for each kind of fault, and a bar for each fault.
func faultPlot(axis timeAxis, faults []history.Fault) plot {
	const thinnest = 3
	p := axis.plot("Faults (grey: never undone)", rowHeight)
	for _, f := range faults {
		row := slices.IndexFunc(p.YTicks, func(t tick) bool { return t.Label == string(f.Kind) })
		if row < 0 {
			row = len(p.YTicks)
			p.YTicks = append(p.YTicks, tick{At: float64(row)*rowHeight + rowHeight/2, Label: string(f.Kind)})
			p.Height = float64(row+1) * rowHeight
		}
		width := axis.x(cmp.Or(f.Until, axis.length)) - axis.x(f.At)
		p.Bars = append(p.Bars, bar{
			X: axis.x(f.At), Y: p.YTicks[row].At, Width: round(max(thinnest, width)), Lasting: f.Until == 0,
			Tip: fmt.Sprintf("%s at %v; nodes: %d. %s", f.Kind, f.At.Round(time.Millisecond), len(f.Nodes), f.Detail),
		})
	}
	return p
}

func round(x float64) float64 { return math.Round(x*10) / 10 }

// roundUp returns the first of 1, 2, 5, 10, 20, 50… that is at least x.
func roundUp(x float64) float64 {
	for scale := 1.0; ; scale *= 10 {
		for _, digit := range []float64{1, 2, 5} {
			if digit*scale >= x {
				return digit * scale
			}
		}
	}
}
