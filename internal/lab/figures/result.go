package figures

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"lanternpost.org/lanternpost/internal/lab/census"
	"lanternpost.org/lanternpost/internal/lab/check"
	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/internal/lab/latency"
)

// A Result is what a run reports. Scripts rely on its JSON form, which docs/lab.md describes.
type Result struct {
	Setup
	Clients  int     `json:"clients"`
	Networks int     `json:"networks"`
	Seconds  float64 `json:"seconds"`

	// Void, if set, says why the figures are not to be given. See [Part.Untimed].
	Void        string   `json:"void,omitempty"`
	Violations  int      `json:"violations"`
	FaultsFired int      `json:"faults_fired"`
	Failures    []string `json:"failures"`

	Reads         latency.Summary  `json:"reads"`
	CalmReads     latency.Summary  `json:"calm_reads"`
	TroubledReads latency.Summary  `json:"troubled_reads"`
	DamagedReads  latency.Summary  `json:"damaged_reads"`
	SmallReads    latency.Summary  `json:"small_reads"`
	LargeReads    latency.Summary  `json:"large_reads"`
	CrowdReads    latency.Summary  `json:"crowd_reads,omitzero"`
	WorstWindow   Span             `json:"worst_window"`
	Windows       []Span           `json:"windows"`
	SampledReads  *latency.Summary `json:"sampled_reads,omitempty"`
	Writes        latency.Summary  `json:"writes"`
	Lateness      latency.Summary  `json:"lateness"`
	WANLateness   latency.Summary  `json:"wan_lateness,omitzero"`
	Unconfirmed   float64          `json:"unconfirmed_share"`
	Conflicts     uint64           `json:"conflicts"`
	Flooded       uint64           `json:"flooded"`
	RouteBytes    int64            `json:"route_bytes_max,omitempty"`
	Passless      uint64           `json:"readers_without_pass,omitempty"`

	// These two divide the calls above between them.
	ThreeDead    GroupSummary `json:"three_dead"`
	OtherCohorts GroupSummary `json:"other_cohorts"`

	Time          Time              `json:"time"`
	Repair        census.Repair     `json:"repair"`
	SettleSeconds float64           `json:"settle_seconds"`
	CPU           CPU               `json:"cpu"`
	CPUPerOp      float64           `json:"cpu_ms_per_op"`
	MedianPSS     float64           `json:"peer_pss_median_mib"`
	MaxPSS        float64           `json:"peer_pss_max_mib"`
	Gauges        map[string]Spread `json:"gauges"`

	Unread  []Unread          `json:"unread,omitempty"`
	Errors  map[string]uint64 `json:"errors,omitempty"`
	Check   *check.Result     `json:"check"`
	History string            `json:"history"`
	Report  string            `json:"report,omitempty"`
}

// NewResult joins the merged figures of a run with the checker's verdict on its history.
//
// A machine can tell that a read was stale only by its own writes. So where the
// history has every call, latencies are taken from that; where it has a sample,
// the sample's are given beside the machines' own.
func NewResult(p *Part, h *history.History, verdict *check.Result) *Result {
	recorded := Calls{Calm: p.Calls.Calm, Slot: time.Second}
	for i := range h.Calls {
		recorded.Add(&h.Calls[i], verdict.Missed[i])
	}
	r := &Result{
		Setup: p.Setup, Clients: p.Clients, Networks: p.Networks, Seconds: p.Seconds,
		Violations: verdict.Count() + p.Violations, FaultsFired: p.FaultsFired, Failures: append([]string{}, p.Failures...),
		Flooded: p.Flooded, Repair: p.Repair, SettleSeconds: p.SettleSeconds, CPU: p.CPU, Errors: p.Errors, Check: verdict,
		Gauges: p.Gauges.spreads(), RouteBytes: p.RouteBytes, Passless: p.Passless, Unread: p.Unread, Time: p.time(), WANLateness: p.WANLateness.Summary(),
	}
	if r.Void = voidBecause(r.WANLateness); r.Void != "" && !p.Untimed {
		r.Failures = append(r.Failures, "the run is void, since its delay line did not keep time")
	} else if r.Void = cmp.Or(r.Void, p.starved()); r.Void != "" && !p.Untimed {
		r.Failures = append(r.Failures, "the run is void, since its machines were starved")
	}
	if h.SampleOneIn > 1 {
		r.setCalls(&p.Calls)
		r.SampledReads = new(recorded.reads())
	} else {
		r.setCalls(&recorded)
	}
	if served := r.Reads.Count - r.Reads.Misses; float64(served) < r.ReadsServed*float64(r.Reads.Count) {
		r.Failures = append(r.Failures, fmt.Sprintf("only %d of %d reads were served, where the scenario expects %.0f%%", served, r.Reads.Count, 100*r.ReadsServed))
	}
	if pss := slices.Sorted(slices.Values(p.PSS)); len(pss) > 0 {
		r.MedianPSS, r.MaxPSS = float64(pss[len(pss)/2])/(1<<20), float64(pss[len(pss)-1])/(1<<20)
	}
	return r
}

