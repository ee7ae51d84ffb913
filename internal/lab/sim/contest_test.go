package sim

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"os/exec"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

var contests = flag.Int("contests", 100, "how many contests to play")

func TestHonestCallsSucceedWhileAGangLies(t *testing.T) {
	slow.Test(t)
	t.Parallel()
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
		"unwritable disk", "put over the quota", "put of a long history", "endless answer", "disaster", "verdict damaged",
		"trickled answer", "false request", "put to too few", "rotten bytes", "racing conflicting put",
	} {
		if result.Events[event] == 0 {
			t.Errorf("no seed led to any %s", event)
		}
	}
}

// The fewest honest members that a proof needs have voted for a proposal, and then for a higher one. The writer could show the first proof at any time.
func TestAProposalOutlivesItsVotersAmongLiars(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for _, v := range Run(outliveVoters, 1, *contests/5, nil).Violations {
		t.Errorf("seed %d: %s", v.Seed, v.Detail)
	}
}

func outliveVoters(seed uint64, trace io.Writer) Result {
	c := newContest(seed, trace)
	defer c.end()
	c.redraw()
	c.awaitOpenTerm()
	ch := c.ledger.state.Cohort(c.blocks[0])
	held := &proof.Proposal{Bid: proof.Bid{
		Network: c.genesis.Network, Collection: c.keys.Owner.Key(), Name: c.names[0], Revision: proof.Revision{Term: ch.Term, Seq: 1}, Charter: ch.Hash(),
	}}
	change, content := c.newChange()
	held.Change = change
	held.Sign(c.keys.Owner)
	voters := c.honestMembers()[:c.genesis.Faults()+1]
	higher := *held
	higher.Revision.Seq++
	higher.Sign(c.keys.Owner)
	for _, proposal := range []proof.Proposal{*held, higher} {
		for _, p := range voters {
			if reply := p.Member.Handle(proof.Key{}, &wire.Propose{Proposal: proposal, Bytes: content}); !rpc.Is[*wire.Vote](reply) {
				c.violate("%v answers the proposal with %v", p, reply)
			}
		}
	}
	for _, p := range voters {
		c.redraw()
		c.retire(p)
		c.runFor(8 * time.Second)
		c.awaitOpenTerm()
		c.runFor(4 * c.genesis.Timing.Handover.Std())
	}
	for _, p := range c.honestMembers() {
		top, _ := p.store.Top(held.Block()) // the gang's writer may have had a later revision proven
		if holds, _ := p.store.Holds(held.Ref()); !holds && held.Revision.After(top.Newest.Revision) {
			c.violate("%v lacks the proposal, now that its voters have left", p)
		}
	}
	return c.result
}

