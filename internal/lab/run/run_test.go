package run

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/figures"
	"lanternpost.org/lanternpost/internal/lab/fleet"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/lab/liar"
	"lanternpost.org/lanternpost/internal/lab/load"
	"lanternpost.org/lanternpost/internal/lab/scenario"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func TestMain(m *testing.M) { labtest.Main(m) }

// play runs four peers through more settings, and the lines of a trace if there are any.
func play(t *testing.T, settings, calls string) *figures.Result {
	if testing.Short() {
		t.Skip("starts real processes")
	}
	t.Parallel()
	s, err := scenario.Parse([]byte(`
		duration = "2s"
		network.peers = 4
		network.stewards = 1
		network.cohort = 4
		network.threshold = 3
		network.liars = 0
		network.withholders = 0
		` + settings))
	if err != nil {
		t.Fatal(err)
	}
	var trace *load.Trace
	if calls != "" {
		if trace, err = load.ReadTrace(strings.NewReader("at_us,client,op,key,size\n" + calls)); err != nil {
			t.Fatal(err)
		}
	}
	o := Options{
		Scenario: s, Trace: trace, Cores: 2, Untimed: true, Fleet: fleet.Fleet{Share: fleet.Whole},
		Dir: t.TempDir(), Out: t.TempDir(), Log: slog.New(slog.DiscardHandler),
	}
	if err := Share(t.Context(), o); err != nil {
		t.Fatal(err)
	}
	r, err := Merge(o.Out, o.Out)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

const delay = `{ do = "delay", round_trip = "40ms", peers = "100%" },`

func TestTraceIsReplayed(t *testing.T) {
	slow.EvenIfShort(t)
	calls := "0,0,load,old,4096\n0,0,put,new,100\n1000000,1,get,never-written,0\n"
	for i := range 20 {
		calls += fmt.Sprintf("%d,%d,get,old,0\n", 1_000_000+10_000*i, i%3)
	}
	r := play(t, "fault = ["+delay+"]", calls)
	if !r.Passed() || r.FaultsFired != 1 || r.Reads.Count != 21 || r.Writes.Count != 1 || r.Reads.P50 < 40 {
		t.Errorf("%d violations, %d faults fired, failures %q, reads %+v, writes %+v", r.Violations, r.FaultsFired, r.Failures, r.Reads, r.Writes)
	}
}

func TestTheDoomedLoseTheCopiesThatTheyWereFilledWithWhileGatewaysRead(t *testing.T) {
	slow.Test(t)
	r := play(t, `load = { blocks = 1, reads = 20, writes = 0, fill_doomed = "1s", by_gateway = 1.0 }
		fault = [{ do = "wipe", peers = 1, filled = true, at = "1s" }]`, "")
	if !r.Passed() || r.Repair.Copies < 2 || r.Reads.Count == r.Reads.Misses {
		t.Errorf("%d violations, failures %q, repair %+v, reads %+v", r.Violations, r.Failures, r.Repair, r.Reads)
	}
}

// The liar has nothing to sign, since the one write is stored before the clock starts.
func TestAnIdleFaultFailsTheRun(t *testing.T) {
	slow.EvenIfShort(t)
	r := play(t, "fault = ["+delay+`{ do = "lie", lies = ["sign-everything"], peers = 1, at = "1500ms" }]`, "0,0,load,old,4096\n1000000,1,get,old,0\n")
	if r.Passed() || r.Violations != 0 || r.FaultsFired != 1 || len(r.Failures) != 1 || !strings.Contains(r.Failures[0], "lie at 1.5s did not fire") {
		t.Errorf("%d violations, %d faults fired; failures: %q", r.Violations, r.FaultsFired, r.Failures)
	}
}

// Both writers expect the revision that was stored before the clock started, so only one can win.
func TestATraceCanHoldConditionalWrites(t *testing.T) {
	slow.EvenIfShort(t)
	r := play(t, `fault = [{ do = "delay", round_trip = "400ms", peers = "100%" }]`,
		"0,0,load,old,4096\n1000000,0,put-if,old,100\n1000000,2,put-if,old,100\n")
	if !r.Passed() || r.Writes.Count != 2 || r.Conflicts+r.Writes.Misses == 0 {
		t.Errorf("%d violations, failures %q, writes %+v, %d conflicts", r.Violations, r.Failures, r.Writes, r.Conflicts)
	}
}

func TestAnEvictedLiarsCopiesHaveAsLongAsThoseOfTheLastFaultAndNoLonger(t *testing.T) {
	start, liar := time.Unix(1e9, 0), proof.Key{1}
	for _, c := range []struct {
		name                       string
		untilRepaired, awaitAudits bool
		evicted, now               time.Duration // in seconds; the duration is 72, and settle is 30
		want                       bool
	}{
		{"within the duration", true, false, 71, 102, false},
		{"while the load goes on", true, false, 91, 150, true},
		{"while the load goes on", true, false, 91, 151, false},
		{"after a load that ends on time", false, false, 100, 129, true},
		{"after a load that ends on time", false, false, 100, 130, false},
		{"as the scenario expects", false, true, 100, 102, false},
	} {
		s := &scenario.Scenario{Duration: 72 * time.Second, Settle: 30 * time.Second}
		s.Load.UntilRepaired, s.Network.AwaitAudits = c.untilRepaired, c.awaitAudits
		evictions := []record.Report{{Peer: liar, Time: proof.At(start.Add(c.evicted * time.Second))}, {Peer: proof.Key{2}, Time: proof.At(start)}}
		if got := latelyEvicted(s, start, start.Add(c.now*time.Second), evictions); got[liar] != c.want || got[proof.Key{2}] {
			t.Errorf("with an eviction %s, the seats of %v still have time after %d s", c.name, got, c.now)
		}
	}
}

// The members answer no reader, and have the revision all the same.
func TestARevisionThatIsNotReadBackIsLookedForOnTheDisks(t *testing.T) {
	slow.EvenIfShort(t)
	n := labtest.Start(t, localnet.DefaultPlan(7, 1))
	data := []byte(rand.Text())
	saved := n.Put("atlas", data)
	members := n.Members("atlas")
	for _, m := range members {
		n.Eventually("each member has it", func() bool { return n.Holds(m, "atlas", saved.Revision) })
	}
	driver := &load.Driver{
		Owner: n.Owner, Verifier: proof.NewVerifier(n.Genesis, 16), Timeout: 200 * time.Millisecond, Origin: time.Now(),
		Damaged: func(proof.BlockID) bool { return false }, Report: func(*load.Result) {},
	}
	revisions := maps.All(map[string]proof.Revision{"atlas": saved.Revision})
	for _, m := range members {
		n.Must(m.Lie(t.Context(), liar.Stall))
	}
	failed := driver.ReadBack(t.Context(), n.NewClient().Network(), 0, revisions, 1, time.Now())
	if len(failed) != 1 {
		t.Fatalf("%d reads failed", len(failed))
	}
	r := &runner{bed: n.Bed, driver: driver}
	if found := r.lookOnDisks(t.Context(), members, failed[0]); found.Copies != 7 || found.Revision != saved.Revision.String() {
		t.Errorf("with every disk whole: %+v", found)
	}
	n.Must(members[0].FlipBit(data))
	if found := r.lookOnDisks(t.Context(), members[:1], failed[0]); found.Copies != 0 {
		t.Errorf("on a disk that has rotted: %+v", found)
	}
}

func TestALeaveThatDoesNothingFailsTheRun(t *testing.T) {
	r := play(t, `fault = [{ do = "rotate", peers = 1, for = "1ns" }]`, "0,0,load,old,4096\n0,1,get,old,0\n")
	if !strings.Contains(strings.Join(r.Failures, "\n"), "had not moved its seats") {
		t.Errorf("the failures are %q", r.Failures)
	}
}

func TestSeatsAreFilledAsFarAsTheDiskAllows(t *testing.T) {
	s, err := scenario.Open("brief")
	if err != nil {
		t.Fatal(err)
	}
	if f, err := sizeFill(s, s.Scale(32), 200e9); err != nil || f != (fill{2, 2300e6, 1472 * time.Second}) {
		t.Errorf("with room: %+v, %v", f, err)
	}
	if f, err := sizeFill(s, s.Scale(32), 60e9); err != nil || f.seatBytes < 900e6 || f.seatBytes > 1100e6 {
		t.Errorf("with half of that: %+v, %v", f, err)
	}
	if f, err := sizeFill(s, s.Scale(32), 3e9); err == nil {
		t.Errorf("with no room even for the load: %+v", f)
	}
}
