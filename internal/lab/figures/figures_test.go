package figures

import (
	"path/filepath"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/lab/census"
	"lanternpost.org/lanternpost/internal/lab/history"
)

// reads returns a minute of reads that take a millisecond, but for those due in
// the given seconds, which began a second late.
func reads(slot time.Duration, from, to time.Duration) Calls {
	cs := Calls{Calm: 20 * time.Second, Slot: slot}
	for due := -time.Second; due < time.Minute; due += 10 * time.Millisecond {
		c := history.Call{Due: due, Start: due, Fresh: true}
		if from*time.Second <= due && due < to*time.Second {
			c.Start, c.Damaged, c.Fresh = due+time.Second, true, false
		}
		c.End = c.Start + time.Millisecond
		cs.Add(&c, false)
	}
	return cs
}

func TestSlowSpellShowsFromWhenItsReadsWereDue(t *testing.T) {
	cs, r := reads(time.Second, 35, 36), new(Result)
	r.setCalls(&cs)
	if r.Reads.Count != 6000 || r.CalmReads.P999 > 2 || r.DamagedReads.Count != 100 || r.DamagedReads.P50 < 1000 {
		t.Errorf("all %+v, calm %+v, damaged %+v", r.Reads, r.CalmReads, r.DamagedReads)
	}
	if w := r.WorstWindow; w.Count != 1000 || w.From != 26 || w.P99 < 1000 || r.Lateness.P99 < 1000 || r.Unconfirmed != 1.0/60 {
		t.Errorf("worst %+v, lateness %+v, unconfirmed %v", w, r.Lateness, r.Unconfirmed)
	}
}

func TestTheWorstWindowHasAThousandReads(t *testing.T) {
	cs := Calls{Slot: time.Second}
	for due := time.Duration(0); due < 100*time.Second; due += 40 * time.Millisecond {
		cs.Add(&history.Call{Due: due, End: due + due/100}, false)
	}
	if w := cs.worstWindow(); w.Count != 1000 || w.To-w.From != 40 || w.P99 < 990 {
		t.Errorf("worst %+v", w)
	}
}

func TestPartsAddUpThroughTheirFiles(t *testing.T) {
	whole, path := &Part{Calls: reads(Window, 0, 0)}, filepath.Join(t.TempDir(), "part")
	if err := (&Part{Machine: 1, Calls: reads(Window, 41, 42), Violations: 1}).Save(path); err != nil {
		t.Fatal(err)
	}
	other, err := LoadPart(path)
	if err != nil || whole.Merge(other) != nil {
		t.Fatal(err)
	}
	if w := whole.Calls.worstWindow(); w.From != 40 || w.Count != 2000 || whole.Violations != 1 {
		t.Errorf("worst %+v, %d violations", w, whole.Violations)
	}
	if other.Seed++; whole.Merge(other) == nil {
		t.Error("merged another run")
	}
}

func TestCohortsWithThreeDeadAreGivenApartAndStayInTheTotals(t *testing.T) {
	cs, r := reads(time.Second, 0, 0), new(Result)
	for range 100 {
		cs.Add(&history.Call{End: time.Second, Quorumless: true}, false)
		cs.Add(&history.Call{Op: history.Put, Quorumless: true}, true)
	}
	r.setCalls(&cs)
	if r.Reads.Count != 6100 || r.SmallReads.P99 < 1000 || r.Writes.Misses != 100 || r.Unconfirmed != 100.0/6100 {
		t.Errorf("the totals: %+v", r)
	}
	if dead, rest := r.ThreeDead, r.OtherCohorts; dead.Unconfirmed != 1 || dead.Writes.Misses != 100 || rest.Unconfirmed != 0 || rest.Reads.P999 > 2 {
		t.Errorf("with three dead %+v, and the others %+v", dead, rest)
	}
}

func TestAPeerHasRefilledWhenEveryMachineHasSeenItsCopies(t *testing.T) {
	refill := func(whole time.Duration, bytes uint64) Refill {
		return Refill{census.Refill{Seated: 41 * time.Second, Opened: 42 * time.Second, Whole: whole * time.Second, Bytes: bytes}, 8}
	}
	all := Refills{"a": refill(45, 1e6), "b": refill(46, 1e6), "c": refill(44, 10e6)}
	all.merge(Refills{"c": refill(70, 10e6)})
	got := all.time(40 * time.Second)
	if got.Whole != (Progress{46, 70, 70}) || got.Limit != (Progress{41, 60, 60}) || len(got.Last) != 1 ||
		got.Last[0].Peer != "c" || got.Last[0].Why != "its copies filled its line" {
		t.Errorf("%+v", got)
	}
}
