package run

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/figures"
	"lanternpost.org/lanternpost/internal/lab/fleet"
	"lanternpost.org/lanternpost/internal/lab/scenario"
)

// inNamespace reports whether the test has a network namespace to itself.
// If it has not, the test has been run again in one, or skipped for want of the right to make one.
func inNamespace(t *testing.T) bool {
	const marker = "LANTERNLAB_TEST_NAMESPACE"
	if os.Getenv(marker) != "" {
		return true
	}
	if _, err := exec.LookPath("ip"); err != nil || testing.Short() {
		t.Skip("starts real processes, and needs the ip command")
	}
	t.Parallel()
	cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), marker+"=1"), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if out, err := cmd.CombinedOutput(); cmd.Process == nil {
		t.Skip(err)
	} else if err != nil {
		t.Errorf("%v\n%s", err, out)
	}
	return false
}

// The peers are cut off from the clients while the first read is due, and back for the others.
func TestAPartitionOfAWANDropsPackets(t *testing.T) {
	slow.EvenIfShort(t)
	if !inNamespace(t) {
		return
	}
	calls := "0,0,load,old,4096\n1000000,1,get,old,0\n"
	for i := range 5 {
		calls += fmt.Sprintf("%d,1,get,old,0\n", 3_000_000+10_000*i)
	}
	r := play(t, `network.wan = { round_trip = "40ms", mbit = 50 }
		load = { readers = "routeless", timeout = "5s" }
		fault = [{ do = "partition", peers = "100%", for = "1900ms" }]`, calls)
	if !r.Passed() || r.FaultsFired != 1 || r.WANLateness.Count == 0 || r.Reads.P50 < 80 || r.Reads.P99 < 900 {
		t.Errorf("%d violations, %d faults fired, failures %q, reads %+v, probes %+v", r.Violations, r.FaultsFired, r.Failures, r.Reads, r.WANLateness)
	}
}

// Time in a phase is only ever time spent waiting, so a busy machine does not change this.
func TestReturningReadersWaitForNoRoute(t *testing.T) {
	slow.Test(t)
	if !inNamespace(t) {
		return
	}
	calls := "0,0,load,old,4096\n"
	for i := range 9 {
		calls += fmt.Sprintf("%d,1,get,old,0\n", 100_000*i)
	}
	r := play(t, `network.wan = { round_trip = "40ms", mbit = 50 }
		load.readers = "returning"`, calls)
	if phases := r.Time.Reads.Typical.Phases; !r.Passed() || r.Reads.Count != 9 || phases["route"] != 0 || phases["heads"] == 0 {
		t.Errorf("%d violations, failures %q, reads %+v, phases %v", r.Violations, r.Failures, r.Reads, phases)
	}
}

// playFile runs a scenario of docs/scenarios, which says itself what it expects.
func playFile(t *testing.T, name string) {
	playScenario(t, "../../../docs/scenarios/"+name+".toml", runtime.GOMAXPROCS(0))
}

// overload matches the failures that too much load can cause, unlike a crash. It can keep every call from reaching a liar.
var overload = regexp.MustCompile("reads were served|repair had not finished|took live peers for silent|fault lie .* had no effect")

// playScenario runs a file or a built-in scenario, sized for so many cores, and fails the test if the run fails.
// A failure that has one of the known phrases is only logged.
func playScenario(t *testing.T, name string, cores int, known ...string) *figures.Result {
	s, err := scenario.Open(name)
	if err != nil {
		t.Fatal(err)
	}
	o := Options{
		Scenario: s, Seed: 2, Cores: cores, Untimed: true, Fleet: fleet.Fleet{Share: fleet.Whole},
		Dir: t.TempDir(), Out: t.TempDir(), Log: slog.New(slog.DiscardHandler),
	}
	if err := Share(t.Context(), o); err != nil {
		t.Fatal(err)
	}
	r, err := Merge(o.Out, o.Out)
	if err != nil {
		t.Fatal(err)
	}
	// No mark of a known bug may hide these, so they end the test before it has said anything that a mark expects.
	if r.Violations > 0 {
		t.Fatalf("%d violations: %+v", r.Violations, r.Check)
	}
	if graver := slices.DeleteFunc(slices.Clone(r.Failures), overload.MatchString); len(graver) > 0 {
		t.Fatalf("%q; %s", graver, r.Void)
	}
	if r.Void != "" {
		t.Logf("THE RUN IS VOID, so a failure says nothing of the product: %s", r.Void)
	}
	r.Failures = slices.DeleteFunc(r.Failures, func(failure string) bool {
		t.Log(failure)
		return os.Getenv("KNOWN_BUGS") != "run" && slices.ContainsFunc(known, func(phrase string) bool { return strings.Contains(failure, phrase) })
	})
	if !r.Passed() {
		t.Errorf("the run missed what it expects: %q, reads %+v, the delay line's lateness %+v", r.Failures, r.Reads, r.WANLateness)
	}
	return r
}

