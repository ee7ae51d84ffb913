package reports_test

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// No peer lies or fails. A writer gathers votes, overwrites the block, and shows the first proof eleven minutes later, without bytes.
func TestAWriterCannotHaveALossReportedOfWhatWasNeverSaved(t *testing.T) {
	w, peers := NewWorld(t)
	withheld := w.Commit("atlas", 1, 100).Unsaved()
	for _, p := range peers {
		Must(0, p.Store.AddPending(&withheld.Proof.Proposal, withheld.Bytes))
	}
	w.Commit("atlas", 2, 100, peers...)
	for range 13 {
		w.Clock = w.Clock.Add(time.Minute)
		for _, p := range peers {
			Must(0, p.Store.Maintain(w.Clock))
		}
	}
	_, _ = peers[0].Accept(withheld.Proof, nil) // as a Publish does, from anybody
	w.Run(10*w.Genesis.Timing.Reconcile.Std(), Reconcile, FetchBytes)
	if lost := Found(findings.Loss, peers...); len(lost) > w.Genesis.Faults() {
		t.Errorf("%d members report a loss, which makes the whole network's verdict damaged: %s", len(lost), lost[0].Detail)
	}
}

func TestAStrangerCanOfferASupersededRevisionOnlyWithItsBytes(t *testing.T) {
	w, peers := NewWorld(t)
	withheld, p := WithholdProofOfDropped(w, peers), peers[0]
	if p.Handle(proof.Key{1}, &wire.Offer{Copies: []wire.Copy{{Proof: *withheld.Proof}}}); p.HasProof(withheld.Ref()) {
		t.Error("the proof alone was kept")
	}
	p.Handle(proof.Key{1}, &wire.Offer{Copies: []wire.Copy{{Proof: *withheld.Proof, Bytes: withheld.Bytes}}})
	w.WantHeld(peers[:1], withheld)
}

// The writer is a member too, or has one for a friend, and the others copy the proof from that member.
// Then every member is replaced, three at a time, and those who stay restart.
func TestAMemberAndAWriterCannotHaveALossReportedOfWhatWasNeverSaved(t *testing.T) {
	w, peers := NewWorld(t)
	TakeOver(w, peers...)
	withheld := WithholdProofOfDropped(w, peers)
	peers[0].Give(WithoutBytes(withheld)...)
	peers[0].Lie = ClaimsSaving
	for rotations := range 4 {
		if n := OpenLosses(w, peers); n > 0 || !peers[6].HasProof(withheld.Ref()) || Unbacked(peers) != len(peers) {
			t.Fatalf("after %d rotations %d members report a loss, and that the last has the proof is %v", rotations, n, peers[6].HasProof(withheld.Ref()))
		}
		peers = w.Rotate(slices.Clone(peers[3:])...)
		for _, p := range peers {
			Must(0, p.PullFrom(peers[:2]))
			TakeOver(w, p)
			p.Restart()
			Must(0, p.Store.DropBytes(withheld.Ref())) // which a voter finds again in its log
		}
	}
}

func TestAWriterAloneCannotHaveALossReportedByWayOfAnUnwittingMember(t *testing.T) {
	t.Run("two members have missed the later revision", func(t *testing.T) {
		w, peers := NewWorld(t)
		TakeOver(w, peers...)
		withheld := WithholdProofOfDropped(w, peers[2:])
		for _, p := range peers[:2] {
			Must(p.Accept(withheld.Proof, nil))
		}
		if n := OpenLosses(w, peers); n > 0 {
			t.Errorf("%d members report a loss", n)
		}
	})
	t.Run("the voters have left, and no handover has carried the proposal", func(t *testing.T) {
		w, _ := NewWorld(t)
		withheld, peers := w.Commit("atlas", 1, 100).Unsaved(), w.Rotate()
		TakeOver(w, peers...)
		Must(peers[0].Accept(withheld.Proof, nil))
		if n := OpenLosses(w, peers); n > 0 {
			t.Errorf("%d members report a loss", n)
		}
	})
}

