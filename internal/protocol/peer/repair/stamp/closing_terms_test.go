package stamp_test

import (
	"testing"
	"time"

	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// newClosingWorld is newWorld with a charter that a horizon closes.
func newClosingWorld(t *testing.T) (*World, []*Peer) {
	w, peers := NewWorld(t)
	w.Closes = true
	return w, w.Rotate(peers...)
}

func TestAMemberLetsATermCloseOnlyOnceAllThatItTookOverIsStamped(t *testing.T) {
	w, peers := newClosingWorld(t)
	p, timing := peers[0], &w.Genesis.Timing
	late := w.Commit("atlas", 1, 10)
	var reported []record.DatedSeat
	p.Config.ReportDated = func(_ rpc.Link, seats []record.DatedSeat) error {
		if reported = seats; p.Store.Usage().Unstamped > 0 {
			t.Error("it reports with a proof unstamped")
		}
		return nil
	}
	tookOver := func(whole bool) proof.Term {
		w.Rotate(peers...)
		ch := w.Cohort.Charter.Charter
		ch.Previous = proof.Hash{1}
		p.TookOver(&ch, whole)
		return ch.Term
	}

	tookOver(false)
	if w.Run(3*timing.Handover.Std(), Stamp); reported != nil {
		t.Fatal("it reports, though it has not found all the old members")
	}
	term := tookOver(true)
	if w.Run(timing.Handover.Std()-time.Second, Stamp); reported != nil {
		t.Fatal("it reports before the last writes of the old term have had their time")
	}
	p.Give(late)
	w.StewardsDown = true
	if w.Run(3*timing.Handover.Std(), Stamp); reported != nil {
		t.Fatal("it reports, though it has got no stamp")
	}
	tookOver(true) // a new term does not make it begin again
	w.StewardsDown = false
	if w.Run(2*timing.Stamp.Std(), Stamp); len(reported) != 1 || reported[0].Before != term {
		t.Errorf("it has reported %v, want term %d", reported, term)
	}
}

func TestAMemberThatSleptThroughTheClosingBorrowsItsStamps(t *testing.T) {
	w, peers := newClosingWorld(t)
	sleeper, stray := peers[0], peers[6]
	saved := w.Fill("atlas", 3*wire.MaxProofs/2, 10, peers...)
	sleeper.Dead, stray.Dead = true, true
	w.Run(time.Second, Stamp)
	w.CloseOldTerms(peers[:6]...)
	sleeper.Dead, stray.Dead = false, false

	// While it can reach only liars, it neither gives up nor reports anything.
	for _, p := range peers[1:3] {
		p.Lie = func(wire.Message) wire.Message { return new(wire.Proofs) }
	}
	for _, p := range peers[3:6] {
		p.Dead = true
	}
	w.Run(time.Minute, Stamp)
	peers[3].Dead = false
	w.Run(time.Minute, Stamp)
	for _, r := range saved {
		if v := Must(sleeper.Verified(r.Ref())); !v.Stamped() {
			t.Fatalf("%v is %v", v.Ref(), v.Verdict())
		}
	}
	if list := Found(findings.Unanchored, peers...); len(list) > 0 {
		t.Errorf("%d proofs were reported, though the cohort has stamps for all", len(list))
	}
}

func TestALoneHoldersUnstampedProofIsSpreadAndReportedAfterItsTermHasClosed(t *testing.T) {
	w, old := newClosingWorld(t)
	lone := w.Commit("atlas", 1, 100, old[0])
	w.CloseOldTerms()
	members := w.Peers[len(old):]
	w.Run(time.Minute)
	w.WantHeld(members, lone)
	for _, p := range members {
		p.Restart()
		// What it serves shows anyone, offline, that the stamp came too late.
		if v := Must(p.Verified(lone.Ref())); v.Verdict() != proof.Unanchored || len(Found(findings.Unanchored, p)) != 1 {
			t.Errorf("a member has it as %v, with the findings %v", v.Verdict(), Found(findings.Unanchored, p))
		}
	}
}

func TestAnUnstampedProofKeepsItsChanceThroughALongOutageOfTheStewards(t *testing.T) {
	w, peers := newClosingWorld(t)
	w.StewardsDown = true
	saved := w.Commit("atlas", 1, 100, peers...)
	w.Clock = w.Clock.Add(100 * w.Genesis.Timing.Charter.Std())
	w.Rotate(peers...)
	w.Run(time.Minute, Stamp)
	w.StewardsDown = false
	w.Run(time.Minute, Stamp)
	if v := Must(peers[0].Verified(saved.Ref())); !v.Stamped() || len(Found(findings.Unanchored, peers...)) > 0 {
		t.Errorf("it is %v, with the findings %v", v.Verdict(), Found(findings.Unanchored, peers...))
	}
}

func TestAMemberThatSleptThroughAPruneDoesNotCallWhatWasPrunedUnanchored(t *testing.T) {
	w, peers := newClosingWorld(t)
	w.Commit("atlas", 1, 10, peers...)
	peers[0].Dead = true
	w.Prune("atlas", 2, peers[1:]...)
	w.Run(time.Second, Stamp)
	w.CloseOldTerms(peers...)
	peers[0].Dead = false
	w.Run(time.Minute, Stamp)
	if list := Found(findings.Unanchored, peers...); len(list) > 0 {
		t.Errorf("it has reported %v", list)
	}
}

func TestAnUnanchoredFindingEndsWhenItsRevisionIsPruned(t *testing.T) {
	w, peers := newClosingWorld(t)
	w.Commit("atlas", 1, 10, peers...)
	w.CloseOldTerms(peers...)
	if w.Run(time.Minute, Stamp); len(peers[0].Book.Open(findings.Unanchored)) != 1 {
		t.Fatal("the revision was not reported")
	}
	w.Prune("atlas", 1, peers...)
	w.Run(time.Minute, Stamp)
	if list := Found(findings.Unanchored, peers[0]); len(list) != 1 || !list[0].Resolved {
		t.Errorf("the findings are %v", list)
	}
}

func TestAMemberThatWasAwayDoesNotCallUnanchoredWhatTheOthersHaveErased(t *testing.T) {
	w, peers := newClosingWorld(t)
	sleeper, erased := peers[0], w.Commit("atlas", 1, 100, peers...)
	w.CloseOldTerms(peers...)
	w.Prune("atlas", 1, peers[1:]...)
	sleeper.Step(Stamp)
	if list := Found(findings.Unanchored, peers...); len(list) > 0 || !Must(sleeper.Store.Pruned(erased.Ref())) {
		t.Errorf("it has kept the revision, or reported %v", list)
	}
}
