package dashboard

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// The chart's size in its own units, as in the template's viewBox.
const chartWidth, chartHeight = 600, 150

// A chart is the backlog over time, as SVG paths.
type chart struct {
	Line, Area, Stuck string
	Top               float64 // copies at the upper edge
	From              time.Time
}

// plot leaves a gap wherever no survey was made for longer than pause.
func plot(history []point, pause time.Duration) (c chart) {
	end, most := history[len(history)-1].at, uint64(10)
	for _, p := range history {
		most = max(most, p.backlog)
	}
	span, step := max(end.Sub(history[0].at), time.Minute), math.Pow(10, math.Floor(math.Log10(float64(most))))
	c.From, c.Top = end.Add(-span), math.Ceil(float64(most)/step)*step
	x := func(p point) float64 { return chartWidth * p.at.Sub(c.From).Seconds() / span.Seconds() }
	trace := func(run []point, copies func(point) uint64) (line, area string) {
		var corners []string
		for _, p := range run {
			corners = append(corners, fmt.Sprintf("%.1f %.1f", x(p), chartHeight*(1-float64(copies(p))/c.Top)))
		}
		line = "M" + strings.Join(corners, "L") + "h0"
		return line, fmt.Sprintf("%sV%dH%.1fZ", line, chartHeight, x(run[0]))
	}
	for len(history) > 0 {
		n := 1
		for n < len(history) && history[n].at.Sub(history[n-1].at) <= pause {
			n++
		}
		line, area := trace(history[:n], func(p point) uint64 { return p.backlog })
		_, stuck := trace(history[:n], func(p point) uint64 { return p.stuck })
		c.Line, c.Area, c.Stuck, history = c.Line+line, c.Area+area, c.Stuck+stuck, history[n:]
	}
	return c
}