// Two honest members get the proof late, and two liars say that it was never saved. The other three acknowledged it, and have lost the bytes.
func TestARealLossIsReportedThoughLiarsDenyThatItWasSaved(t *testing.T) {
	w, peers := NewWorld(t)
	TakeOver(w, peers...)
	saved := w.Commit("atlas", 1, 100)
	w.Commit("atlas", 2, 100, peers...)
	for _, p := range peers[2:5] {
		p.Give(WithoutBytes(saved)...)
	}
	for _, p := range peers[5:] {
		p.Lie = DeniesSaving
	}
	if n := OpenLosses(w, peers[:5]); n != 5 {
		t.Errorf("%d honest members report the loss", n)
	}
}

func TestARevisionThatIsSavedAfterAllCanBeReportedLost(t *testing.T) {
	w, peers := NewWorld(t)
	TakeOver(w, peers...)
	withheld := WithholdProofOfDropped(w, peers)
	peers[0].Give(WithoutBytes(withheld)...)
	OpenLosses(w, peers)
	for _, p := range peers {
		Must(p.Accept(withheld.Proof, withheld.Bytes))
		Must(0, p.Store.DropBytes(withheld.Ref()))
	}
	if n := OpenLosses(w, peers); n != len(peers) {
		t.Errorf("%d members report the loss", n)
	}
}

// The friend shows the proof only in a handover to three newcomers. To them it is like a saved one, so only its bytes can settle the matter.
func TestAHandoverCannotBringALossOfWhatWasNeverSaved(t *testing.T) {
	w, old := NewWorld(t)
	TakeOver(w, old...)
	old[0].Give(WithoutBytes(WithholdProof(w, old))...)
	peers := w.Rotate(slices.Clone(old[3:])...)
	for _, p := range peers[4:] {
		Must(0, p.PullFrom(old[:5]))
	}
	TakeOver(w, peers...)
	if n := OpenLosses(w, peers); n > w.Genesis.Faults() {
		t.Errorf("%d members report a loss, which makes the whole network's verdict damaged", n)
	}
}

// The other history that ends in such a handover. Three honest members and two liars saved the revision. Two of
// the three are dead, and the third has lost the bytes. So four members lack the proof, and say that it came late.
func TestARealLossIsReportedThoughOnlyOneSourceOfAHandoverShowsItsProof(t *testing.T) {
	w, old := NewWorld(t)
	TakeOver(w, old...)
	saved := w.Commit("atlas", 1, 100, old[1:3]...)
	w.Commit("atlas", 2, 100, old...)
	old[0].Give(WithoutBytes(saved)...)
	old[1].Dead, old[2].Dead = true, true
	peers := w.Rotate(slices.Clone(old[3:])...)
	for _, p := range peers[4:] {
		Must(0, p.PullFrom(append(old[3:7:7], old[0])))
	}
	TakeOver(w, peers...)
	if n := OpenLosses(w, peers[2:]); n <= w.Genesis.Faults() { // the first two are the liars, who need only act as if they had never seen it
		t.Errorf("%d honest members report the loss", n)
	}
}

// Every member finds the proof of an older revision damaged. Their successors will never know that there was one.
func TestAProofThatNobodyGivesBackIsReportedAsALoss(t *testing.T) {
	w, peers := NewWorld(t)
	lost, mended := w.Commit("atlas", 1, 100, peers...), w.Commit("almanac", 1, 100, peers...)
	w.Commit("atlas", 2, 100, peers...)
	for i, p := range peers {
		if p.Disk.Corrupt(lost.Proof.Votes.Signatures[0][:]); i > 0 {
			p.Disk.Corrupt(mended.Proof.Votes.Signatures[0][:])
		}
		p.Step(Scrub)
	}
	w.Run(10 * time.Minute)
	losses := Found(findings.Loss, peers...)
	if len(losses) != len(peers) || slices.ContainsFunc(losses, func(f findings.Finding) bool { return f.Ref != lost.Ref() || f.Resolved }) {
		t.Fatalf("%d members have lost %v, and report %+v", len(peers), lost.Ref(), losses)
	}

	peers[0].Give(lost)
	w.Run(10 * time.Minute)
	if open := slices.DeleteFunc(Found(findings.Loss, peers...), func(f findings.Finding) bool { return f.Resolved }); len(open) > 0 {
		t.Errorf("the revision is back, and %d members still report its loss", len(open))
	}
}

