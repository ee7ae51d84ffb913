package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/liar"
	"lanternpost.org/lanternpost/internal/lab/netem"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func TestLoneHolderRestoresSixWipedMembersThoughNobodyReads(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(7))
	draft, final := n.save("atlas", "draft"), n.save("atlas", "final")

	n.wipe(n.Members("atlas")[1:]...)
	n.awaitCopies(draft.Proof, final.Proof)
	n.read(final.Proof, client.GetOptions{})

	// Six new disks cannot vouch for the old term, and that is not patched over.
	n.awaitFinding("incomplete-handover", byLedger)
	n.save("atlas", "sequel")
	n.awaitEvicted()
}

func TestLoneHolderRestoresSixRolledBackMembersThoughNobodyReads(t *testing.T) {
	n := start(t, plan(7))
	draft := n.save("atlas", "draft")
	rollBack := n.backUp(n.Members("atlas")[1:]...)
	final := n.save("atlas", "final")

	rollBack()
	n.awaitCopies(draft.Proof, final.Proof)
	n.readAfterLoss(final.Proof)
	n.awaitEvicted()
}

func TestLoneHolderRestoresSixMembersWhoseStoresVanishWhileTheyRun(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(7))
	draft, final := n.save("atlas", "draft"), n.save("atlas", "final")
	losers := n.Members("atlas")[1:]
	old := n.charter("atlas")

	n.each(losers, (*testbed.Node).Pause)
	n.Eventually("their stores are deleted", func() bool { // a process can still make a file just after it is told to stop
		return all(losers, func(m *testbed.Node) bool { return os.RemoveAll(filepath.Join(m.Dir, "store")) == nil })
	})
	n.each(losers, (*testbed.Node).Resume)
	n.Eventually("they have noticed, and are seated with new stores", func() bool {
		ch := n.charter("atlas")
		return all(losers, func(m *testbed.Node) bool {
			return ch.Members[ch.Seat(m.ID)].Store != old.Members[old.Seat(m.ID)].Store
		})
	})
	n.awaitCopies(draft.Proof, final.Proof)
	n.save("atlas", "sequel")

	// What they hold now is on their disks, and not only in files that they had open.
	n.kill(n.Peers()...)
	n.each(losers, (*testbed.Node).Start)
	n.read(final.Proof, client.GetOptions{Revision: final.Revision})
}

func TestLoneHolderBeatsSixDeniersWhoAreThenReplaced(t *testing.T) {
	testLoneHolderBeatsLiars(t, liar.Deny)
}

func TestLoneHolderBeatsSixStaleServersWhoAreThenReplaced(t *testing.T) {
	slow.EvenIfShort(t)
	testLoneHolderBeatsLiars(t, liar.Stale)
}

func testLoneHolderBeatsLiars(t *testing.T, lie liar.Lie) {
	n := start(t, plan(13))
	draft, final := n.save("atlas", "draft"), n.save("atlas", "final")
	members := n.Members("atlas")
	holder, liars := members[0], members[1:]

	n.each(liars, func(m *testbed.Node) error { return m.Lie(t.Context(), lie) })
	n.expect(n.readHearingFirst(holder, "atlas"), final.Proof)

	n.awaitEvicted(liars...)
	n.awaitUnseated("atlas", liars...)
	n.awaitCopies(draft.Proof, final.Proof)
	n.read(final.Proof, client.GetOptions{Strict: true})
}

func TestLoneHolderWinsIfInTimeAndElseTriggersReadRepair(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(7))
	draft := n.save("atlas", "draft")
	c := n.conspire("atlas")
	holder, others := c.members[0], c.members[1:]

	// With the holder cut off from its peers, only a reader can bring them the news.
	reconnect := n.Impair(t.Context(), netem.Condition{ID: 1, Nodes: []proof.Key{holder.ID}, LoseIn: true, LoseOut: true})
	n.awaitPresence(record.Absent, holder)
	final := c.prove("atlas", draft.Revision.Seq+1, "final", 0)
	n.hand(holder, final)

	n.Eventually("a late answer has been passed on", func() bool {
		got := n.readHearingLast(holder, "atlas")
		if got.Revision != final.Proof.Proposal.Revision {
			n.expect(got, draft.Proof)
		}
		return all(others, func(m *testbed.Node) bool { return !n.entry(m, &final.Proof).IsZero() })
	})

	n.hand(others[0], final) // read-repair carries proofs alone, and the holder's bytes are out of their reach
	n.awaitCopies(&final.Proof)

	// The six have never heard of this one, and would make a quorum for the last.
	sequel := c.prove("atlas", draft.Revision.Seq+2, "sequel", 0)
	n.hand(holder, sequel)
	n.expect(n.readHearingFirst(holder, "atlas"), &sequel.Proof)

	reconnect()
	n.awaitCopies(&final.Proof, &sequel.Proof)
}