func TestACrowdOfThreeTimesWhatNarrowLinesCarryIsServed(t *testing.T) {
	slow.Test(t)
	if inNamespace(t) {
		playFile(t, "crowd-narrow")
	}
}

func TestACrowdOfTwentyTimesWhatNarrowLinesCarryIsPartlyServed(t *testing.T) {
	slow.Test(t)
	if knownbug.OpenTimed(t, "faults-2", "the run missed what it expects") {
		return
	}
	if inNamespace(t) {
		playFile(t, "crowd-narrow-20")
	}
}

// The run has 23 peers and keeps about four cores busy. It is a subtest so that it does not run beside the crowds.
func TestReadsInTownTakeAtMost200msAtP99WhileRepairRuns(t *testing.T) {
	slow.Test(t)
	t.Run("town", func(t *testing.T) {
		if knownbug.OpenTimed(t, "faults-3", "read p99 is .* is allowed") || !inNamespace(t) {
			return
		}
		const boundMs = 200
		if r := playScenario(t, "town", 7); max(r.SmallReads.P99, r.LargeReads.P99) > boundMs {
			t.Errorf("read p99 is %.0f ms up to 64 KB and %.0f ms above, where %d is allowed; the delay line was %.0f ms late at p99",
				r.SmallReads.P99, r.LargeReads.P99, boundMs, r.WANLateness.P99)
		}
	})
}

func TestReadsAtHomeRarelyMiss(t *testing.T) {
	slow.Test(t)
	t.Run("home", func(t *testing.T) {
		if !inNamespace(t) {
			return
		}
		const lateRepair = " after the faults, but did after " // which is transport-61; one that is stuck fails the test
		if r := playScenario(t, "home", 2, lateRepair).Reads; r.Misses*40 > r.Count {
			t.Errorf("%d of %d reads missed, and one in forty may", r.Misses, r.Count)
		}
	})
}

func TestRepairEndsInWorldWhileTheLoadGoesOn(t *testing.T) {
	slow.Test(t)
	t.Run("world", func(t *testing.T) {
		if !knownbug.OpenTimed(t, "repair-400", "the run missed what it expects: .*repair had not finished") && inNamespace(t) {
			playScenario(t, "world", 2)
		}
	})
}

// This is siege.toml from 1,024 addresses. It fills five cores for a minute, and is a subtest for the same reason as town.
func TestASiegeFromAThousandAddressesFailsAtMostAFifthOfTheWrites(t *testing.T) {
	slow.Test(t)
	t.Run("siege", func(t *testing.T) {
		if knownbug.OpenTimed(t, "outside-120", "writes missed, and a fifth may|the run missed what it expects") || !inNamespace(t) {
			return
		}
		if out, err := exec.Command("sh", "-c", "ip link set lo up && ip route add local 198.18.0.0/15 dev lo").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		fromOne, err := os.ReadFile("../../../docs/scenarios/siege.toml")
		if err != nil {
			t.Fatal(err)
		}
		file := filepath.Join(t.TempDir(), "siege.toml")
		if err := os.WriteFile(file, []byte(strings.ReplaceAll(string(fromOne), "198.18.0.0/32", "198.18.0.0/22")), 0o644); err != nil {
			t.Fatal(err)
		}
		if w := playScenario(t, file, runtime.GOMAXPROCS(0)).Writes; w.Misses*5 > w.Count {
			t.Errorf("%d of %d writes missed, and a fifth may", w.Misses, w.Count)
		}
	})
}