// One honest member is away while the revision is saved after all, and comes back once its bytes are lost. Two liars say what it says.
func TestAMemberThatMissedALateSaveCannotHelpLiarsToHideItsLoss(t *testing.T) {
	w, peers := NewWorld(t)
	TakeOver(w, peers...)
	withheld := WithholdProofOfDropped(w, peers)
	peers[6].Give(WithoutBytes(withheld)...)
	OpenLosses(w, peers)
	for _, p := range peers[1:] {
		Must(p.Accept(withheld.Proof, withheld.Bytes))
		Must(0, p.Store.DropBytes(withheld.Ref()))
	}
	for _, p := range peers[5:] {
		p.Lie = DeniesSaving
	}
	if n := OpenLosses(w, peers[:5]); n <= w.Genesis.Faults() {
		t.Errorf("%d honest members report the loss of what four of them acknowledged", n)
	}
}

// saveInALaterTerm has a revision reported as unbacked, and then acknowledged by three newcomers and two liars, while the two
// honest members who reported that are away. The newcomers' copies rot. It returns the honest members, with the newcomers first.
func saveInALaterTerm(w *World, old []*Peer) (honest, liars []*Peer) {
	TakeOver(w, old...)
	withheld := WithholdProofOfDropped(w, old)
	old[0].Give(WithoutBytes(withheld)...)
	OpenLosses(w, old)
	peers := w.Rotate(slices.Clone(old[:4])...)
	for _, p := range peers[4:] {
		Must(0, p.PullFrom(old[:5]))
		Must(p.Accept(withheld.Proof, withheld.Bytes))
		Must(0, p.Store.Sync())
		p.Disk.Corrupt(withheld.Bytes)
		p.Step(Scrub)
	}
	TakeOver(w, peers...)
	peers[0].Lie, peers[1].Lie = DeniesSaving, DeniesSaving
	return slices.Concat(peers[4:], peers[2:4]), peers[:2]
}

func TestNewcomersThatHaveAcknowledgedARevisionDoNotBelieveThatItWasNeverSaved(t *testing.T) {
	w, old := NewWorld(t)
	honest, _ := saveInALaterTerm(w, old)
	if n := OpenLosses(w, honest); n <= w.Genesis.Faults() {
		t.Errorf("%d honest members report the loss of what three of them acknowledged", n)
	}
}

// writeAndSleep has a real writer get a proof, which reaches nobody. The writer then sleeps while meanwhile runs, and goes on to publish it.
func writeAndSleep(w *World, meanwhile func(Revision)) error {
	bytes, slept := []byte("held back"), false
	l := &WriterLink{Link: (&Peer{World: w}).Link(), End: w.Clock.Add(time.Minute)}
	l.Front = func(p *Peer, request wire.Message) wire.Message {
		standing, seated := p.Standing(proof.BlockID{})
		switch m := request.(type) {
		case *wire.Locate:
			return &wire.Located{Route: w.Route}
		case *wire.MayWrite:
			return &wire.Permit{Standing: standing}
		case *wire.Query:
			return &wire.Head{Standing: standing}
		case *wire.Propose:
			return &wire.Vote{Signature: w.Cohort.VotingKeys[w.Route.Charter.Seat(p.ID)].Sign(proof.VoteDigest(m.Proposal.Hash()))}
		case *wire.Publish:
			if !slept {
				slept = true
				meanwhile(Revision{Proof: &m.Proof, Bytes: bytes})
				l.End = w.Clock.Add(time.Minute)
				return Stall
			} else if !seated {
				return &wire.NotOpen{Standing: standing}
			} else if e := Must(p.Accept(&m.Proof, m.Bytes)); !e.Held {
				return wire.Fail(wire.ErrMissing)
			}
			Must(0, p.Store.Sync())
			return p.Ack(m)
		case *wire.Certify:
			return p.Handle(proof.Key{}, m)
		}
		return wire.Fail(wire.ErrInvalid)
	}
	client := quorum.NewClient(w.Verifier(), 8, nil)
	Must(client.Learn(w.Route))
	_, err := client.Write(l, quorum.Write{
		Collection: w.Owner.Key(), Name: "atlas", Writer: w.Owner, Bytes: bytes,
		Change: proof.Change{ID: proof.WriteID{1}, Size: uint32(len(bytes)), Content: proof.ContentRoot(bytes)},
	})
	return err
}

