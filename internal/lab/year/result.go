package year

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

// A Range is where a figure lies: two standard errors each way, and a bound on the states that the run never saw.
// It allows for chance, and not for what the model leaves out.
type Range [2]float64

// A Figure is an estimate with its range.
type Figure struct {
	Value float64 `json:"value"`
	Range Range   `json:"range"`
}

func (a estimate) figure() Figure { return Figure{a.value(), a.bounds()} }

// A Result is a year of the whole network. Scripts rely on its JSON form, which docs/lab.md describes.
type Result struct {
	// The first two include the outage, if there is one.
	BlocksLost    float64 `json:"blocks_lost_per_year"`
	Gaps          float64 `json:"gaps_per_year"`
	WholeInAnHour float64 `json:"seats_whole_in_an_hour"`
	RepairMbit    float64 `json:"repair_mbit_per_peer"`
	DarkBlocks    float64 `json:"blocks_unreadable_in_the_dark"`
	Copies        int     `json:"copies"`

	Ranges struct {
		BlocksLost    Range `json:"blocks_lost_per_year"`
		Gaps          Range `json:"gaps_per_year"`
		WholeInAnHour Range `json:"seats_whole_in_an_hour"`
		RepairMbit    Range `json:"repair_mbit_per_peer"`
		DarkBlocks    Range `json:"blocks_unreadable_in_the_dark"`
	} `json:"ranges"`

	Steady Harm  `json:"with_stewards"`
	Outage *Harm `json:"in_the_outage,omitempty"`

	Minutes struct {
		P50 float64 `json:"p50"`
		P90 float64 `json:"p90"`
		P99 float64 `json:"p99"`
	} `json:"minutes_until_whole"`
	MovesPerDeparture float64 `json:"moves_per_departure"`
	// Expected is the blocks lost a year that the command status would give, from what the ledger has measured.
	Expected float64 `json:"ledger_expects_lost"`

	Model Model `json:"model"`
	plan  *Plan
}

// Harm is what a year with stewards does, or one outage.
type Harm struct {
	BlocksLost Figure `json:"blocks_lost"`
	Gaps       Figure `json:"gaps"`

	// The same run gives these, since the chances of liars and of peers that ignore handovers are calculated.
	LostByLiars         []LiarsRow `json:"blocks_lost_by_liars"`
	GapsWithoutIgnorers Figure     `json:"gaps_without_ignorers"`

	// The plain run also has real liars and ignorers. What they were seen to cause is scaled up here, as a check where it is common.
	CountedLost float64 `json:"counted_blocks_lost"`
	CountedGaps float64 `json:"counted_gaps"`

	Holders []float64 `json:"blocks_by_holders"` // the share that have none, one and so on, counting liars
	Trials  int       `json:"trials"`
}

// A LiarsRow is the blocks lost with one share of liars.
type LiarsRow struct {
	Liars float64 `json:"liars"`
	Figure
}

// A Model is what was simulated.
type Model struct {
	Peers      int     `json:"peers"`
	Cohorts    int     `json:"cohorts"`
	CohortSize int     `json:"cohort_size"`
	Threshold  int     `json:"threshold"`
	SeatBytes  float64 `json:"seat_bytes"`
	Hours      float64 `json:"hours"`
	Departures int     `json:"departures"` // in the plain run
	Seed       uint64  `json:"seed"`
}

func (o *observations) result() *Result {
	r := &Result{Copies: o.copies, Expected: o.Blocks * o.churn.LossAYear(o.CohortSize), plan: o.Plan, Model: Model{
		Peers: o.modelPeers(), Cohorts: o.cohorts, CohortSize: o.CohortSize, Threshold: o.Threshold,
		SeatBytes: o.Bytes / o.allCohorts(), Hours: o.length().Hours(), Seed: o.Seed,
	}}
	lost, gaps := o.harm(&r.Steady, &o.steady, o.batches, year)
	if o.Outage > 0 {
		r.Outage = new(Harm)
		moreLost, moreGaps := o.harm(r.Outage, &o.outage, o.passes, o.Outage)
		lost, gaps = lost.plus(moreLost), gaps.plus(moreGaps)
	}
	mbit := meanOf(o.batches, func(c *counts) float64 { return 8 * c.fetched / 1e6 / c.length.Seconds() / float64(o.modelPeers()) })
	dark, whole := o.steady.unreadable(o.Liars, o.Dark, o.DarkNamed).times(o.Blocks), o.refills(r)
	r.BlocksLost, r.Ranges.BlocksLost = lost.value(), lost.bounds()
	r.Gaps, r.Ranges.Gaps = gaps.value(), gaps.bounds()
	r.RepairMbit, r.Ranges.RepairMbit = mbit.mean, mbit.bounds()
	r.DarkBlocks, r.Ranges.DarkBlocks = dark.value(), dark.bounds()
	r.WholeInAnHour, r.Ranges.WholeInAnHour = max(1-whole.mean, 0), Range{max(1-whole.bounds()[1], 0), 1 - whole.bounds()[0]}
	return r
}

func (o *observations) allCohorts() float64 { return float64(o.cohorts) * o.scale() }

// counted returns how often something was seen, for a cohort and an hour.
func (o *observations) counted(stretches []*counts, n func(*counts) float64) estimate {
	return meanOf(stretches, func(c *counts) float64 { return n(c) / c.length.Hours() / float64(o.cohorts) })
}