func TestOnlyCopyOnAPeerLongOfflineIsAcceptedAsAnchoredAndSpread(t *testing.T) {
	slow.EvenIfShort(t)
	p := plan(7)
	p.Timing.Charter = 10 * second
	n := start(t, p)
	history := []*proof.Proof{n.save("atlas", "notes").Proof, n.save("atlas", "draft").Proof, n.save("atlas", "final").Proof}
	final, signers := history[2], n.Peers()
	holder := signers[0]
	n.Eventually("the holder has had its proofs stamped", func() bool {
		return all(history, func(p *proof.Proof) bool { return n.entry(holder, p).Stamped })
	})

	holder.Stop()
	n.kill(signers[1:]...)
	n.Eventually("the ledger misses them all", func() bool {
		roster := n.roster()
		return all(signers, func(p *testbed.Node) bool { return roster[p.ID] != record.Live })
	})
	n.join(7)
	n.awaitUnseated("atlas", signers...)
	n.awaitFinding("write-off", byLedger)
	terms := make(map[proof.Term]bool)
	n.Eventually("more terms have passed, and the block is thought never to have been", func() bool {
		terms[n.charter("atlas").Term] = true
		_, err := n.observer.Where(t.Context(), "atlas")
		return len(terms) > 2 && errors.Is(err, client.ErrAbsent) && time.Now().After(final.Charter.Expires.Std())
	})

	n.Must(holder.Start())
	n.awaitCopies(history...)
	if n.charter("atlas").Seat(holder.ID) >= 0 {
		t.Fatal("the holder was to have no seat")
	}
	if got := n.read(final, client.GetOptions{}); !got.Gap || got.Fresh {
		t.Errorf("nobody can know that the lost terms held nothing newer, yet gap is %v and fresh is %v", got.Gap, got.Fresh)
	}
	for _, p := range history {
		if got := n.read(p, client.GetOptions{Revision: p.Proposal.Revision}); !got.Anchored {
			t.Errorf("revision %v is served as unanchored", got.Revision)
		}
	}
	n.expectNoFinding("unanchored")
}

// docs/design.md: "With the ledger down, reads, checks and repair go on."
// The holder slept while its cohort was replaced. It wakes with the routes that it saved, which still seat it.
func TestALoneHolderBringsItsCopyBackWhileTheStewardsAreDown(t *testing.T) {
	slow.Test(t)
	n := start(t, plan(7))
	saved, founders := n.save("atlas", "final"), n.Peers()
	holder, neighbour := founders[0], founders[1]
	holder.Stop()
	n.kill(founders[1:]...)
	n.join(7)
	n.awaitUnseated("atlas", founders...)
	n.awaitFinding("write-off", byLedger)

	// One old neighbour is back, with an empty disk and no seat. It can show the holder today's cohort.
	time.Sleep(2 * n.Genesis.Timing.WriteOff.Std())
	n.Must(neighbour.Wipe(), neighbour.Start())
	time.Sleep(5 * time.Second)
	members := n.Members("atlas")

	n.kill(n.Stewards()...)
	n.Must(holder.Start())
	restored := func() bool { return !all(members, func(m *testbed.Node) bool { return !n.entry(m, saved.Proof).Held }) }
	wait := 10 * n.Genesis.Timing.Release.Std()
	for end := time.Now().Add(wait); !restored() && time.Now().Before(end); {
		time.Sleep(200 * time.Millisecond)
	}
	if !restored() {
		t.Errorf("after %v, which is ten graces and twenty periods of reconciling, no member has the copy; that the running holder has it is %v",
			wait, n.entry(holder, saved.Proof).Held)
		n.each(n.Stewards(), (*testbed.Node).Start)
		back := time.Now()
		n.Eventually("the copy is back, with the stewards", restored)
		t.Logf("it came %.0f s after the stewards did", time.Since(back).Seconds())
	}
}
