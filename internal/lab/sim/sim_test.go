package sim

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/base/slow"
)

var (
	seeds = flag.Int("seeds", 200, "how many seeds to simulate")
	// The flag -hunt saves the seeds after the first violation, a gain that was not measured. It is off because it skips the check
	// that every kind of event happened. The tests of planted bugs give it. No journal entry covers it.
	hunt = flag.Bool("hunt", false, "stop at the first few seeds that break a promise")
	// The flag -planted shows that the simulator still catches each planted bug. It is off because both hunts together took 23
	// minutes of processor time at ae67fc3. Give it after a change to the simulator or its judge, as .ci/run does. See
	// journal/mutations.md and journal/contests.md.
	planted = flag.Bool("planted", false, "compile the protocol once for each planted bug, and hunt for it")
)

func TestPromisesHoldUnderEverySeed(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	batch := *seeds
	if *hunt {
		batch = 16
	}
	var result Result
	for first := 1; first <= *seeds && !t.Failed(); first += batch {
		result = Run(Replay, uint64(first), batch, nil)
		for _, v := range result.Violations {
			t.Errorf("seed %d: %s (replay with lanternlab sim --seed)", v.Seed, v.Detail)
		}
	}
	if t.Log(result.Events); *hunt {
		return
	}
	for _, event := range []string{
		"saved write", "saved in pieces", "conflict", "unknown write", "fresh read", "unconfirmed read", "equivocation", "smuggled proof", "abandoned proof",
		"restart", "power cut", "old disk", "wipe", "slander", "ledger deaf", "split", "merge", "stamp", "closed term", "incomplete", "healed", "written off", "total loss", "read with a gap",
		"steward crash", "stewards' power cut", "steward cut off", "lying steward", "revocation", "shed", "uplink wait", "queued at the limit", "uplink overflow",
		"interrupted fetch", "release amid faults", "dropped proposal", "pruned", "forged order", "damaged record", "folder spared",
		"fresh amid a handover", "proxied read", "lying proxy",
	} {
		if result.Events[event] == 0 {
			t.Errorf("no seed led to any %s", event)
		}
	}
}

func TestALongRunAccountsForItsSeedsInOrder(t *testing.T) {
	const first, count = 11, 4
	next := uint64(first)
	total := Run(Replay, first, count, func(seed uint64, one Result) {
		if alone := Replay(seed, nil); seed != next || !maps.Equal(one.Events, alone.Events) {
			t.Errorf("told of seed %d: %v, want seed %d: %v", seed, one.Events, next, alone.Events)
		}
		next++
	})
	if next != first+count || total.Runs != count || total.Events["calm"] != count {
		t.Errorf("told of the seeds before %d, and summed them up as %+v", next, total)
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	for seed := range uint64(10) { // the last has an overload
		var first, second bytes.Buffer
		Replay(seed, &first)
		Replay(seed, &second)
		if first.String() != second.String() {
			t.Errorf("seed %d told two different stories", seed)
		}
	}
}

// Each bug is planted in the shipped source, by an overlay that only the compiler sees.
func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range []struct{ name, file, old, new string }{
		{"a closed term stays open", "peer/cohort/handover.go", "m.learn(&r.New, false)", "false, error(nil)"},
		{"an incomplete term does not wait for leases", "peer/cohort/lease_expiry.go", "out >= h.genesis.Threshold", "true"},
		{"pending proposals are not carried over", "peer/cohort/merge.go", "s.queue = append(s.queue, *p)", ""},
		{"reservations are not honoured", "peer/cohort/vote.go", "held != nil && !honours(r, ref, held)", "false"},
		{"a pending folder is no obstacle", "peer/cohort/clearance.go", "if !ref.Revision.After(checked) {", "if true {"},
		{"a copy is released on too few receipts", "peer/repair/release/handoff.go", "h.mayGo(asked, open, answered)", "h.mayGo(asked, open+1, answered)"},
		{"a holder with room does not wait for the last member", "peer/repair/release/rule.go", "return awaited == 0", "return awaited <= 1"},
		{"two stewards of four can grant a lease", "peer/membership/seats.go", "t.leased >= b.council.Quorum()", "t.leased > faults"},
		{"a steward that restarts forgets its leases", "steward/stewardship/leases.go", "min(now.Sub(b.opened), ", "min("},
		{"a write-off is forgotten", "steward/ledger/review.go", "proof.Gap{To: next.writtenOffTo}", "proof.Gap{}"},
		{"n-t+1 members who have closed a term are taken to fence it", "peer/cohort/lease_expiry.go", "out >= h.genesis.Threshold", "out > h.genesis.CohortSize-h.genesis.Threshold"},
		{"a member that has lost a record still vouches for its block", "peer/cohort/serve.go", " && top.Lost.IsZero()", ""},
		{"a member that has lost a record still hands its term over", "../storage/store/lost.go", "len(lost) > 0", "len(lost) < 0"},
		{"a conflict is reported over a revision that may not be saved", "client/quorum/conditional.go", "// Members who voted for it have the bytes,", "if true { return v, nil } //"},
		{"a read is fresh on a proof that few members keep", "client/quorum/tally/tally.go", "return count >= t.genesis.Threshold ||", "return count > 0 ||"},
		{"a newcomer vouches before it has taken over", "peer/cohort/staying.go", "!open && t.stayed &&", "!open &&"},
		{"members make no certificates", "peer/repair/certify/certify.go", "if len(routes) == 0 {", "if true {"},
		{"a member signs for bytes that it lacks", "peer/repair/certify/certify.go", "if !held[i] {", "if false {"},
		{"a signed head is not bound to its readers", "../wire/proxy.go", "&block, &root, &head", "&block, &head"},
		{"a signed head is not bound to its block", "../wire/proxy.go", "&block, &root, &head", "&root, &head"},
		{"a revoked writer is obeyed", "peer/membership/registry.go", "case !c.Allows(bid.Writer()):", "case false:"},
	} {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			overlay := plant(t, edit{bug.file, bug.old, bug.new})
			if !*planted {
				t.Skip("the bug still fits the source; give -planted to hunt for it, as .ci/run does")
			}
			out, _ := exec.Command("go", "test", "-overlay", overlay, "-run", "EverySeed", ".", "-hunt", "-seeds=2000").CombinedOutput()
			if !bytes.Contains(out, []byte(": seed ")) {
				t.Fatalf("2,000 seeds did not catch it:\n%s", out)
			}
			t.Logf("caught:\n%s", bytes.SplitN(out, []byte("\n"), 3)[1])
		})
	}
}

// An edit replaces some text that is once in a file of the protocol.
type edit struct{ file, old, new string }

// plant returns an overlay with which the compiler sees the edits.
func plant(t *testing.T, edits ...edit) (overlay string) {
	dir, replace := t.TempDir(), make(map[string]string)
	for i, e := range edits {
		path, _ := filepath.Abs(filepath.Join("..", "..", "protocol", e.file))
		source, err := os.ReadFile(cmp.Or(replace[path], path))
		if err != nil || strings.Count(string(source), e.old) != 1 {
			t.Fatalf("want %q exactly once in %s: %v", e.old, e.file, err)
		}
		replace[path] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		if err := os.WriteFile(replace[path], []byte(strings.Replace(string(source), e.old, e.new, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	overlay = filepath.Join(dir, "overlay.json")
	spec, _ := json.Marshal(map[string]any{"Replace": replace})
	if err := os.WriteFile(overlay, spec, 0o600); err != nil {
		t.Fatal(err)
	}
	return overlay
}
