package repair

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Losses that the stewards have acknowledged stay wanted, and so stay in each member's book.
// A later loss must still be filed under its own revision, or `status` does not count it.
func TestALossIsFiledHoweverManyCameBefore(t *testing.T) {
	slow.EvenIfShort(t)
	w, peers := newWorld(t)
	var filed []findings.Finding
	for _, p := range peers {
		p.cfg.File = func(_ rpc.Link, list []findings.Finding) (bool, error) {
			filed = append(filed, list...)
			return true, nil
		}
	}
	const file = 7 // its place among the jobs
	lose := func(revisions ...revision) {
		for _, p := range peers {
			p.give(withoutBytes(revisions...)...)
			p.WakeFetch()
		}
		w.run(4*w.Genesis.Timing.Handover.Std(), fetchBytes)
		for _, p := range peers {
			for must(p.Jobs()[file].Round(p.link())) == 0 {
			}
		}
	}
	lose(w.fill("lost long ago", findings.MaxPerKind, 10)...)
	today := w.commit("lost today", 1, 10)
	lose(today)
	names := func(f findings.Finding) bool { return f.Ref == today.ref() }
	if !slices.ContainsFunc(filed, names) {
		t.Errorf("%d findings were filed, and none is of the new loss; that any member's book names it is %v",
			len(filed), slices.ContainsFunc(found(findings.Loss, peers...), names))
	}
}

// The only holder of 300 revisions is away for longer than a handover waits. It returns, and every copy is repaired.
// More than f members that still report a loss make the verdict damaged.
func TestNoLossIsLeftOpenOnceEveryRevisionIsBack(t *testing.T) {
	slow.EvenIfShort(t)
	w, peers := newWorld(t)
	holder := peers[0]
	all := w.fill("page", 300, 10, holder)
	holder.dead = true
	for _, p := range peers[1:] {
		p.give(withoutBytes(all...)...)
		p.WakeFetch()
	}
	w.run(time.Hour, fetchBytes)
	if len(found(findings.Loss, peers...)) == 0 {
		t.Fatal("no loss was reported")
	}

	holder.dead = false
	w.run(10 * w.Genesis.Timing.Reconcile.Std())
	w.wantHeld(peers, all...)
	if open := slices.DeleteFunc(found(findings.Loss, peers...), func(f findings.Finding) bool { return f.Resolved }); len(open) > 0 {
		t.Errorf("every member has every byte, and %d still report a loss: %s", len(open), open[0].Detail)
	}
}

// The owner writes the block again and prunes the lost revision. Nothing is missing now, so the verdict should not stay damaged.
func TestALossEndsWhenItsRevisionIsPruned(t *testing.T) {
	w, peers := newWorld(t)
	peers[0].give(withoutBytes(w.commit("atlas", 1, 100))...)
	w.run(2 * time.Minute)
	if reports := len(found(findings.Loss, peers...)); reports != len(peers) {
		t.Fatalf("%d members report the loss", reports)
	}
	w.prune("atlas", 2, peers[0])
	w.run(10 * time.Minute)
	for _, f := range found(findings.Loss, peers...) {
		if !f.Resolved {
			t.Fatalf("a member still reports %q, though it wants %d copies", f.Detail, peers[1].Backlog().Copies)
		}
	}
}

func TestAMemberResolvesAFiledLossThatItNeverReported(t *testing.T) {
	w, peers := newWorld(t)
	p := peers[0]
	back, lost, pruned := w.commit("back", 1, 10, p), w.commit("lost", 1, 10), w.commit("pruned", 1, 10)
	p.give(withoutBytes(lost)...)
	w.prune("pruned", 2, p)
	p.cfg.FiledLosses = func(rpc.Link) (list []record.Filed, _ error) {
		for _, r := range []revision{back, lost, pruned} {
			list = append(list, record.Filed{Finding: findings.Finding{Kind: findings.Loss, Ref: r.ref()}})
		}
		return list, nil
	}
	var resolved []proof.Ref
	p.cfg.File = func(_ rpc.Link, list []findings.Finding) (bool, error) {
		for _, f := range list {
			if f.Resolved {
				resolved = append(resolved, f.Ref)
			}
		}
		return false, nil
	}
	if must(p.Resolve(p.link())); !slices.Equal(resolved, []proof.Ref{back.ref(), pruned.ref()}) {
		t.Errorf("it resolves %v", resolved)
	}
}

func TestForksAndUnanchoredProofsAreReportedAgainIfTheBookIsLost(t *testing.T) {
	w, peers := newWorld(t)
	p := peers[0]
	w.fill("sound", reviewPage+1, 0, p)
	w.commit("forked", 1, 10, p)
	w.commit("forked", 1, 10, p)
	for _, r := range w.fill("late", findings.MaxPerKind+10, 0, p) {
		must(0, p.store.MarkUnanchored(r.ref()))
	}
	must(0, p.store.Sync())
	p.book = nil
	p.restart()

	var filed [findings.Kinds]int
	p.cfg.File = func(_ rpc.Link, list []findings.Finding) (bool, error) {
		for _, f := range list {
			filed[f.Kind]++
		}
		return true, nil
	}
	for range 30 {
		must(p.Review(p.link()))
		must(p.File(p.link()))
	}
	if filed[findings.Fork] < 3 || filed[findings.Unanchored] != findings.MaxPerKind+10 {
		t.Errorf("it has filed %d who voted twice, and %d unanchored proofs", filed[findings.Fork], filed[findings.Unanchored])
	}
}

func TestTheEvidenceOfAForkIsSentUntilTheLedgerHasIt(t *testing.T) {
	w, peers := newWorld(t)
	p, sent := peers[0], 0
	for _, side := range []revision{w.commit("atlas", 1, 10), w.commit("atlas", 1, 10)} {
		must(p.Accept(side.proof, side.bytes))
	}
	p.cfg.FileFork = func(rpc.Link, *proof.Proof, *proof.Proof) (bool, error) {
		if sent++; sent < 3 {
			return false, rpc.ErrUnreachable
		}
		return sent == 4, nil
	}
	for range 10 {
		must(p.File(p.link()))
	}
	if sent != 4 {
		t.Errorf("the evidence was sent %d times, and the ledger had it at the fourth", sent)
	}
}
