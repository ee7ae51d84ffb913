package figures

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"lanternpost.org/lanternpost/internal/lab/timeline"
)

// Profiles are the accounts of all the timed calls, by kind.
type Profiles struct{ SmallReads, LargeReads, SmallWrites, LargeWrites timeline.Profile }

// Add counts one call.
func (p *Profiles) Add(a *timeline.Account) {
	small, large := &p.SmallReads, &p.LargeReads
	if a.Write {
		small, large = &p.SmallWrites, &p.LargeWrites
	}
	if a.Size <= SmallBytes {
		small.Add(a)
	} else {
		large.Add(a)
	}
}

func (p *Profiles) merge(o *Profiles) {
	p.SmallReads.Merge(o.SmallReads)
	p.LargeReads.Merge(o.LargeReads)
	p.SmallWrites.Merge(o.SmallWrites)
	p.LargeWrites.Merge(o.LargeWrites)
}

// Time says where the time of a run went.
type Time struct {
	Reads       timeline.Bands `json:"reads"`
	SmallReads  timeline.Bands `json:"small_reads"`
	LargeReads  timeline.Bands `json:"large_reads"`
	Writes      timeline.Bands `json:"writes"`
	SmallWrites timeline.Bands `json:"small_writes"`
	LargeWrites timeline.Bands `json:"large_writes"`
	Repair      *RepairTime    `json:"repair,omitempty"`
}

func (p *Part) time() Time {
	both := func(small, large timeline.Profile) timeline.Bands {
		var all timeline.Profile
		all.Merge(small)
		all.Merge(large)
		return all.Bands()
	}
	c := &p.Profiles
	return Time{
		both(c.SmallReads, c.LargeReads), c.SmallReads.Bands(), c.LargeReads.Bands(),
		both(c.SmallWrites, c.LargeWrites), c.SmallWrites.Bands(), c.LargeWrites.Bands(), p.Refills.time(p.Silence),
	}
}

func (t *Time) print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "\n%-26s\tall\tlimit\t%s\t\n", "mean ms", strings.Join(timeline.PhaseNames(), "\t"))
	row := func(name string, b timeline.Band) {
		fmt.Fprintf(table, "%-26s\t%.1f\t%.1f\t", name, b.Mean, b.Limit)
		for _, phase := range timeline.PhaseNames() {
			fmt.Fprintf(table, "%.1f\t", b.Phases[phase])
		}
		for _, cause := range slices.SortedFunc(maps.Keys(b.Causes), func(x, y string) int {
			return cmp.Or(cmp.Compare(b.Causes[y], b.Causes[x]), cmp.Compare(x, y))
		}) {
			fmt.Fprintf(table, "  %d %s", b.Causes[cause], cause)
		}
		fmt.Fprintln(table)
	}
	rows := func(name string, b timeline.Bands) {
		if b.Typical.Count > 0 {
			row(name+", typical", b.Typical)
			row("  the slowest 1%", b.Slowest)
		}
	}
	rows("small reads", t.SmallReads)
	rows("large reads", t.LargeReads)
	rows("small writes", t.SmallWrites)
	rows("large writes", t.LargeWrites)
	table.Flush()
	if t.Repair != nil {
		t.Repair.print(w)
	}
}
