package sim

import (
	"bytes"
	"io"
	"os/exec"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/base/slow"
)

// orderSeeds plays some of the seeds that [Sweeps] leaves to [playOrders], counted from zero.
func orderSeeds(play Game, first, count int) Result {
	return Run(func(n uint64, trace io.Writer) Result { return play(ordersFrom+1+2*n, trace) }, uint64(first), count, nil)
}

func TestOnlyWhatUsersAskedForIsErased(t *testing.T) {
	slow.EvenIfShort(t)
	count, step := 24, 8
	if *hunt {
		count = *seeds
	}
	missing := []string{"erased as asked", "erased for the second key", "revoked", "held over a revocation", "written over unawares", "cancelled", "cancelled by key", "cancelled by date", "stewards off"}
	for first := 0; first < count && !t.Failed() && (len(missing) > 0 || !testing.Short()); first += step {
		result := orderSeeds(Sweeps, first, step)
		for _, v := range result.Violations {
			t.Errorf("seed %d: %s (replay with lanternlab sim --sweeps --seed)", v.Seed, v.Detail)
		}
		missing = slices.DeleteFunc(missing, func(event string) bool { return result.Events[event] > 0 })
	}
	if len(missing) > 0 && !*hunt {
		t.Errorf("no run had the events %q", missing)
	}
}

// The first seed that shows it is 1035. Any change of the protocol may move that, so the test goes on until one does.
func TestAnOrderThatLandsAfterTheNextGrantStaysVoid(t *testing.T) {
	slow.Test(t)
	if knownbug.Open(t, "erasing-7700", "against the users' wishes: .*was void") {
		return
	}
	late := func(seed uint64, trace io.Writer) Result { return playOrders(seed, trace, true) }
	for first := 0; first < 200 && !t.Failed(); first += 4 {
		for _, v := range orderSeeds(late, first, 4).Violations {
			t.Errorf("seed %d: %s", v.Seed, v.Detail)
		}
	}
}

// atStart plants a statement at the start of a function, which is all that need stay as it is.
func atStart(file, signature, statement string) edit {
	return edit{file, signature + " {", signature + " {\n" + statement}
}

func TestPlantedBugsInOrdersAreCaught(t *testing.T) {
	const leaps, cancel = "../wire/record/leaps.go", "client/reclaim/cancel.go"
	for _, bug := range []struct {
		name, verdict string
		edits         []edit
	}{
		{"a finisher signs another key's order in force", "was void", []edit{
			atStart("client/quorum/orders.go", "adopt(p *proof.Proposal) (proof.Change, error)", "if true { return w.disarm(p) }")}},
		{"a grant does not disown", "was void", []edit{
			atStart(cancel, "Disown(key proof.Key, all bool) error", "if true { return nil }")}},
		{"a cancel ends no order", "was cancelled", []edit{
			{cancel, "proof.Change{Cancels: true, ", "proof.Change{HideBelow: fence, "}}},
		{"a write is signed again without a look for its copies", "can be proven again", []edit{
			atStart("client/quorum/once.go", "found proof.Verified, err error)", "w.open = nil")}},
		{"the retention counts a leap", "has stood for", []edit{
			atStart(leaps, "After(date proof.Time, period proof.Duration) proof.Time", "ls = nil"),
			atStart(leaps, "Before(date proof.Time, period proof.Duration) proof.Time", "ls = nil")}},
	} {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			overlay := plant(t, bug.edits...)
			if !*planted {
				t.Skip("the bug still fits the source; give -planted to hunt for it, as .ci/run does")
			}
			out, _ := exec.Command("go", "test", "-overlay", overlay, "-run", "OnlyWhatUsersAskedFor", ".", "-hunt", "-seeds=400").CombinedOutput()
			if !bytes.Contains(out, []byte(": seed ")) || !bytes.Contains(out, []byte(bug.verdict)) {
				t.Fatalf("400 seeds did not lead to the verdict %q:\n%s", bug.verdict, out)
			}
			t.Logf("caught:\n%s", bytes.SplitN(out, []byte("\n"), 3)[1])
		})
	}
}
