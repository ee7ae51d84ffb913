package reports_test

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Losses that the stewards have acknowledged stay wanted, and so stay in each member's book.
// A later loss must still be filed under its own revision, or `status` does not count it.
func TestALossIsFiledHoweverManyCameBefore(t *testing.T) {
	slow.EvenIfShort(t)
	w, peers := NewWorld(t)
	var filed []findings.Finding
	for _, p := range peers {
		p.Config.File = func(_ rpc.Link, list []findings.Finding) (bool, error) {
			filed = append(filed, list...)
			return true, nil
		}
	}
	const file = 7 // its place among the jobs
	lose := func(revisions ...Revision) {
		for _, p := range peers {
			p.Give(WithoutBytes(revisions...)...)
			p.WakeFetch()
		}
		w.Run(4*w.Genesis.Timing.Handover.Std(), FetchBytes)
		for _, p := range peers {
			for Must(p.Jobs()[file].Round(p.Link())) == 0 {
			}
		}
	}
	lose(w.Fill("lost long ago", findings.MaxPerKind, 10)...)
	today := w.Commit("lost today", 1, 10)
	lose(today)
	names := func(f findings.Finding) bool { return f.Ref == today.Ref() }
	if !slices.ContainsFunc(filed, names) {
		t.Errorf("%d findings were filed, and none is of the new loss; that any member's book names it is %v",
			len(filed), slices.ContainsFunc(Found(findings.Loss, peers...), names))
	}
}

// The only holder of 300 revisions is away for longer than a handover waits. It returns, and every copy is repaired.
// More than f members that still report a loss keep the verdict from being ok.
func TestNoLossIsLeftOpenOnceEveryRevisionIsBack(t *testing.T) {
	slow.EvenIfShort(t)
	w, peers := NewWorld(t)
	holder := peers[0]
	all := w.Fill("page", 300, 10, holder)
	holder.Dead = true
	for _, p := range peers[1:] {
		p.Give(WithoutBytes(all...)...)
		p.WakeFetch()
	}
	w.Run(time.Hour, FetchBytes)
	if len(Found(findings.Loss, peers...)) == 0 {
		t.Fatal("no loss was reported")
	}

	holder.Dead = false
	w.Run(10 * w.Genesis.Timing.Reconcile.Std())
	w.WantHeld(peers, all...)
	if open := slices.DeleteFunc(Found(findings.Loss, peers...), func(f findings.Finding) bool { return f.Resolved }); len(open) > 0 {
		t.Errorf("every member has every byte, and %d still report a loss: %s", len(open), open[0].Detail)
	}
}

// The owner writes the block again and prunes the lost revision. Nothing is missing now, so the verdict should not stay damaged.
func TestALossEndsWhenItsRevisionIsPruned(t *testing.T) {
	w, peers := NewWorld(t)
	peers[0].Give(WithoutBytes(w.Commit("atlas", 1, 100))...)
	w.Run(2 * time.Minute)
	if reports := len(Found(findings.Loss, peers...)); reports != len(peers) {
		t.Fatalf("%d members report the loss", reports)
	}
	w.Prune("atlas", 2, peers[0])
	w.Run(10 * time.Minute)
	for _, f := range Found(findings.Loss, peers...) {
		if !f.Resolved {
			t.Fatalf("a member still reports %q, though it wants %d copies", f.Detail, peers[1].Backlog().Copies)
		}
	}
}

func TestAMemberResolvesAFiledLossThatItNeverReported(t *testing.T) {
	w, peers := NewWorld(t)
	p := peers[0]
	back, lost, pruned := w.Commit("back", 1, 10, p), w.Commit("lost", 1, 10), w.Commit("pruned", 1, 10)
	p.Give(WithoutBytes(lost)...)
	w.Prune("pruned", 2, p)
	p.Config.FiledLosses = func(rpc.Link) (list []record.Filed, _ error) {
		for _, r := range []Revision{back, lost, pruned} {
			list = append(list, record.Filed{Finding: findings.Finding{Kind: findings.Loss, Ref: r.Ref()}})
		}
		return list, nil
	}
	var resolved []proof.Ref
	p.Config.File = func(_ rpc.Link, list []findings.Finding) (bool, error) {
		for _, f := range list {
			if f.Resolved {
				resolved = append(resolved, f.Ref)
			}
		}
		return false, nil
	}
	if Must(p.Resolve(p.Link())); !slices.Equal(resolved, []proof.Ref{back.Ref(), pruned.Ref()}) {
		t.Errorf("it resolves %v", resolved)
	}
}

