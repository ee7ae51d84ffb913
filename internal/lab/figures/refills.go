package figures

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/lab/census"
)

// A Refill is one peer's part in the repair.
type Refill struct {
	census.Refill
	Mbit float64 // its downlink; zero if the lab does not know it
}

// Refills are by the names of the peers.
type Refills map[string]Refill

func (rs *Refills) merge(o Refills) {
	if *rs == nil {
		*rs = make(Refills)
	}
	for name, r := range o {
		r.Merge((*rs)[name].Refill)
		(*rs)[name] = r
	}
}

// Progress is the seconds after a loss at which half of the peers had got somewhere, 90% of them, and the last.
type Progress struct {
	Half   float64 `json:"half_s"`
	Ninety float64 `json:"p90_s"`
	Last   float64 `json:"last_s"`
}

// RepairTime says where the time of a repair went. Each peer that had copies to fetch counts once.
type RepairTime struct {
	Peers      int `json:"peers"`
	Unfinished int `json:"unfinished"` // these count with the time at which the lab stopped asking

	Seated Progress `json:"seated"`
	Opened Progress `json:"opened"`
	Whole  Progress `json:"whole"`
	// Limit is when they could have been whole: the time for which the ledger waits for a silent peer, and then their bytes at the speed of their lines.
	Limit Progress    `json:"limit"`
	Last  []Straggler `json:"last"` // the slowest tenth, or the slowest 16
}

// A Straggler is a peer that was among the last.
type Straggler struct {
	Peer    string  `json:"peer"`
	Why     string  `json:"why"`
	Seated  float64 `json:"seated_s"`
	Opened  float64 `json:"opened_s"`
	Whole   float64 `json:"whole_s"`
	MB      float64 `json:"mb"`
	Written float64 `json:"written_mb"`
	Mbit    float64 `json:"mbit,omitempty"`
}

// carrying returns how long the peer's line takes for so many bytes, or zero if that is not known.
func (r Refill) carrying(bytes uint64) time.Duration {
	if r.Mbit == 0 {
		return 0
	}
	return time.Duration(8 * float64(bytes) / r.Mbit * float64(time.Microsecond))
}

func quantile[T cmp.Ordered](rs Refills, q float64, of func(Refill) T) T {
	var all []T
	for _, r := range rs {
		all = append(all, of(r))
	}
	slices.Sort(all)
	return all[int(math.Ceil(q*float64(len(all))))-1]
}

func seconds(d time.Duration) float64 { return d.Round(100 * time.Millisecond).Seconds() }

// time sums up the refills of a network whose ledger waits so long for a silent peer. It is nil if there were none.
func (rs Refills) time(silence time.Duration) *RepairTime {
	if len(rs) == 0 {
		return nil
	}
	progress := func(of func(Refill) time.Duration) Progress {
		return Progress{seconds(quantile(rs, 0.5, of)), seconds(quantile(rs, 0.9, of)), seconds(quantile(rs, 1, of))}
	}
	t := &RepairTime{
		Peers:  len(rs),
		Seated: progress(func(r Refill) time.Duration { return r.Seated }),
		Opened: progress(func(r Refill) time.Duration { return r.Opened }),
		Whole:  progress(func(r Refill) time.Duration { return r.Whole }),
		// A seat is given sooner after a leave, or when its cohort cannot do without it.
		Limit: progress(func(r Refill) time.Duration { return min(silence, r.Seated) + r.carrying(r.Bytes) }),
	}
	names := slices.SortedFunc(maps.Keys(rs), func(a, b string) int { return cmp.Or(cmp.Compare(rs[b].Whole, rs[a].Whole), cmp.Compare(a, b)) })
	for i, name := range names {
		r := rs[name]
		if r.Unfinished {
			t.Unfinished++
		}
		if i < min((len(names)+9)/10, 16) {
			t.Last = append(t.Last, Straggler{
				name, rs.whyLate(r), seconds(r.Seated), seconds(r.Opened), seconds(r.Whole), float64(r.Bytes) / 1e6, float64(r.Written) / 1e6, r.Mbit,
			})
		}
	}
	return t
}

// whyLate names the step in which a peer lost the most time on the median peer.
func (rs Refills) whyLate(r Refill) string {
	behind := func(step func(Refill) time.Duration) time.Duration { return step(r) - quantile(rs, 0.5, step) }
	seating := behind(func(r Refill) time.Duration { return r.Seated })
	opening := behind(func(r Refill) time.Duration { return r.Opened - r.Seated })
	copying := behind(func(r Refill) time.Duration { return r.Whole - r.Opened })
	full := r.carrying(r.Bytes+r.Written) >= (r.Whole-r.Seated)*2/3
	switch {
	case seating > max(opening, copying):
		return "it was seated late"
	case opening > copying:
		return "its handover was slow"
	case full && r.Written > r.Bytes:
		return "writes filled its line"
	case full && r.Mbit < quantile(rs, 0.5, func(r Refill) float64 { return r.Mbit }):
		return "its line is slower"
	case full:
		return "its copies filled its line"
	case r.Bytes > 2*quantile(rs, 0.5, func(r Refill) uint64 { return r.Bytes }):
		return "it had more to copy"
	case r.Mbit > 0:
		return "it copied slowly, on a line with room"
	}
	return "it copied slowly"
}

func (t *RepairTime) print(w io.Writer) {
	fmt.Fprintf(w, "\nrepair by %d peers (%d unfinished), s after the loss   half    90%%   last\n", t.Peers, t.Unfinished)
	row := func(name string, p Progress) {
		fmt.Fprintf(w, "  %-48s %6.1f %6.1f %6.1f\n", name, p.Half, p.Ninety, p.Last)
	}
	row("seated", t.Seated)
	row("handed over", t.Opened)
	row("whole", t.Whole)
	row("whole, at the limit", t.Limit)
	for _, s := range t.Last[:min(len(t.Last), 5)] {
		fmt.Fprintf(w, "  %s: %s (seated %.1f, handed over %.1f, whole %.1f; %.1f MB, beside %.1f MB of writes)\n",
			s.Peer, s.Why, s.Seated, s.Opened, s.Whole, s.MB, s.Written)
	}
}
