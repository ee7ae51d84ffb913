package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/lab/liar"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/storage/floors"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func TestLastHonestCopyIsNotReleasedToACohortThatOnlyClaimsIt(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(8))
	saved := n.save("atlas", "final")
	holder := n.Members("atlas")[0]
	holder.Stop()
	n.awaitUnseated("atlas", holder)
	claimLapses := time.After(n.Genesis.Timing.WriteOff.Std())
	members := n.Members("atlas")
	n.each(members, func(m *testbed.Node) error { return m.Lie(t.Context(), liar.Bluff) })
	n.wipe(members...)
	n.awaitFinding("write-off", byLedger) // until then, the members would fetch the copy as part of their handover
	n.save("almanac", "the new term is open")
	<-claimLapses // a holder that returned any sooner would get its seat back, and have nothing to release

	// Each round of release is bluffed. Wait out the grace period, and three more rounds.
	n.Must(holder.Start())
	bluffs := func() uint64 {
		tally, err := members[0].Tally(t.Context())
		n.Must(err)
		return tally.Lies[liar.Bluff]
	}
	n.Eventually("the holder has been bluffed", func() bool { return bluffs() > 0 })
	time.Sleep(n.Genesis.Timing.Release.Std())
	enough := bluffs() + 3
	n.Eventually("it has been bluffed after its grace period", func() bool {
		if !n.entry(holder, saved.Proof).Held {
			others := slices.DeleteFunc(slices.Clone(members), func(m *testbed.Node) bool { return !n.entry(m, saved.Proof).Held })
			t.Fatalf("the holder released its copy; the members that have one are %v", others)
		}
		return bluffs() > enough
	})

	n.each(members, func(m *testbed.Node) error { return m.Lie(t.Context()) })
	n.Eventually("it releases to a cohort that really has the copy", func() bool { return !n.entry(holder, saved.Proof).Held })
	n.awaitCopies(saved.Proof)
	n.read(saved.Proof, client.GetOptions{})
}

func TestRunOfRotationsDeletesNoRevision(t *testing.T) {
	slow.Test(t)
	p := plan(13)
	p.Timing.Tenure = 8 * second
	n := start(t, p)
	var saved []*proof.Proof
	for i := range 12 {
		saved = append(saved, n.Put(fmt.Sprint("map-", i%4), content(fmt.Sprint(i))).Proof)
	}

	// It must outlive not only its signers' seats, but their copies too.
	first := saved[0]
	keepers := slices.Clone(first.Charter.Members)
	n.Eventually("every first member has released the first revision", func() bool {
		keepers = slices.DeleteFunc(keepers, func(m proof.Member) bool {
			return n.charter("map-0").Seat(m.ID) < 0 && !n.entry(n.Node(m.ID), first).Held
		})
		return len(keepers) == 0
	})
	n.awaitCopies(saved...)
	for _, p := range saved {
		n.read(p, client.GetOptions{Revision: p.Proposal.Revision})
	}
	n.expectNoFinding("loss", "unbacked", "write-off")
	n.awaitEvicted()
}

func TestRevisionWithNoCopyLeftIsReportedLostAndNeverCountedHealthy(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(7))
	draft, final := n.save("atlas", "draft"), n.save("atlas", "final")
	members := n.Members("atlas")

	n.rot("final", members...)
	n.awaitFinding("loss", func(f client.Finding) bool { return about(final.Proof)(f) && !f.Resolved })
	n.awaitStatus("seven stuck copies", func(s *client.Status) bool { return s.Backlog == 7 && s.Stuck == 7 })
	n.awaitWhere("atlas", "no holder", func(w *client.Whereabouts) bool { return w.Revision == final.Revision && len(w.Holders) == 0 })
	if n.read(draft.Proof, client.GetOptions{}).Fresh {
		t.Error("the revision before the lost one is passed off as fresh")
	}
	for _, o := range []client.GetOptions{{Strict: true}, {MinRevision: final.Revision}, {Revision: final.Revision}} {
		if _, err := n.NewClient().AllowCaveats().Get(n.within(2*time.Second), "atlas", o); !errors.Is(err, client.ErrRefused) {
			t.Errorf("with %+v: %v", o, err)
		}
	}

	// A handover does not make it healthy either, and nobody is blamed.
	n.wipe(members[0])
	n.save("almanac", "in the next term")
	n.awaitStatus("seven stuck copies again", func(s *client.Status) bool { return s.Backlog == 7 && s.Stuck == 7 })
	n.awaitEvicted()

	// It is wanted for ever: one copy from anywhere brings it back.
	n.hand(members[1], &wire.Copy{Proof: *final.Proof, Bytes: content("final")})
	n.awaitCopies(final.Proof)
	n.awaitFinding("loss", func(f client.Finding) bool { return about(final.Proof)(f) && f.Resolved })
	n.awaitStatus("no backlog", func(s *client.Status) bool { return s.Backlog == 0 })
}

