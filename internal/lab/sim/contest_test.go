package sim

import (
	"bytes"
	"flag"
	"os/exec"
	"testing"
)

var contests = flag.Int("contests", 100, "how many contests to play")

func TestHonestCallsSucceedWhileAGangLies(t *testing.T) {
	batch := *contests
	if *hunt {
		batch = 32
	}
	var result Result
	for first := 1; first <= *contests && !t.Failed(); first += batch {
		result = Run(Contest, uint64(first), batch, nil)
		for _, v := range result.Violations {
			t.Errorf("seed %d: %s (replay with lanternlab sim --contest --seed)", v.Seed, v.Detail)
		}
	}
	if t.Log(result.Events); *hunt {
		return
	}
	for _, event := range []string{
		"progress among liars", "put", "conditional put", "conflicting put", "interrupted put", "get", "get by revision", "log", "where",
		"verdict ok", "verdict degraded", "leave", "restart", "busy members", "full disk", "unreadable disk", "release",
	} {
		if result.Events[event] == 0 {
			t.Errorf("no seed led to any %s", event)
		}
	}
}

func TestAContestReplaysExactly(t *testing.T) {
	for seed := range uint64(5) {
		var first, second bytes.Buffer
		Contest(seed, &first)
		Contest(seed, &second)
		if first.String() != second.String() {
			t.Errorf("seed %d told two different stories", seed)
		}
	}
}

// These bugs were once in the protocol, and no seed of Replay found them. The gang has no script for any of them.
func TestPlantedBugsAreCaughtInContests(t *testing.T) {
	for _, bug := range []struct {
		name  string
		edits []edit
	}{
		{"protocol-2", []edit{
			{"quorum/conditional.go", "ours := w.isOurs(top)", "ours := top.proposal != nil && top.proposal.Change == w.Change"},
			{"quorum/conditional.go", "!(ours && top.proposal.Writer() == w.Writer.Key())", "!ours"},
		}},
		{"protocol-3", []edit{
			{"quorum/round.go", " || bid.Revision.Seq >= neverSeq", ""},
			{"quorum/round.go", "rival.Seq <= wire.PlainSeq ||", "i == 0 ||"},
		}},
		{"protocol-7", []edit{{"quorum/round.go", " && (rpc.Is[*wire.Propose](a.Request) || rpc.Is[*wire.Publish](a.Request))", ""}}},
		{"protocol-8", []edit{{"quorum/round.go", "len(rs.outbid) > w.genesis.Faults()", "len(rs.outbid) > 0"}}},
		{"repair-5", []edit{{"repair/handoff.go", "everyone, m, len(everyone),", "everyone, m, h.r.genesis.Threshold,"}}},
	} {
		t.Run(bug.name, func(t *testing.T) {
			overlay := plant(t, bug.edits...)
			if !*planted {
				return // it still fits the source
			}
			out, _ := exec.Command("go", "test", "-overlay", overlay, "-run", "AGangLies", ".", "-hunt", "-contests=2000").CombinedOutput()
			if !bytes.Contains(out, []byte(": seed ")) {
				t.Fatalf("2,000 seeds did not catch it:\n%s", out)
			}
			t.Logf("caught:\n%s", bytes.SplitN(out, []byte("\n"), 3)[1])
		})
	}
}
