package watch

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const origin Time = 1e12

func second(n int) Time { return origin + Time(1000*n) }

func phase(t *testing.T, records []Record, name string) Phase {
	t.Helper()
	s, err := Summarise(records)
	if err != nil {
		t.Fatal(err)
	}
	i := slices.IndexFunc(s.Phases, func(p Phase) bool { return p.Name == name })
	if i < 0 {
		t.Fatalf("no phase %q in %+v", name, s.Phases)
	}
	return s.Phases[i]
}

func times(f *Finishes) string {
	return fmt.Sprint(seconds(f.Half), " ", seconds(f.Ninety), " ", seconds(f.Last), " ", f.Unfinished)
}

func TestAPhaseCountsThoseWhoNeverFinishedAndItsUsageEndsAtNineTenths(t *testing.T) {
	cpu := func(at int, busy float64) Record {
		return Record{At: second(at), Event: Sampled, Counters: map[string]float64{"cpu/busy": busy, "cpu/idle": 2*float64(at) - busy}}
	}
	records := []Record{{At: origin, Event: Began, Role: "peers", Peers: 20}, cpu(0, 0), cpu(18, 9), cpu(30, 33)}
	for i := range 19 {
		records = append(records, Record{At: second(i + 1), Event: Enrolled})
	}
	p := phase(t, records, "enrolling")
	if got := times(p.Finishes); got != "10.0 18.0 never 1" {
		t.Errorf("half, nine tenths, last, unfinished: %s", got)
	}
	if got := p.Usage["peers"].Busiest; got != 0.25 {
		t.Errorf("the machine was %v busy, where it used half of one core of two", got)
	}
}

func TestRepairIsFollowedOnlyWhereTheDeadSat(t *testing.T) {
	took := func(at, heard int, cohort string, term uint64, left ...string) Record {
		return Record{At: second(at), Event: TookOver, Cohort: cohort, Term: term, Heard: second(heard), IDs: left}
	}
	records := []Record{
		{At: origin, Event: Began, Threshold: 2}, {At: second(10), Event: Died, IDs: []string{"dead"}},
		took(12, 11, "a", 5, "liar"), took(13, 11, "a", 5), {At: second(14), Event: Copied, Cohort: "a", Term: 5},
		took(21, 20, "b", 6, "leaver"), took(22, 20, "b", 6),
		took(52, 51, "a", 9, "dead"), took(53, 50, "a", 9, "dead"), took(55, 54, "a", 9), {At: second(58), Event: Copied, Cohort: "a", Term: 9},
	}
	for name, want := range map[string]string{"noticing": "40.0 40.0 40.0 0", "handovers": "3.0 3.0 3.0 0", "copying": "8.0 8.0 8.0 0"} {
		if f := phase(t, records, name).Finishes; f.Count != 1 || times(f) != want {
			t.Errorf("%s: %d cohorts at %s, want one at %s", name, f.Count, times(f), want)
		}
	}
}

func TestHandoversCountFromTheStandInsAndCopyingFromTheEndOfTheSilence(t *testing.T) {
	records := []Record{
		{At: origin, Event: Began, Threshold: 1}, {At: second(10), Event: Died, IDs: []string{"dead"}, Due: second(605)},
		{At: second(52), Event: TookOver, Cohort: "a", Term: 9, Heard: second(50), IDs: []string{"dead"}},
		{At: second(612), Event: Copied, Cohort: "a", Term: 9},
	}
	for name, want := range map[string]string{"handovers": "2.0 2.0 2.0 0", "copying": "7.0 7.0 7.0 0"} {
		if got := times(phase(t, records, name).Finishes); got != want {
			t.Errorf("%s: %s, want %s", name, got, want)
		}
	}
}

// leases answers each heartbeat with the next.
type leases chan *wire.Lease

func (l leases) Go(_ proof.Contact, _ wire.Message, _ time.Duration, done func(wire.Message, error)) {
	done(<-l, nil)
}

func TestAFollowerRecordsWhoLeftAndOpensOnlyWithEverySeat(t *testing.T) {
	dir := t.TempDir()
	log, err := Open(filepath.Join(dir, fmt.Sprintf(FileName, 3)))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	f, stewards := Follow(log, true, nil), make(leases, 1)
	hear := func(seats ...wire.SeatLease) {
		stewards <- &wire.Lease{Seats: seats}
		f.Wrap(stewards).Go(proof.Contact{}, new(wire.Heartbeat), 0, func(wire.Message, error) {})
	}
	told := func() (all []string) {
		records, _ := Load(dir)
		for _, r := range records {
			all = append(all, fmt.Sprint(r.Event, " ", r.IDs))
		}
		return all
	}
	low, high := proof.Prefix{}.Halves()
	stays, leaves := proof.Member{ID: proof.Key{1}}, proof.Member{ID: proof.Key{2}}

	hear(wire.SeatLease{Prefix: low, Term: 1}, wire.SeatLease{Prefix: high, Term: 1})
	f.TookOver(&proof.Charter{Prefix: low, Term: 1, Members: []proof.Member{stays, leaves}}, true)
	if got := told(); !slices.Equal(got, []string{"seated []"}) {
		t.Fatalf("with one seat of two: %q", got)
	}
	f.TookOver(&proof.Charter{Prefix: high, Term: 1, Members: []proof.Member{stays}}, true)
	hear(wire.SeatLease{Prefix: low, Term: 2})
	for range 2 { // as in an incomplete term
		f.TookOver(&proof.Charter{Prefix: low, Term: 2, Previous: proof.Hash{1}, Members: []proof.Member{stays}}, false)
	}
	if _, err := log.file.WriteString(`{"at":`); err != nil { // the run goes on
		t.Fatal(err)
	}
	if got := told(); !slices.Equal(got, []string{"seated []", "opened []", "took over [02000000]"}) {
		t.Fatalf("in the end: %q", got)
	}
}

func TestAMachineCountsThisProcessAsTheLab(t *testing.T) {
	if _, err := os.Stat("/proc/stat"); err != nil {
		t.Skip("needs Linux's counters")
	}
	var m Machine
	for range 10_000 { // sampling is itself work
		if counters, _ := m.Sample(nil); counters["user/lab"]+counters["system/lab"] > 0 && counters["cpu/busy"] > 0 {
			return
		}
	}
	t.Fatal("this process used no time")
}