// findNeverSaved has a later revision saved, and then one member shows the others the proof of r.
func findNeverSaved(w *World, members []*Peer, r Revision) {
	w.Commit("atlas", r.Ref().Revision.Seq+1, 100, members...)
	members[0].Give(WithoutBytes(r)...)
	if OpenLosses(w, members); Unbacked(members) != len(members) {
		w.Fatal("the members do not all report it as unbacked")
	}
}

func TestAWriterThatComesBackSavesWhatWasReportedAsUnbacked(t *testing.T) {
	w, peers := NewWorld(t)
	TakeOver(w, peers...)
	var held Revision
	err := writeAndSleep(w, func(r Revision) {
		held = r
		findNeverSaved(w, peers, r)
	})
	peers = peers[1:] // the first has missed the proof's publication
	if w.WantHeld(peers, held); err != nil || Unbacked(peers) > 0 || Certified(held, peers) != len(peers) {
		t.Errorf("the writer is told %v, %d members still report it, and %d have its certificate", err, Unbacked(peers), Certified(held, peers))
	}
}

func TestAWriteThatIsOvertakenAsItsTermEndsIsSavedByTheNewcomers(t *testing.T) {
	w, old := NewWorld(t)
	TakeOver(w, old...)
	err := writeAndSleep(w, func(r Revision) {
		old[0].Give(r)
		w.Commit("atlas", r.Ref().Revision.Seq+1, 100, old...)
		peers := w.Rotate(slices.Clone(old[:4])...)
		for _, p := range peers {
			Must(0, p.PullFrom(old[:5]))
		}
		TakeOver(w, peers...)
		w.Clock = w.Clock.Add(w.Genesis.Timing.Handover.Std() / 2)
	})
	if err != nil {
		t.Error(err)
	}
}

// While a writer sleeps, the members report its revision as unbacked. Three newcomers and two liars then acknowledge it, while the two
// honest members who reported that are away. The newcomers' copies rot, and one of them is replaced before it has reported the loss.
func TestALossIsReportedThoughAMemberThatSavedItLateIsReplacedAtOnce(t *testing.T) {
	for name, superseded := range map[string]bool{"superseded": true, "newest": false} {
		t.Run(name, func(t *testing.T) {
			w, old := NewWorld(t)
			TakeOver(w, old...)
			var held Revision
			var peers []*Peer
			err := writeAndSleep(w, func(r Revision) {
				if held = r; superseded {
					findNeverSaved(w, old, r)
				} else {
					old = w.Rotate(old...)
					TakeOver(w, old...)
					Must(old[0].Accept(r.Proof, nil))
					OpenLosses(w, old)
				}
				peers = w.Rotate(slices.Clone(old[:4])...)
				for _, p := range peers[4:] {
					Must(0, p.PullFrom(old[:5]))
				}
				TakeOver(w, peers...)
				peers[0].Lie, peers[1].Lie, peers[2].Dead, peers[3].Dead = DeniesSaving, DeniesSaving, true, true
			})
			w.WantHeld(peers[4:], held)
			for i, p := range peers {
				if p.Dead = false; p.Disk.Corrupt(held.Bytes) {
					p.Step(Scrub)
				} else if i >= 4 {
					t.Fatal("a newcomer's copy has not rotted")
				}
			}
			next := w.Rotate(slices.Concat(peers[:4], peers[5:])...)
			Must(0, next[6].PullFrom(peers[2:]))
			TakeOver(w, next...)
			n := OpenLosses(w, next[2:])
			if n < 2 {
				t.Fatalf("%d report it, though two who acknowledged it are still seated", n)
			}
			if n <= w.Genesis.Faults() || err != nil {
				t.Errorf("%d honest members report the loss, and the writer was told %v", n, err)
			}
		})
	}
}