func (cs *Calls) reads() latency.Summary {
	var all latency.Histogram
	all.Merge(cs.CalmReads)
	all.Merge(cs.TroubledReads)
	return all.Summary()
}

func (r *Result) setCalls(cs *Calls) {
	r.Reads, r.CalmReads, r.TroubledReads = cs.reads(), cs.CalmReads.Summary(), cs.TroubledReads.Summary()
	r.DamagedReads, r.WorstWindow, r.Windows = cs.DamagedReads.Summary(), cs.worstWindow(), cs.windows()
	all := summarise(&cs.Quorumless, &cs.Others)
	r.SmallReads, r.LargeReads, r.Writes, r.Unconfirmed = all.SmallReads, all.LargeReads, all.Writes, all.Unconfirmed
	r.ThreeDead, r.OtherCohorts = summarise(&cs.Quorumless), summarise(&cs.Others)
	if first := int((r.CrowdSettled + cs.Slot - 1) / cs.Slot); first > 0 {
		var settled latency.Histogram
		for _, slot := range cs.Slots[min(first, len(cs.Slots)):] {
			settled.Merge(slot)
		}
		r.CrowdReads = settled.Summary()
	}
	r.Lateness, r.Conflicts = cs.Lateness.Summary(), cs.Conflicts
	r.CPUPerOp = 1000 * r.CPU.Total() / float64(max(r.Reads.Count+r.Writes.Count, 1))
}

// Passed reports whether the run broke no promise and did all that it set out to.
func (r *Result) Passed() bool { return r.Violations == 0 && len(r.Failures) == 0 }

// Print writes r for people.
func (r *Result) Print(w io.Writer) {
	fmt.Fprintf(w, "%s, seed %d: %d peers on %d cores; %d clients sharing %d sets of connections and caches; %s readers; %.0f s of load\n",
		r.Scenario, r.Seed, r.Peers, r.Cores, r.Clients, r.Networks, r.Readers, r.Seconds)
	if r.Seats != "" {
		fmt.Fprintf(w, "the seats' hash is %s\n", r.Seats)
	}
	if r.CrowdRate > 0 {
		fmt.Fprintf(w, "the crowd made %.0f reads a second\n", r.CrowdRate)
	}
	if r.FilledSeats > 0 {
		fmt.Fprintf(w, "%d of one peer's seats had %.0f MB each\n", r.FilledSeats, float64(r.SeatBytes)/1e6)
	}
	if fmt.Fprintln(w); r.Void == "" {
		r.printFigures(w)
	} else {
		fmt.Fprintf(w, "VOID, so there are no figures: %s\n", r.Void)
	}
	commonest := slices.SortedFunc(maps.Keys(r.Errors), func(a, b string) int { return cmp.Compare(r.Errors[b], r.Errors[a]) })
	for _, message := range commonest[:min(len(commonest), 5)] {
		fmt.Fprintf(w, "error        %d × %s\n", r.Errors[message], message)
	}
	printUnread(w, r.Unread)
	fmt.Fprintln(w)
	r.Check.Print(w)
	fmt.Fprintf(w, "\nhistory: %s\n", r.History)
	if r.Report != "" {
		fmt.Fprintf(w, "report:  %s\n", r.Report)
	}
	for _, failure := range r.Failures {
		fmt.Fprintln(w, "FAILED:", failure)
	}
	fmt.Fprintf(w, "%d violations, %d faults fired\n", r.Violations, r.FaultsFired)
}