func TestAContestReplaysExactly(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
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
// A plant counts only if the test that first showed the bug fails with it, and the seed that catches it passes without it.
func TestPlantedBugsAreCaughtInContests(t *testing.T) {
	for _, bug := range []struct {
		name      string
		pkg, test string
		edits     []edit
	}{
		{"protocol-1", "client/quorum", "TestAMembersAcknowledgementCountsOnlyOnce", []edit{
			{"client/quorum/round.go", "awaited[seat] = nil\n", ""},
			{"client/quorum/round.go", "waiting--\n", "awaited[seat], waiting = nil, waiting-1\n"},
			{"client/quorum/commit.go", "attempts := 0\n", "attempts, once := 0, &wire.Publish{Copy: wire.Copy{Proof: *v.Proof()}}\n"},
			{"client/quorum/commit.go", "bare := &wire.Publish{Copy: wire.Copy{Proof: *v.Proof()}}", "bare := once"},
			{"client/quorum/commit.go", "attempts++\n", "attempts++\nvar counted seats.Set\n"},
			{"client/quorum/commit.go", "signed.Add(seat, ack.Signature)", "signed.Add(seat, ack.Signature); counted.Add(counted.Len())"},
			{"client/quorum/commit.go", "return signed.Signers()", "return counted"},
			{"client/quorum/commit.go", "Certificate: *signed.Certificate()", ""},
		}},
		{"protocol-2", "client/quorum", "TestARevokedWriterCannotMakeAFalseConditionHold", []edit{
			{"client/quorum/conditional.go", "ours := w.isOurs(top)", "ours := top.proposal != nil && top.proposal.Change == w.Change"},
			{"client/quorum/conditional.go", "!(ours && top.proposal.Writer() == w.Writer.Key())", "!ours"},
		}},
		{"protocol-3", "client/quorum", "TestOneLiarCannotPushAWriteBeyondTheLastSeq", []edit{
			{"client/quorum/round.go", " || bid.Revision.Seq >= neverSeq", ""},
			{"client/quorum/round.go", "rival.Seq <= wire.PlainSeq ||", "i == 0 ||"},
		}},
		{"protocol-7", "client/quorum", "TestOneLiarsAnswerToADraftCannotStopLargeWrites", []edit{{"client/quorum/round.go", " && (rpc.Is[*wire.Propose](a.Request) || rpc.Is[*wire.Publish](a.Request))", ""}}},
		{"protocol-8", "client/quorum", "TestOneLiarCannotMakeAWriterGiveUpOnDistantMembersForEver", []edit{{"client/quorum/round.go", "len(rs.outbid) > w.genesis.Faults()", "len(rs.outbid) > 0"}}},
		{"protocol-15", "client/quorum", "TestOneFalseGuideOfFiveCannotStopAWrite", []edit{
			{"client/quorum/search.go", "return s.vouched > s.genesis.Faults() &&", "return (s.best.Charter.Term > s.known.Charter.Term || s.vouched > s.genesis.Faults()) &&"},
			{"client/quorum/search.go", "wake := s.disputedUntil()", "var wake time.Time"},
			{"client/quorum/search.go", " && (s.borneOut || s.vouched > s.genesis.Faults())", ""},
			{"client/quorum/route.go", "r.reached.Or(1 << seat)", ""},
			{"client/quorum/termwait.go", " || turn > 0 && w.route.found() < w.genesis.Threshold", ""},
			{"client/quorum/client.go", " || c.search.correctsAddressIn(c.route)", ""},
			{"client/quorum/client.go", "c.search.reach(a.From)\n\t}\n\tif _, query", "}\n\tif _, query"},
			{"client/quorum/client.go", "a.Err == nil && seat >= 0", "false"},
			{"client/quorum/search.go", "s.reach(a.From)", ""},
			{"client/quorum/log.go", "lookup = r.relocate()", ""},
		}},
		{"transport-2", "client/quorum", "TestALiarCannotStopReadsByNamingItsFellowsAsCaches", []edit{
			{"client/quorum/caches.go", "r.route.Charter.Seat(c.ID) >= 0", "false"},
			{"client/quorum/caches.go", "naming <= r.genesis.Faults()", "naming < 0"},
			{"common/gather/parts.go", " && (l.Only == 0) == (s.Only == 0)", ""},
			{"common/gather/parts.go", "l.Only |= s.Only", "if l.Only != 0 { l.Only |= s.Only }"},
		}},
		{"repair-5", "peer/repair/release", "TestTwoQuickLiarsCannotKeepAHolderFromEverReleasing", []edit{{"peer/repair/release/handoff.go", "everyone, m, len(everyone),", "everyone, m, h.r.Genesis.Threshold,"}}},
		{"repair-10", "peer/repair/fetch", "TestALateBatchThatEndsInJunkDoesNotCrashTheFetcher", []edit{{"peer/repair/fetch/download.go", " && slices.ContainsFunc(p.wants, wanted)", ""}}},
		{"repair-11", "peer/repair/reconcile", "TestOneLiarCannotKeepItsNeighboursFromReconcilingWithEachOther", []edit{
			{"peer/repair/reconcile/pull.go", "return p.handover || !pruned, err", "return true || pruned, err"},
			{"peer/repair/reconcile/pull.go", "} else if useless {", "} else if useless && false {"},
			{"peer/repair/reconcile/reconcile.go", "left <= 0 || left <= period/8 && !t.passed {", "(left <= 0 || left <= period/8 && !t.passed) && t.resume == (proof.Key{}) {"},
		}},
	} {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel() // so that one is hunted while another is compiled
			overlay := plant(t, bug.edits...)
			if !*planted {
				return // it still fits the source
			}
			out, _ := exec.Command("go", "test", "-overlay", overlay, "-run", "^"+bug.test+"$", "../../protocol/"+bug.pkg).CombinedOutput()
			if !bytes.Contains(out, []byte("--- FAIL: "+bug.test)) {
				t.Fatalf("%s does not fail with it:\n%s", bug.test, out)
			}
			out, _ = exec.Command("go", "test", "-overlay", overlay, "-run", "AGangLies", ".", "-hunt", "-contests=10000", "-timeout=50m").CombinedOutput()
			var seed uint64
			_, rest, _ := bytes.Cut(out, []byte(": seed "))
			if _, err := fmt.Sscanf(string(rest), "%d:", &seed); err != nil {
				t.Fatalf("10,000 seeds did not catch it:\n%s", out)
			}
			t.Logf("caught:\n%s", bytes.SplitN(out, []byte("\n"), 3)[1])
			if clean := Contest(seed, nil); len(clean.Violations) > 0 {
				t.Errorf("seed %d fails without the plant too: %s", seed, clean.Violations[0].Detail)
			}
		})
	}
}
