package repair

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// newClosingWorld is newWorld with a charter that a horizon closes.
func newClosingWorld(t *testing.T) (*world, []*peer) {
	w, peers := newWorld(t)
	w.Closes = true
	return w, w.rotate(peers...)
}

// closeOldTerms begins a term with these members, and closes all before it.
func (w *world) closeOldTerms(members ...*peer) {
	w.rotate(members...)
	w.horizons = w.horizons.Raise(proof.Prefix{}, w.cohort.Charter.Term)
}

func TestAMemberLetsATermCloseOnlyOnceAllThatItTookOverIsStamped(t *testing.T) {
	w, peers := newClosingWorld(t)
	p, timing := peers[0], &w.Genesis.Timing
	late := w.commit("atlas", 1, 10)
	var reported []record.DatedSeat
	p.cfg.ReportDated = func(_ rpc.Link, seats []record.DatedSeat) error {
		if reported = seats; p.store.Usage().Unstamped > 0 {
			t.Error("it reports with a proof unstamped")
		}
		return nil
	}
	tookOver := func(whole bool) proof.Term {
		w.rotate(peers...)
		ch := w.cohort.Charter.Charter
		ch.Previous = proof.Hash{1}
		p.TookOver(&ch, whole)
		return ch.Term
	}

	tookOver(false)
	if w.run(3*timing.Handover.Std(), stamp); reported != nil {
		t.Fatal("it reports, though it has not found all the old members")
	}
	term := tookOver(true)
	if w.run(timing.Handover.Std()-time.Second, stamp); reported != nil {
		t.Fatal("it reports before the last writes of the old term have had their time")
	}
	p.give(late)
	w.stewardsDown = true
	if w.run(3*timing.Handover.Std(), stamp); reported != nil {
		t.Fatal("it reports, though it has got no stamp")
	}
	tookOver(true) // a new term does not make it begin again
	w.stewardsDown = false
	if w.run(2*timing.Stamp.Std(), stamp); len(reported) != 1 || reported[0].Before != term {
		t.Errorf("it has reported %v, want term %d", reported, term)
	}
}

func TestAMemberThatSleptThroughTheClosingBorrowsItsStamps(t *testing.T) {
	w, peers := newClosingWorld(t)
	sleeper, stray := peers[0], peers[6]
	saved := w.fill("atlas", 3*wire.MaxProofs/2, 10, peers...)
	sleeper.dead, stray.dead = true, true
	w.run(time.Second, stamp)
	w.closeOldTerms(peers[:6]...)
	sleeper.dead, stray.dead = false, false

	// While it can reach only liars, it neither gives up nor reports anything.
	for _, p := range peers[1:3] {
		p.lie = func(wire.Message) wire.Message { return new(wire.Proofs) }
	}
	for _, p := range peers[3:6] {
		p.dead = true
	}
	w.run(time.Minute, stamp)
	peers[3].dead = false
	w.run(time.Minute, stamp)
	for _, r := range saved {
		if v := must(sleeper.verified(r.ref())); !v.Stamped() {
			t.Fatalf("%v is %v", v.Ref(), v.Verdict())
		}
	}
	if list := found(findings.Unanchored, peers...); len(list) > 0 {
		t.Errorf("%d proofs were reported, though the cohort has stamps for all", len(list))
	}
}

func TestALoneHoldersUnstampedProofIsSpreadAndReportedAfterItsTermHasClosed(t *testing.T) {
	w, old := newClosingWorld(t)
	lone := w.commit("atlas", 1, 100, old[0])
	w.closeOldTerms()
	members := w.peers[len(old):]
	w.run(time.Minute)
	w.wantHeld(members, lone)
	for _, p := range members {
		p.restart()
		// What it serves shows anyone, offline, that the stamp came too late.
		if v := must(p.verified(lone.ref())); v.Verdict() != proof.Unanchored || len(found(findings.Unanchored, p)) != 1 {
			t.Errorf("a member has it as %v, with the findings %v", v.Verdict(), found(findings.Unanchored, p))
		}
	}
}

func TestAnUnstampedProofKeepsItsChanceThroughALongOutageOfTheStewards(t *testing.T) {
	w, peers := newClosingWorld(t)
	w.stewardsDown = true
	saved := w.commit("atlas", 1, 100, peers...)
	w.now = w.now.Add(100 * w.Genesis.Timing.Charter.Std())
	w.rotate(peers...)
	w.run(time.Minute, stamp)
	w.stewardsDown = false
	w.run(time.Minute, stamp)
	if v := must(peers[0].verified(saved.ref())); !v.Stamped() || len(found(findings.Unanchored, peers...)) > 0 {
		t.Errorf("it is %v, with the findings %v", v.Verdict(), found(findings.Unanchored, peers...))
	}
}

func TestAMemberThatSleptThroughAPruneDoesNotCallWhatWasPrunedUnanchored(t *testing.T) {
	w, peers := newClosingWorld(t)
	w.commit("atlas", 1, 10, peers...)
	peers[0].dead = true
	w.prune("atlas", 2, peers[1:]...)
	w.run(time.Second, stamp)
	w.closeOldTerms(peers...)
	peers[0].dead = false
	w.run(time.Minute, stamp)
	if list := found(findings.Unanchored, peers...); len(list) > 0 {
		t.Errorf("it has reported %v", list)
	}
}

func TestAnUnanchoredFindingEndsWhenItsRevisionIsPruned(t *testing.T) {
	w, peers := newClosingWorld(t)
	w.commit("atlas", 1, 10, peers...)
	w.closeOldTerms(peers...)
	if w.run(time.Minute, stamp); len(peers[0].book.Open(findings.Unanchored)) != 1 {
		t.Fatal("the revision was not reported")
	}
	w.prune("atlas", 1, peers...)
	w.run(time.Minute, stamp)
	if list := found(findings.Unanchored, peers[0]); len(list) != 1 || !list[0].Resolved {
		t.Errorf("the findings are %v", list)
	}
}
