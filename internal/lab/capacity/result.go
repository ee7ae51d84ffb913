package capacity

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

// A Result is how a fleet was seated. Its shares are of all the disk that is offered. They go by the seats
// as they stand, and so leave out what is gained when full peers hand seats to those with room.
type Result struct {
	// UsableShare is in use when the first write is refused, because a cohort has too few members with room.
	UsableShare float64 `json:"usable_share"`
	// FirstFullShare is in use when the first disk is full.
	FirstFullShare float64 `json:"first_full_share"`
	// PossibleShare is the most that any seating could use, since no disk takes two copies of a block.
	PossibleShare float64 `json:"possible_share"`
	// DaysToSeat is from the founding until 95% of the peers had half of their share or more. It is nil if they never did.
	DaysToSeat *float64 `json:"days_to_seat"`

	// These are what seats that changed hands had to copy, as a multiple of all that is stored.
	CopiedToSeat float64  `json:"copied_to_seat"`
	CopiedAMonth *float64 `json:"copied_a_month,omitempty"`

	OfferedBytes float64 `json:"offered_bytes"`
	Cohorts      int     `json:"cohorts"`
	Classes      []Class `json:"offers"`
	// LargestPartners is how many others share a cohort with the peer that has most seats, and so would repair its loss.
	LargestPartners int `json:"largest_partners"`
}

// A Class is the volunteers with one size of disk.
type Class struct {
	Bytes     int64   `json:"bytes"`
	Peers     int     `json:"peers"`
	MeanSeats float64 `json:"mean_seats"`
	MinSeats  int     `json:"min_seats"`
	MaxSeats  int     `json:"max_seats"`
}

// mostStored returns the bytes of blocks that the disks could hold, with each block on as many disks as a cohort has seats.
// The ledger works that out too, and is not asked, since it is what is being judged.
func (f *fleet) mostStored() float64 {
	var disks []float64
	var rest float64
	for _, v := range f.present {
		disks, rest = append(disks, float64(v.disk)), rest+float64(v.disk)
	}
	slices.Sort(disks)
	most := math.Inf(1)
	for copies := cohortSize; copies > 0; copies-- { // that must be on the rest, however much the largest disks hold
		most = min(most, rest/float64(copies))
		rest, disks = rest-disks[len(disks)-1], disks[:len(disks)-1]
	}
	return most
}

func (f *fleet) held(v *volunteer) float64 { return f.Share(v.id).Held.Fraction() }

// seatedShare returns how many of the peers have at least half of their share.
func (f *fleet) seatedShare() float64 {
	seated, most := 0, f.mostStored()
	for _, v := range f.present {
		if 2*f.held(v) >= min(float64(v.disk)/most, 1) {
			seated++
		}
	}
	return float64(seated) / float64(len(f.present))
}

func (r *Result) measure(f *fleet) {
	firstFull, firstRefusal := math.Inf(1), math.Inf(1) // in bytes of blocks
	for _, charters := range f.NeededCharters() {
		var fullAt []float64
		for _, m := range charters[0].Members {
			fullAt = append(fullAt, float64(f.byID[m.ID].disk)/f.held(f.byID[m.ID]))
		}
		slices.Sort(fullAt)
		firstFull, firstRefusal = min(firstFull, fullAt[0]), min(firstRefusal, fullAt[cohortSize-threshold])
	}
	seats, largest := make(map[int64][]int), f.present[0]
	for _, v := range f.present {
		r.OfferedBytes += float64(v.disk)
		r.FirstFullShare += firstFull * f.held(v)
		r.UsableShare += min(firstRefusal*f.held(v), float64(v.disk))
		seats[v.disk] = append(seats[v.disk], f.Share(v.id).Seats)
		if f.held(v) > f.held(largest) {
			largest = v
		}
	}
	r.UsableShare, r.FirstFullShare, r.PossibleShare = r.UsableShare/r.OfferedBytes, r.FirstFullShare/r.OfferedBytes, f.mostStored()*cohortSize/r.OfferedBytes
	r.Cohorts, r.LargestPartners = f.Status().Cohorts, f.partners(largest)
	for _, disk := range slices.Sorted(maps.Keys(seats)) {
		class := Class{Bytes: disk, Peers: len(seats[disk]), MinSeats: slices.Min(seats[disk]), MaxSeats: slices.Max(seats[disk])}
		for _, n := range seats[disk] {
			class.MeanSeats += float64(n)
		}
		class.MeanSeats /= float64(class.Peers)
		r.Classes = append(r.Classes, class)
	}
}

func (f *fleet) partners(v *volunteer) int {
	met := make(map[*volunteer]bool)
	for _, ch := range f.Seats(v.id) {
		for _, m := range ch.Members {
			met[f.byID[m.ID]] = true
		}
	}
	return len(met) - 1
}

// Print writes the result for people.
func (r *Result) Print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "disk\tpeers\tseats: mean\tleast\tmost")
	for _, c := range r.Classes {
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%d\t%d\n", humanize.Bytes(uint64(c.Bytes)), c.Peers, c.MeanSeats, c.MinSeats, c.MaxSeats)
	}
	table.Flush()
	fmt.Fprintf(w, "\nOf the %s offered, %.1f%% is used when the first disk is full, and %.1f%% when the first write is refused.\n",
		humanize.SIWithDigits(r.OfferedBytes, 1, "B"), 100*r.FirstFullShare, 100*r.UsableShare)
	if r.PossibleShare < 0.999 {
		fmt.Fprintf(w, "No seating could keep %d copies in over %.1f%%, since too few of the disks are large.\n", cohortSize, 100*r.PossibleShare)
	}
	if r.DaysToSeat == nil {
		fmt.Fprintf(w, "After %d days, over 5%% of the peers still had under half of their share, in %d cohorts.\n", maxHours/24, r.Cohorts)
	} else {
		fmt.Fprintf(w, "After %.1f days, 95%% of the peers had half of their share or more. There are %d cohorts.\n", *r.DaysToSeat, r.Cohorts)
	}
	fmt.Fprintf(w, "The growth copied what the founders had stored %.1f times.\n", r.CopiedToSeat)
	if r.CopiedAMonth != nil {
		fmt.Fprintf(w, "Each month after it copied %.1f%% of what was stored.\n", 100**r.CopiedAMonth)
	}
}