func (r *Result) printFigures(w io.Writer) {
	r.printLatencies(w)
	r.Time.print(w)
	fmt.Fprintf(w, "\nunconfirmed  %.1f%% of reads", 100*r.Unconfirmed)
	if r.ThreeDead.Reads.Count > 0 {
		fmt.Fprintf(w, ": %.1f%% in cohorts with three dead, and %.1f%% in the others", 100*r.ThreeDead.Unconfirmed, 100*r.OtherCohorts.Unconfirmed)
	}
	fmt.Fprintln(w)
	fmt.Fprintf(w, "repair       %d copies lost, %d left, %.1f s; every seat had shown every copy %.1f s after the faults\n",
		r.Repair.Copies, r.Repair.Left, r.Repair.Seconds, r.SettleSeconds)
	fmt.Fprintf(w, "cpu          %.2f ms an operation: clients %.0f s, peers %.0f s, stewards %.0f s\n",
		r.CPUPerOp, r.CPU.Clients, r.CPU.Peers, r.CPU.Stewards)
	fmt.Fprintf(w, "peer memory  median %.0f MiB PSS, most %.0f MiB\n", r.MedianPSS, r.MaxPSS)
	if r.Machines > 1 {
		for _, name := range slices.Sorted(maps.Keys(r.Gauges)) {
			fmt.Fprintf(w, "%-28s median %.2f, most %.2f\n", name, r.Gauges[name].Median, r.Gauges[name].Max)
		}
	}
	if r.RouteBytes > 0 {
		fmt.Fprintf(w, "routes       at most %d bytes for one reader\n", r.RouteBytes)
	}
	if r.Passless > 0 {
		fmt.Fprintf(w, "passes       %d readers had none, which cost each a round trip\n", r.Passless)
	}
	if r.Flooded > 0 {
		fmt.Fprintf(w, "flood        %d proofs delivered\n", r.Flooded)
	}
}

func (r *Result) printLatencies(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	defer table.Flush()
	ms := func(ms float64) string {
		if ms >= float64(latency.Miss.Milliseconds()) {
			return "miss"
		}
		return fmt.Sprintf("%.1f", ms)
	}
	row := func(name string, s *latency.Summary) {
		if s != nil && s.Count > 0 {
			fmt.Fprintf(table, "%-24s\t%d\t%d\t%s\t%s\t%s\t\n", name, s.Count, s.Misses, ms(s.P50), ms(s.P99), ms(s.P999))
		}
	}
	fmt.Fprintln(table, "\tcount\tmisses\tp50 ms\tp99 ms\tp99.9 ms\t")
	row("reads", &r.Reads)
	row("  calm", &r.CalmReads)
	row("  from the first fault", &r.TroubledReads)
	row("  from 2 s into the crowd", &r.CrowdReads)
	row("  of damaged blocks", &r.DamagedReads)
	row(fmt.Sprintf("  worst, %.0f to %.0f s", r.WorstWindow.From, r.WorstWindow.To), &r.WorstWindow.Summary)
	if r.SmallReads.Count > 0 && r.LargeReads.Count > 0 {
		row("  up to 64 KB", &r.SmallReads)
		row("  larger", &r.LargeReads)
	}
	row("  in the sample", r.SampledReads)
	apart := func(threeDead, others *latency.Summary) {
		if threeDead.Count > 0 {
			row("  with three dead", threeDead)
			row("  in other cohorts", others)
		}
	}
	apart(&r.ThreeDead.Reads, &r.OtherCohorts.Reads)
	row("writes", &r.Writes)
	apart(&r.ThreeDead.Writes, &r.OtherCohorts.Writes)
	row("the load's own lateness", &r.Lateness)
	row("the delay line's own", &r.WANLateness)
}