// The ledger has taken both of a member's allegations, and its later ones have pushed the first out before others made it.
func TestALossIsFiledAgainIfTheLedgerHasDroppedIt(t *testing.T) {
	for _, spilled := range []bool{false, true} {
		w, peers := NewWorld(t)
		p, dropped, kept := peers[0], w.Commit("dropped", 1, 10), w.Commit("kept", 1, 10)
		p.Give(WithoutBytes(dropped, kept)...)
		w.Run(4*w.Genesis.Timing.Handover.Std(), FetchBytes)
		filings := make(map[proof.Ref]int)
		p.Config.File = func(_ rpc.Link, list []findings.Finding) (bool, error) {
			for _, f := range list {
				filings[f.Ref]++
			}
			return true, nil
		}
		listed := []record.Filed{{Finding: findings.Finding{Kind: findings.Loss, Ref: kept.Ref()}}}
		if spilled { // so the first may have been confirmed, and have made way
			listed = append(listed, record.Filed{Finding: findings.LossesUnder(proof.Prefix{}), Confirmed: true})
		}
		p.Config.FiledLosses = func(rpc.Link) ([]record.Filed, error) { return slices.Clone(listed), nil }
		const file = 7 // its place among the jobs
		for range 2 {
			for Must(p.Jobs()[file].Round(p.Link())) == 0 {
			}
			Must(p.Resolve(p.Link()))
		}
		if again := filings[dropped.Ref()] == 2; again == spilled || filings[kept.Ref()] != 1 {
			t.Errorf("with spilled %v, the one is filed %d times, and the other %d", spilled, filings[dropped.Ref()], filings[kept.Ref()])
		}
	}
}

func TestForksAndUnanchoredProofsAreReportedAgainIfTheBookIsLost(t *testing.T) {
	w, peers := NewWorld(t)
	p := peers[0]
	w.Fill("sound", core.IndexPage+1, 0, p)
	w.Commit("forked", 1, 10, p)
	w.Commit("forked", 1, 10, p)
	for _, r := range w.Fill("late", findings.MaxPerKind+10, 0, p) {
		Must(0, p.Store.MarkUnanchored(r.Ref()))
	}
	Must(0, p.Store.Sync())
	p.Book = nil
	p.Restart()

	var filed [findings.Kinds]int
	p.Config.File = func(_ rpc.Link, list []findings.Finding) (bool, error) {
		for _, f := range list {
			filed[f.Kind]++
		}
		return true, nil
	}
	for range 30 {
		Must(p.Review(p.Link()))
		Must(p.File(p.Link()))
	}
	if filed[findings.Fork] < 3 || filed[findings.Unanchored] != findings.MaxPerKind+10 {
		t.Errorf("it has filed %d who voted twice, and %d unanchored proofs", filed[findings.Fork], filed[findings.Unanchored])
	}
}

func TestTheEvidenceOfAForkIsSentUntilTheLedgerHasIt(t *testing.T) {
	w, peers := NewWorld(t)
	p, sent := peers[0], 0
	for _, side := range []Revision{w.Commit("atlas", 1, 10), w.Commit("atlas", 1, 10)} {
		Must(p.Accept(side.Proof, side.Bytes))
	}
	p.Config.FileFork = func(rpc.Link, *proof.Proof, *proof.Proof) (bool, error) {
		if sent++; sent < 3 {
			return false, rpc.ErrUnreachable
		}
		return sent == 4, nil
	}
	for range 10 {
		Must(p.File(p.Link()))
	}
	if sent != 4 {
		t.Errorf("the evidence was sent %d times, and the ledger had it at the fourth", sent)
	}
}
