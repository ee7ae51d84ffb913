package watch

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"lanternpost.org/lanternpost/internal/lab/latency"
)

// Print writes s for people.
func (s *Summary) Print(w io.Writer) {
	fmt.Fprintln(w, "machines:", s.Machines)
	s.table(w, "phase\tfrom s\tof\thalf\t90%\tlast\tunfinished\treads\tp50 ms\tp99\tmissed\tunconfirmed\twrites\tp50\tp99\tmissed", printTimes)
	s.table(w, "calls apart\tkind\treads\tp50 ms\tp99\tmissed\tunconfirmed\twrites\tp50\tp99\tmissed", printApart)
	s.table(w, "% of cores, up to 90%\tmachines of\tcomputing\tkernel\tothers\tdisk\tstolen\tidle\tbusiest\t% stalled: cpu\tio\tMbit/s out\tpackets/s\tMB/s written", printUsage)
	s.table(w, "why the last were last\twho\t% busy\t% on one machine\tsteps, s", printTail)
}

func (s *Summary) table(w io.Writer, head string, rows func(io.Writer, *Phase)) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintf(table, "\n%s\n", head)
	for i := range s.Phases {
		rows(table, &s.Phases[i])
	}
}

func printTimes(w io.Writer, p *Phase) {
	fmt.Fprintf(w, "%s\t%.1f", p.Name, p.From)
	if f := p.Finishes; f != nil {
		fmt.Fprintf(w, "\t%d %s\t%s\t%s\t%s\t%d", f.Count, f.Of, seconds(f.Half), seconds(f.Ninety), seconds(f.Last), f.Unfinished)
	} else {
		fmt.Fprintf(w, "\t\t\t\t%.1f\t", p.Seconds)
	}
	if c := p.Calls; c != nil {
		fmt.Fprintf(w, "\t%s\t%d\t%s\n", quantiles(c.Reads), c.Unconfirmed, quantiles(c.Writes))
	} else {
		fmt.Fprintln(w, strings.Repeat("\t", 9))
	}
}

func printApart(w io.Writer, p *Phase) {
	if p.Calls == nil || p.Finishes != nil {
		return
	}
	for _, kind := range slices.Sorted(maps.Keys(p.Calls.Apart)) {
		c := p.Calls.Apart[kind]
		fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%s\n", p.Name, kind, quantiles(c.Reads), c.Unconfirmed, quantiles(c.Writes))
	}
}

func seconds(s *float64) string {
	if s == nil {
		return "never"
	}
	return fmt.Sprintf("%.1f", *s)
}

func quantiles(s latency.Summary) string {
	ms := func(ms float64) string {
		if ms >= float64(latency.Miss.Milliseconds()) {
			return "miss"
		}
		return fmt.Sprintf("%.0f", ms)
	}
	return fmt.Sprintf("%d\t%s\t%s\t%d", s.Count, ms(s.P50), ms(s.P99), s.Misses)
}

func printUsage(w io.Writer, p *Phase) {
	for _, role := range slices.Sorted(maps.Keys(p.Usage)) {
		m := p.Usage[role].Mean
		ours := func(mode string) float64 { return m[mode+"/peers"] + m[mode+"/stewards"] + m[mode+"/lab"] }
		fmt.Fprintf(w, "%s\t%s", p.Name, role)
		for _, used := range []float64{ours("user"), ours("system"), max(m["cpu/busy"]-ours("user")-ours("system"), 0), m["cpu/iowait"], m["cpu/steal"], m["cpu/idle"]} {
			fmt.Fprintf(w, "\t%.1f", 100*used/cores(m))
		}
		fmt.Fprintf(w, "\t%.0f\t%.0f\t%.0f\t%.1f\t%.0f\t%.1f\n",
			100*p.Usage[role].Busiest, 100*m["stalled/cpu"], 100*m["stalled/io"], m["net/bytes_out"]*8/1e6, m["net/packets"], m["disk/bytes_written"]/1e6)
	}
}

func printTail(w io.Writer, p *Phase) {
	if p.Finishes == nil {
		return
	}
	for i, g := range []Group{p.Finishes.Most, p.Finishes.Tenth, p.Finishes.Hundredth} {
		var steps []string
		for _, name := range slices.Sorted(maps.Keys(g.Steps)) {
			steps = append(steps, fmt.Sprintf("%s %.2f", name, g.Steps[name]))
		}
		who := [...]string{"first 90%", "last 10%", "last 1%"}[i]
		fmt.Fprintf(w, "%s\t%s\t%.0f\t%.0f\t%s\n", p.Name, who, 100*g.Busy, 100*g.OnOneAtMost, strings.Join(steps, "; "))
	}
}