// harm scales what some stretches of a run have shown to the whole network and a time.
func (o *observations) harm(h *Harm, e *evidence, stretches []*counts, d time.Duration) (lost, gaps estimate) {
	blockHours, cohortHours := o.Blocks*d.Hours(), o.allCohorts()*d.Hours()
	needless := o.counted(stretches, func(c *counts) float64 { return float64(c.needlessGaps) })
	lost, gaps = e.losses(o.Liars).times(blockHours), e.gaps(o.Threshold, o.Ignorers).plus(needless).times(cohortHours)
	*h = Harm{
		BlocksLost: lost.figure(), Gaps: gaps.figure(), Trials: len(e.trials),
		GapsWithoutIgnorers: e.gaps(o.Threshold, 0).plus(needless).times(cohortHours).figure(),
		CountedLost:         o.counted(stretches, func(c *counts) float64 { return c.lost }).mean * blockHours,
		CountedGaps:         o.counted(stretches, func(c *counts) float64 { return float64(c.gaps) }).mean * cohortHours,
	}
	for _, liars := range []float64{0, 0.01, 0.02, 0.05, 0.1} {
		h.LostByLiars = append(h.LostByLiars, LiarsRow{liars, e.losses(liars).times(blockHours).figure()})
	}
	for level := range levels {
		h.Holders = append(h.Holders, e.sum(held, func(l int) float64 { return only(level)[l] }).mean)
	}
	for len(h.Holders) > 0 && h.Holders[len(h.Holders)-1] == 0 {
		h.Holders = h.Holders[:len(h.Holders)-1]
	}
	return lost, gaps
}

// refills fills in what became of vacancies, and returns the share of them that took over an hour.
func (o *observations) refills(r *Result) estimate {
	var all []*vacancy
	moves := 0
	for _, c := range o.batches {
		all, moves, r.Model.Departures = append(all, c.vacancies...), moves+c.moves, r.Model.Departures+c.departures
	}
	r.MovesPerDeparture = float64(moves) / float64(max(r.Model.Departures, 1))
	r.Minutes.P50, r.Minutes.P90, r.Minutes.P99 = quantile(all, 0, 0.5).Minutes(), quantile(all, 0, 0.9).Minutes(), quantile(all, 0, 0.99).Minutes()
	usual := float64(max(len(all), 1)) / float64(len(o.batches))
	late := meanOf(o.batches, func(c *counts) float64 {
		return float64(countIf(c.vacancies, func(v *vacancy) bool { return v.took > time.Hour })) / usual
	})
	if late.mean == 0 { // the rule of three; the seats of one departure are not independent
		late.unseen = 3 / float64(max(r.Model.Departures, 3))
	}
	return late
}

// Print writes the result for people.
func (r *Result) Print(w io.Writer) {
	p, m := r.plan, &r.Model
	fmt.Fprintf(w, "A year of %s peers, with %g%% rotation an hour, %g%% of it abrupt, lines of %g Mbit/s, %g%% liars and %g%% who ignore handovers.\n",
		humanize.Comma(int64(p.Peers)), percent(p.Rotation), percent(p.Abrupt), 8*p.Line/1e6, percent(p.Liars), percent(p.Ignorers))
	fmt.Fprintf(w, "Simulated with %s peers in %s cohorts of %d, threshold %d, and seats of %.1f GB: %.0f hours, and %s trials.\n\n",
		humanize.Comma(int64(m.Peers)), humanize.Comma(int64(m.Cohorts)), m.CohortSize, m.Threshold, m.SeatBytes/1e9, m.Hours, humanize.Comma(int64(r.Steady.Trials)))
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	row := func(name string, f Figure) {
		fmt.Fprintf(table, "%s\t%s\t%s to %s\n", name, rounded(f.Value), rounded(f.Range[0]), rounded(f.Range[1]))
	}
	harm := func(when string, h *Harm) {
		row("blocks lost "+when, h.BlocksLost)
		for _, other := range slices.DeleteFunc(slices.Clone(h.LostByLiars), func(l LiarsRow) bool { return l.Liars == p.Liars }) {
			row(fmt.Sprintf("  with %g%% liars", percent(other.Liars)), other.Figure)
		}
		if row("gaps opened "+when, h.Gaps); p.Ignorers > 0 {
			row("  if nobody ignored handovers", h.GapsWithoutIgnorers)
		}
	}
	fmt.Fprintln(table, "\testimate\trange")
	if harm("in a year with stewards", &r.Steady); r.Outage != nil {
		harm(fmt.Sprintf("in %g hours without", p.Outage.Hours()), r.Outage)
	}
	row(fmt.Sprintf("blocks unreadable if %g%% go dark", percent(p.Dark)), Figure{r.DarkBlocks, r.Ranges.DarkBlocks})
	row("% of seats whole in an hour", Figure{100 * r.WholeInAnHour, Range{100 * r.Ranges.WholeInAnHour[0], 100 * r.Ranges.WholeInAnHour[1]}})
	row("Mbit/s of repair, for each peer", Figure{r.RepairMbit, r.Ranges.RepairMbit})
	table.Flush()
	fmt.Fprintf(w, "\nHalf of the seats were whole again after %.0f minutes, 90%% after %.0f and 99%% after %.0f. A departure moved %.1f seats.\n",
		r.Minutes.P50, r.Minutes.P90, r.Minutes.P99, r.MovesPerDeparture)
}

func percent(share float64) float64 { return significant(100*share, 6) }

func significant(x float64, digits int) float64 {
	x, _ = strconv.ParseFloat(strconv.FormatFloat(x, 'g', digits, 64), 64)
	return x
}

// rounded gives three significant digits.
func rounded(x float64) string {
	if x >= 1000 {
		return humanize.Commaf(significant(x, 3))
	}
	return strconv.FormatFloat(x, 'g', 3, 64)
}
