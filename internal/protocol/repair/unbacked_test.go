package repair

import (
	"context"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// No peer lies or fails. A writer gathers votes, overwrites the block, and shows the first proof eleven minutes later, without bytes.
func TestAWriterCannotHaveALossReportedOfWhatWasNeverSaved(t *testing.T) {
	w, peers := newWorld(t)
	withheld := w.commit("atlas", 1, 100).unsaved()
	for _, p := range peers {
		must(0, p.store.AddPending(&withheld.proof.Proposal, withheld.bytes))
	}
	w.commit("atlas", 2, 100, peers...)
	for range 13 {
		w.now = w.now.Add(time.Minute)
		for _, p := range peers {
			must(0, p.store.Maintain(w.now))
		}
	}
	_, _ = peers[0].Accept(withheld.proof, nil) // as a Publish does, from anybody
	w.run(10*w.Genesis.Timing.Reconcile.Std(), reconcile, fetchBytes)
	if lost := found(findings.Loss, peers...); len(lost) > w.Genesis.Faults() {
		t.Errorf("%d members report a loss, which makes the whole network's verdict damaged: %s", len(lost), lost[0].Detail)
	}
}

// withholdProof returns a revision that every member has voted for, and that a later one has long superseded.
func withholdProof(w *world, peers []*peer) revision {
	withheld := w.commit("atlas", 1, 100).unsaved()
	for _, p := range peers {
		must(0, p.store.AddPending(&withheld.proof.Proposal, withheld.bytes))
	}
	w.commit("atlas", 2, 100, peers...)
	for range 13 {
		w.now = w.now.Add(time.Minute)
		for _, p := range peers {
			must(0, p.store.Maintain(w.now))
		}
	}
	return withheld
}

// withholdProofOfDropped is withholdProof for members that have dropped the bytes, as earlier releases did.
func withholdProofOfDropped(w *world, peers []*peer) revision {
	withheld := withholdProof(w, peers)
	for _, p := range peers {
		must(0, p.store.Remove(withheld.ref()))
		must(0, p.store.Sync())
	}
	return withheld
}

func TestAStrangerCanOfferASupersededRevisionOnlyWithItsBytes(t *testing.T) {
	w, peers := newWorld(t)
	withheld, p := withholdProofOfDropped(w, peers), peers[0]
	if p.Handle(proof.Key{1}, &wire.Offer{Copies: []wire.Copy{{Proof: *withheld.proof}}}); p.hasProof(withheld.ref()) {
		t.Error("the proof alone was kept")
	}
	p.Handle(proof.Key{1}, &wire.Offer{Copies: []wire.Copy{{Proof: *withheld.proof, Bytes: withheld.bytes}}})
	w.wantHeld(peers[:1], withheld)
}

// takeOver has some members finish the handover to the newest term.
func takeOver(w *world, peers ...*peer) {
	for _, p := range peers {
		must(0, p.store.NoteReady(proof.Prefix{}, w.route.Charter.Term))
		must(0, p.store.Sync())
	}
}

// openLosses lets the members look for the bytes that they lack, and returns how many then report a loss.
func openLosses(w *world, members []*peer) (n int) {
	w.run(20*w.Genesis.Timing.Reconcile.Std(), reconcile, fetchBytes, certify)
	for _, p := range members {
		n += len(p.book.Open(findings.Loss))
	}
	return n
}

// The writer is a member too, or has one for a friend, and the others copy the proof from that member.
// Then every member is replaced, three at a time, and those who stay restart.
func TestAMemberAndAWriterCannotHaveALossReportedOfWhatWasNeverSaved(t *testing.T) {
	w, peers := newWorld(t)
	takeOver(w, peers...)
	withheld := withholdProofOfDropped(w, peers)
	peers[0].give(withoutBytes(withheld)...)
	peers[0].lie = claimsSaving
	for rotations := range 4 {
		if n := openLosses(w, peers); n > 0 || !peers[6].hasProof(withheld.ref()) || unbacked(peers) != len(peers) {
			t.Fatalf("after %d rotations %d members report a loss, and that the last has the proof is %v", rotations, n, peers[6].hasProof(withheld.ref()))
		}
		peers = w.rotate(slices.Clone(peers[3:])...)
		for _, p := range peers {
			must(0, p.pull(peers[:2]))
			takeOver(w, p)
			p.restart()
			must(0, p.store.DropBytes(withheld.ref())) // which a voter finds again in its log
		}
	}
}

func TestAWriterAloneCannotHaveALossReportedByWayOfAnUnwittingMember(t *testing.T) {
	t.Run("two members have missed the later revision", func(t *testing.T) {
		w, peers := newWorld(t)
		takeOver(w, peers...)
		withheld := withholdProofOfDropped(w, peers[2:])
		for _, p := range peers[:2] {
			must(p.Accept(withheld.proof, nil))
		}
		if n := openLosses(w, peers); n > 0 {
			t.Errorf("%d members report a loss", n)
		}
	})
	t.Run("the voters have left, and no handover has carried the proposal", func(t *testing.T) {
		w, _ := newWorld(t)
		withheld, peers := w.commit("atlas", 1, 100).unsaved(), w.rotate()
		takeOver(w, peers...)
		must(peers[0].Accept(withheld.proof, nil))
		if n := openLosses(w, peers); n > 0 {
			t.Errorf("%d members report a loss", n)
		}
	})
}

// Two honest members get the proof late, and two liars say that it was never saved. The other three acknowledged it, and have lost the bytes.
func TestARealLossIsReportedThoughLiarsDenyThatItWasSaved(t *testing.T) {
	w, peers := newWorld(t)
	takeOver(w, peers...)
	saved := w.commit("atlas", 1, 100)
	w.commit("atlas", 2, 100, peers...)
	for _, p := range peers[2:5] {
		p.give(withoutBytes(saved)...)
	}
	for _, p := range peers[5:] {
		p.lie = deniesSaving
	}
	if n := openLosses(w, peers[:5]); n != 5 {
		t.Errorf("%d honest members report the loss", n)
	}
}

func TestARevisionThatIsSavedAfterAllCanBeReportedLost(t *testing.T) {
	w, peers := newWorld(t)
	takeOver(w, peers...)
	withheld := withholdProofOfDropped(w, peers)
	peers[0].give(withoutBytes(withheld)...)
	openLosses(w, peers)
	for _, p := range peers {
		must(p.Accept(withheld.proof, withheld.bytes))
		must(0, p.store.DropBytes(withheld.ref()))
	}
	if n := openLosses(w, peers); n != len(peers) {
		t.Errorf("%d members report the loss", n)
	}
}

// The friend shows the proof only in a handover to three newcomers. To them it is like a saved one, so only its bytes can settle the matter.
func TestAHandoverCannotBringALossOfWhatWasNeverSaved(t *testing.T) {
	w, old := newWorld(t)
	takeOver(w, old...)
	old[0].give(withoutBytes(withholdProof(w, old))...)
	peers := w.rotate(slices.Clone(old[3:])...)
	for _, p := range peers[4:] {
		must(0, p.pull(old[:5]))
	}
	takeOver(w, peers...)
	if n := openLosses(w, peers); n > w.Genesis.Faults() {
		t.Errorf("%d members report a loss, which makes the whole network's verdict damaged", n)
	}
}

// The other history that ends in such a handover. Three honest members and two liars saved the revision. Two of
// the three are dead, and the third has lost the bytes. So four members lack the proof, and say that it came late.
func TestARealLossIsReportedThoughOnlyOneSourceOfAHandoverShowsItsProof(t *testing.T) {
	w, old := newWorld(t)
	takeOver(w, old...)
	saved := w.commit("atlas", 1, 100, old[1:3]...)
	w.commit("atlas", 2, 100, old...)
	old[0].give(withoutBytes(saved)...)
	old[1].dead, old[2].dead = true, true
	peers := w.rotate(slices.Clone(old[3:])...)
	for _, p := range peers[4:] {
		must(0, p.pull(append(old[3:7:7], old[0])))
	}
	takeOver(w, peers...)
	if n := openLosses(w, peers[2:]); n <= w.Genesis.Faults() { // the first two are the liars, who need only act as if they had never seen it
		t.Errorf("%d honest members report the loss", n)
	}
}

// Every member finds the proof of an older revision damaged. Their successors will never know that there was one.
func TestAProofThatNobodyGivesBackIsReportedAsALoss(t *testing.T) {
	w, peers := newWorld(t)
	lost, mended := w.commit("atlas", 1, 100, peers...), w.commit("almanac", 1, 100, peers...)
	w.commit("atlas", 2, 100, peers...)
	for i, p := range peers {
		if p.disk.Corrupt(lost.proof.Votes.Signatures[0][:]); i > 0 {
			p.disk.Corrupt(mended.proof.Votes.Signatures[0][:])
		}
		p.step(scrub)
	}
	w.run(10 * time.Minute)
	losses := found(findings.Loss, peers...)
	if len(losses) != len(peers) || slices.ContainsFunc(losses, func(f findings.Finding) bool { return f.Ref != lost.ref() || f.Resolved }) {
		t.Fatalf("%d members have lost %v, and report %+v", len(peers), lost.ref(), losses)
	}

	peers[0].give(lost)
	w.run(10 * time.Minute)
	if open := slices.DeleteFunc(found(findings.Loss, peers...), func(f findings.Finding) bool { return f.Resolved }); len(open) > 0 {
		t.Errorf("the revision is back, and %d members still report its loss", len(open))
	}
}

// One honest member is away while the revision is saved after all, and comes back once its bytes are lost. Two liars say what it says.
func TestAMemberThatMissedALateSaveCannotHelpLiarsToHideItsLoss(t *testing.T) {
	w, peers := newWorld(t)
	takeOver(w, peers...)
	withheld := withholdProofOfDropped(w, peers)
	peers[6].give(withoutBytes(withheld)...)
	openLosses(w, peers)
	for _, p := range peers[1:] {
		must(p.Accept(withheld.proof, withheld.bytes))
		must(0, p.store.DropBytes(withheld.ref()))
	}
	for _, p := range peers[5:] {
		p.lie = deniesSaving
	}
	if n := openLosses(w, peers[:5]); n <= w.Genesis.Faults() {
		t.Errorf("%d honest members report the loss of what four of them acknowledged", n)
	}
}

// saveInALaterTerm has a revision reported as unbacked, and then acknowledged by three newcomers and two liars, while the two
// honest members who reported that are away. The newcomers' copies rot. It returns the honest members, with the newcomers first.
func saveInALaterTerm(w *world, old []*peer) (honest, liars []*peer) {
	takeOver(w, old...)
	withheld := withholdProofOfDropped(w, old)
	old[0].give(withoutBytes(withheld)...)
	openLosses(w, old)
	peers := w.rotate(slices.Clone(old[:4])...)
	for _, p := range peers[4:] {
		must(0, p.pull(old[:5]))
		must(p.Accept(withheld.proof, withheld.bytes))
		must(0, p.store.Sync())
		p.disk.Corrupt(withheld.bytes)
		p.step(scrub)
	}
	takeOver(w, peers...)
	peers[0].lie, peers[1].lie = deniesSaving, deniesSaving
	return slices.Concat(peers[4:], peers[2:4]), peers[:2]
}

func TestNewcomersThatHaveAcknowledgedARevisionDoNotBelieveThatItWasNeverSaved(t *testing.T) {
	w, old := newWorld(t)
	honest, _ := saveInALaterTerm(w, old)
	if n := openLosses(w, honest); n <= w.Genesis.Faults() {
		t.Errorf("%d honest members report the loss of what three of them acknowledged", n)
	}
}

// A writerLink is a link that ends, once its writer has been awake for a minute.
type writerLink struct {
	*link
	end time.Time
}

func (l *writerLink) Err() error {
	if l.now.After(l.end) {
		return context.DeadlineExceeded
	}
	return nil
}

// writeAndSleep has a real writer get a proof, which reaches nobody. The writer then sleeps while meanwhile runs, and goes on to publish it.
func writeAndSleep(w *world, meanwhile func(revision)) error {
	bytes, slept := []byte("held back"), false
	l := &writerLink{(&peer{world: w}).link(), w.now.Add(time.Minute)}
	l.front = func(p *peer, request wire.Message) wire.Message {
		standing, seated := p.Standing(proof.BlockID{})
		switch m := request.(type) {
		case *wire.Locate:
			return &wire.Located{Route: w.route}
		case *wire.MayWrite:
			return &wire.Permit{Standing: standing}
		case *wire.Query:
			return &wire.Head{Standing: standing}
		case *wire.Propose:
			return &wire.Vote{Signature: w.cohort.VotingKeys[w.route.Charter.Seat(p.id)].Sign(proof.VoteDigest(m.Proposal.Hash()))}
		case *wire.Publish:
			if !slept {
				slept = true
				meanwhile(revision{proof: &m.Proof, bytes: bytes})
				l.end = w.now.Add(time.Minute)
				return stall
			} else if !seated {
				return &wire.NotOpen{Standing: standing}
			} else if e := must(p.Accept(&m.Proof, m.Bytes)); !e.Held {
				return wire.Fail(wire.ErrMissing)
			}
			must(0, p.store.Sync())
			return p.ack(m)
		case *wire.Certify:
			return p.Handle(proof.Key{}, m)
		}
		return wire.Fail(wire.ErrInvalid)
	}
	client := quorum.NewClient(w.Verifier(), 8, nil)
	must(client.Learn(w.route))
	_, err := client.Write(l, quorum.Write{
		Collection: w.Owner.Key(), Name: "atlas", Writer: w.Owner, Bytes: bytes,
		Change: proof.Change{ID: proof.WriteID{1}, Size: uint32(len(bytes)), Content: proof.ContentRoot(bytes)},
	})
	return err
}

// findNeverSaved has a later revision saved, and then one member shows the others the proof of r.
func findNeverSaved(w *world, members []*peer, r revision) {
	w.commit("atlas", r.ref().Revision.Seq+1, 100, members...)
	members[0].give(withoutBytes(r)...)
	if openLosses(w, members); unbacked(members) != len(members) {
		w.Fatal("the members do not all report it as unbacked")
	}
}

func TestAWriterThatComesBackSavesWhatWasReportedAsUnbacked(t *testing.T) {
	w, peers := newWorld(t)
	takeOver(w, peers...)
	var held revision
	err := writeAndSleep(w, func(r revision) {
		held = r
		findNeverSaved(w, peers, r)
	})
	peers = peers[1:] // the first has missed the proof's publication
	if w.wantHeld(peers, held); err != nil || unbacked(peers) > 0 || certified(held, peers) != len(peers) {
		t.Errorf("the writer is told %v, %d members still report it, and %d have its certificate", err, unbacked(peers), certified(held, peers))
	}
}

func TestAWriteThatIsOvertakenAsItsTermEndsIsSavedByTheNewcomers(t *testing.T) {
	w, old := newWorld(t)
	takeOver(w, old...)
	err := writeAndSleep(w, func(r revision) {
		old[0].give(r)
		w.commit("atlas", r.ref().Revision.Seq+1, 100, old...)
		peers := w.rotate(slices.Clone(old[:4])...)
		for _, p := range peers {
			must(0, p.pull(old[:5]))
		}
		takeOver(w, peers...)
		w.now = w.now.Add(w.Genesis.Timing.Handover.Std() / 2)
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
			w, old := newWorld(t)
			takeOver(w, old...)
			var held revision
			var peers []*peer
			err := writeAndSleep(w, func(r revision) {
				if held = r; superseded {
					findNeverSaved(w, old, r)
				} else {
					old = w.rotate(old...)
					takeOver(w, old...)
					must(old[0].Accept(r.proof, nil))
					openLosses(w, old)
				}
				peers = w.rotate(slices.Clone(old[:4])...)
				for _, p := range peers[4:] {
					must(0, p.pull(old[:5]))
				}
				takeOver(w, peers...)
				peers[0].lie, peers[1].lie, peers[2].dead, peers[3].dead = deniesSaving, deniesSaving, true, true
			})
			w.wantHeld(peers[4:], held)
			for i, p := range peers {
				if p.dead = false; p.disk.Corrupt(held.bytes) {
					p.step(scrub)
				} else if i >= 4 {
					t.Fatal("a newcomer's copy has not rotted")
				}
			}
			next := w.rotate(slices.Concat(peers[:4], peers[5:])...)
			must(0, next[6].pull(peers[2:]))
			takeOver(w, next...)
			n := openLosses(w, next[2:])
			if n < 2 {
				t.Fatalf("%d report it, though two who acknowledged it are still seated", n)
			}
			if n <= w.Genesis.Faults() || err != nil {
				t.Errorf("%d honest members report the loss, and the writer was told %v", n, err)
			}
		})
	}
}