func TestFindingsOutliveEveryPeerThatMadeThem(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(7))
	final, members := n.save("atlas", "final"), n.Peers()
	n.rot("final", members...)
	kept := func(f client.Finding) bool {
		return about(final.Proof)(f) && f.Name == "atlas" && f.Ledger && !f.Resolved
	}
	n.awaitFinding("loss", kept)

	n.kill(members...)
	n.kill(n.Stewards()...)
	n.each(n.Stewards(), (*testbed.Node).StartWithoutPeers)
	n.awaitFinding("loss", kept)
}

func TestLossOfEveryDiskIsReportedBeforeABlockIsCalledAbsent(t *testing.T) {
	slow.EvenIfShort(t)
	n := start(t, plan(7))
	n.save("atlas", "final")
	n.wipe(n.Peers()...)

	reader := n.NewClient()
	n.Eventually("the block is called absent", func() bool {
		_, err := reader.Get(n.within(time.Second), "atlas", client.GetOptions{})
		if !errors.Is(err, client.ErrAbsent) && !errors.Is(err, client.ErrRefused) {
			t.Fatalf("read: %v", err)
		}
		if errors.Is(err, client.ErrAbsent) && !errors.Is(err, client.ErrGap) {
			t.Fatalf("a total loss reads as a plain absence: %v", err)
		}
		return errors.Is(err, client.ErrAbsent)
	})
	if len(n.findings("write-off")) == 0 {
		t.Error("no write-off is reported")
	}
}

func TestClientNeverGoesBelowWhatItHasSeenWhateverAllPeersSay(t *testing.T) {
	p := plan(7)
	p.Timing.Audit = never // or the liars are evicted half way through
	n := start(t, p)
	draft, members := n.save("atlas", "draft"), n.Peers()
	rollBack := n.backUp(members...)
	final := n.save("atlas", "final")

	// Each read is by a client that has just been restarted.
	path := filepath.Join(t.TempDir(), "floors")
	get := func() (*client.Block, error) {
		f, err := floors.Open(path)
		n.Must(err)
		defer f.Close()
		return n.NewClient().Network().Client(n.Owner, f).AllowCaveats().Get(n.within(time.Second), "atlas", client.GetOptions{})
	}
	sees := func(want *client.Block) func() bool {
		return func() bool { got, err := get(); return err == nil && got.Revision == want.Revision }
	}
	holdsItsFloor := func(fault any) {
		if got, err := get(); err == nil {
			n.expect(got, final.Proof)
		} else if !errors.Is(err, client.ErrRefused) {
			t.Errorf("%v: %v", fault, err)
		}
	}
	n.Eventually("the client has seen the final revision", sees(final))

	for _, lie := range []liar.Lie{liar.Stale, liar.Deny, liar.Inflate, liar.Forge, liar.Corrupt, liar.Withhold} {
		n.each(members, func(m *testbed.Node) error { return m.Lie(t.Context(), lie) })
		n.Eventually("the lie has been told", func() bool {
			holdsItsFloor(lie)
			tally, err := members[0].Tally(t.Context())
			return err == nil && tally.Lies[lie] > 0
		})
	}
	n.each(members, func(m *testbed.Node) error { return m.Lie(t.Context()) })

	rollBack()
	n.readAfterLoss(draft.Proof) // which is all that a new reader can get
	holdsItsFloor("all rolled back")
	n.Eventually("a newer revision ends the refusals", sees(n.save("atlas", "sequel")))
}
