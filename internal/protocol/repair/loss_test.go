package repair

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Losses that the stewards have acknowledged stay wanted, and so stay in each member's book.
// A later loss must still be filed under its own revision, or `status` does not count it.
func TestALossIsFiledHoweverManyCameBefore(t *testing.T) {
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

// The only holder of 300 revisions is away for longer than a handover waits. It returns, and every copy is repaired.
// More than f members that still report a loss make the verdict damaged.
func TestNoLossIsLeftOpenOnceEveryRevisionIsBack(t *testing.T) {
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

// sweepFor has some peers make one sweep each at intervals, for a while. It is quicker than run.
func sweepFor(w *world, d, interval time.Duration, peers ...*peer) {
	for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(interval) {
		for _, p := range peers {
			for must(p.Fetch(p.link())) == 0 {
				if !slices.ContainsFunc(slices.Collect(maps.Values(p.fetcher.sweeps)), func(s *sweep) bool { return s.running }) {
					break
				}
			}
		}
	}
}

// loseMany has a member report the loss of more revisions than its book has room for. The ledger takes what it files.
func loseMany(w *world, p *peer, n int) []revision {
	lost := w.fill("lost", n, 1)
	p.give(withoutBytes(lost...)...)
	sweepFor(w, 2*time.Minute, 30*time.Second, p)
	for range n / findings.MaxPerKind {
		for must(p.File(p.link())) == 0 {
		}
		sweepFor(w, time.Minute, time.Minute, p)
	}
	return lost
}

func reportsLoss(p *peer, r revision) bool {
	return p.book.Names(findings.Finding{Kind: findings.Loss, Ref: r.ref()})
}

// Thousands of revisions are stuck. A writer has nevertheless a handover's wait to bring a new one's bytes, however many writes follow it.
func TestANewProofIsNotOverdueBecauseManyOldOnesAre(t *testing.T) {
	w, peers := newWorld(t)
	r, p := w.commit("atlas", 1, 100), peers[0]
	loseMany(w, p, 2100)
	must(p.Accept(r.proof, nil))
	must(0, p.store.SetCertificate(r.cert))
	p.arrivals.Clear()
	if sweepFor(w, w.Genesis.Timing.Handover.Std()/2, time.Second, p); reportsLoss(p, r) {
		t.Error("it is overdue at once")
	}
	if sweepFor(w, 2*time.Minute, time.Minute, p); !reportsLoss(p, r) {
		t.Error("it is not reported after its wait")
	}
}

// refuseBytes has some members answer every request for bytes with refusal, and claim to have all that they are asked about.
func refuseBytes(refusal wire.Message, members ...*peer) {
	for _, p := range members {
		p.lie = func(request wire.Message) wire.Message {
			switch m := request.(type) {
			case *wire.FetchBlocks, *wire.CopyPiece:
				return refusal
			case *wire.Survey:
				return &wire.Surveyed{Custody: slices.Repeat([]wire.Custody{wire.Has}, len(m.Holdings))}
			}
			return nil
		}
	}
}

// Three newcomers are enough to make the verdict damaged. The four others have every byte, and their uplinks are full for an hour.
func TestBytesThatMoreThanFMembersAreTooBusyToSendAreNotReportedLost(t *testing.T) {
	for name, c := range map[string]struct {
		refusal wire.Message
		far     bool // three holders answer long after the rest
	}{
		"busy":     {refusal: wire.Fail(wire.ErrBusy)},
		"far":      {refusal: wire.Fail(wire.ErrBusy), far: true},
		"too late": {refusal: stall},
	} {
		t.Run(name, func(t *testing.T) {
			w, peers := newWorld(t)
			newcomers, holders := peers[:3], peers[3:]
			saved := []revision{w.commit("small", 1, 100, holders...), w.commit("large", 1, 3*wire.PieceBytes, holders...)}
			refuseBytes(c.refusal, holders...)
			for i, p := range peers {
				p.give(withoutBytes(saved...)...)
				lie := p.lie
				p.lie = func(request wire.Message) wire.Message {
					if w.roundTrip = 2 * time.Millisecond; c.far && i > 3 {
						w.roundTrip = 200 * time.Millisecond
					}
					if lie == nil {
						return nil
					}
					return lie(request)
				}
			}
			w.run(time.Hour, fetchBytes)
			if lost, backlog := found(findings.Loss, peers...), newcomers[0].Backlog(); len(lost) > 0 || backlog.Stuck != 2 {
				t.Fatalf("there are %d reports of a loss, and the backlog is %+v", len(lost), backlog)
			}
			for _, p := range holders {
				p.lie = nil
			}
			w.run(time.Minute, fetchBytes)
			w.wantHeld(peers, saved...)
		})
	}
}

// The only holder may be honest and busy, and is waited for longer than a dead one. It may also be a liar, and so is not waited for without end.
func TestMembersThatPleadBusyPutOffTheReportOfALossOnlyForAWhile(t *testing.T) {
	for name, third := range map[string]func(*peer){
		"the others lack the bytes": func(*peer) {},
		"a third cannot read them":  func(p *peer) { refuseBytes(wire.Fail(syscall.EIO), p) },
		"a third has let them rot":  func(p *peer) { refuseBytes(wire.Fail(wire.ErrMissing), p) },
		"a third is busy with everything": func(p *peer) {
			p.lie = func(wire.Message) wire.Message { return wire.Fail(wire.ErrBusy) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, peers := newWorld(t)
			lost, honest := w.commit("atlas", 1, 100), peers[:4]
			for _, p := range honest {
				p.give(withoutBytes(lost)...)
			}
			third(peers[4])
			refuseBytes(wire.Fail(wire.ErrBusy), peers[5:]...)
			w.run(3*w.Genesis.Timing.Handover.Std(), fetchBytes)
			if n := len(found(findings.Loss, honest...)); n > 0 {
				t.Errorf("%d members have reported it too soon", n)
			}
			w.run(4*w.Genesis.Timing.Handover.Std(), fetchBytes)
			if n := len(found(findings.Loss, honest...)); n != len(honest) {
				t.Errorf("%d of %d honest members report the loss", n, len(honest))
			}
		})
	}
}

// A saved revision is lost only when more than f members have failed it, and those may go on saying that they have it.
func TestNoNumberOfMembersThatPleadBusyHidesALossForGood(t *testing.T) {
	for name, refusal := range map[string]wire.Message{"busy": wire.Fail(wire.ErrBusy), "too late": stall} {
		t.Run(name, func(t *testing.T) {
			w, peers := newWorld(t)
			lost, honest := w.commit("atlas", 1, 100), peers[:4]
			for _, p := range honest {
				p.give(withoutBytes(lost)...)
			}
			refuseBytes(refusal, peers[4:]...)
			began := w.now
			sweepFor(w, 23*time.Hour, 10*time.Minute, honest...)
			if n := len(found(findings.Loss, honest...)); n > 0 {
				t.Fatalf("%d members have reported it after %v", n, w.now.Sub(began))
			}
			sweepFor(w, began.Add(24*time.Hour).Sub(w.now), time.Minute, honest...)
			w.run(began.Add(24*time.Hour+10*time.Minute).Sub(w.now), fetchBytes)
			if n := len(found(findings.Loss, honest...)); n != len(honest) {
				t.Errorf("after a day, %d of %d honest members report the loss", n, len(honest))
			}
		})
	}
}

// The only holder is busy with a large revision. Meanwhile it sends all that it has claimed of a batch, which is half.
func TestAHolderThatSendsAllItClaimedOfABatchStillExcusesWhatItIsBusyWith(t *testing.T) {
	for name, lies := range map[string]bool{"honest": false, "it claims the other half too": true} {
		t.Run(name, func(t *testing.T) {
			w, peers := newWorld(t)
			p, holder := peers[0], peers[1]
			large := w.commit("large", 1, 3*wire.PieceBytes, holder)
			p.give(withoutBytes(large)...)
			holder.lie = func(request wire.Message) wire.Message {
				switch m := request.(type) {
				case *wire.CopyPiece:
					return wire.Fail(wire.ErrBusy)
				case *wire.Survey:
					if lies {
						return &wire.Surveyed{Custody: slices.Repeat([]wire.Custody{wire.Has}, len(m.Holdings))}
					}
				}
				return nil
			}
			handover := w.Genesis.Timing.Handover.Std()
			w.run(2*handover, fetchBytes)
			// Older revisions come in the pass that reports losses.
			held, lacked := w.commit("note", 1, 100, holder), w.commit("note", 2, 100)
			p.give(withoutBytes(held, lacked)...)
			w.run(handover/2, fetchBytes)
			w.wantHeld(peers[:1], held)
			if lost := found(findings.Loss, p); len(lost) > 0 != lies {
				t.Errorf("the losses reported are %v", lost)
			}
		})
	}
}

// Thousands of revisions have been lost for over a day. Then another is stuck, and its holders are busy.
func TestAnOldLossDoesNotUseUpTheDayForWhichManyOthersAreVouchedFor(t *testing.T) {
	slow.Test(t)
	w, peers := newWorld(t)
	p := peers[0]
	loseMany(w, p, 2100)
	sweepFor(w, 25*time.Hour, time.Hour, p)
	r := w.commit("atlas", 1, 100, peers[1:]...)
	p.give(withoutBytes(r)...)
	refuseBytes(wire.Fail(wire.ErrBusy), peers[1:]...)
	if sweepFor(w, 23*time.Hour, time.Hour, p); reportsLoss(p, r) {
		t.Error("a loss is reported within the day")
	}
	if sweepFor(w, 3*time.Hour, time.Hour, p); !reportsLoss(p, r) {
		t.Error("no loss is reported after a day")
	}
}

// Those that are too many to time get their turn as the others are reported.
func TestEveryLossIsReportedThoughTheyAreTooManyToTimeAtOnce(t *testing.T) {
	slow.Test(t)
	w, peers := newWorld(t)
	for _, r := range loseMany(w, peers[0], maxMissed+100) {
		if !reportsLoss(peers[0], r) {
			t.Fatalf("%v is not reported", r.ref())
		}
	}
}

// A member misses a revision once, and then does not try for two days. When it tries again, the holders are busy or away for a moment.
func TestTimeInWhichAMemberDidNotTryDoesNotCountTowardsALoss(t *testing.T) {
	const days = 48 * time.Hour
	for name, idle := range map[string]func(*world, *peer){
		"it is not seated": func(w *world, p *peer) {
			p.knows = new(wire.Route)
			sweepFor(w, days, time.Hour, p)
			p.knows = nil
		},
		"its seat is bare": func(w *world, p *peer) {
			bare := true
			p.cfg.Bare = func(proof.Prefix, proof.Key) bool { return bare }
			sweepFor(w, days, time.Hour, p)
			bare = false
		},
		"it is paused":  func(w *world, _ *peer) { w.now = w.now.Add(days) },
		"it is stopped": func(w *world, p *peer) { w.now = w.now.Add(days); p.restart() },
	} {
		for _, away := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", away ", away), func(t *testing.T) {
				w, peers := newWorld(t)
				p, r := peers[0], w.commit("atlas", 1, 100, peers[1:]...)
				p.give(withoutBytes(r)...)
				refuseBytes(wire.Fail(wire.ErrBusy), peers[1:]...)
				sweepFor(w, time.Second, time.Second, p)
				idle(w, p)
				for _, holder := range peers[1:] {
					holder.dead = away
				}
				if sweepFor(w, time.Second, time.Second, p); reportsLoss(p, r) {
					t.Fatal("one sweep has reported a loss")
				}
				if sweepFor(w, 23*time.Hour, time.Hour, p); reportsLoss(p, r) != away {
					t.Errorf("after 23 hours, that it reports a loss is %v", !away)
				}
			})
		}
	}
}

// Three liars plead busy for what is lost, and an honest member runs for only eight hours a day.
func TestRestartsDoNotPutOffTheReportOfALossForGood(t *testing.T) {
	w, peers := newWorld(t)
	p, lost := peers[0], w.commit("atlas", 1, 100)
	p.give(withoutBytes(lost)...)
	refuseBytes(wire.Fail(wire.ErrBusy), peers[4:]...)
	for day := 1; day <= 4; day++ {
		if sweepFor(w, 8*time.Hour-time.Minute, 10*time.Minute, p); reportsLoss(p, lost) != (day == 4) {
			t.Fatalf("on day %d, that it reports the loss is %v", day, day != 4)
		}
		w.now = w.now.Add(16 * time.Hour)
		p.restart()
	}
}

// A member misses a revision once, and then for two days stands still in the middle of a round, or has no room
// for the bytes that it is served. After that the holders are busy for one sweep.
func TestRoundsThatStandStillOrFailDoNotCountTowardsALoss(t *testing.T) {
	const days = 48 * time.Hour
	pauseAt := func(surveys int) func(*world, *peer, []*peer) {
		return func(w *world, p *peer, holders []*peer) {
			left, answer := surveys, holders[0].lie
			holders[0].lie = func(request wire.Message) wire.Message {
				if rpc.Is[*wire.Survey](request) {
					if left--; left == 0 {
						w.now = w.now.Add(days)
					}
				}
				return answer(request)
			}
			sweepFor(w, time.Second, time.Second, p)
		}
	}
	for name, idle := range map[string]func(*world, *peer, []*peer){
		"it is paused in the first pass":  pauseAt(1),
		"it is paused in the second pass": pauseAt(2),
		"its disk is full": func(w *world, p *peer, holders []*peer) {
			for _, holder := range holders {
				holder.lie = nil
			}
			p.disk.SetCapacity(16 << 10)
			p.store.Full() // which measures the room
			for end := w.now.Add(days); w.now.Before(end); w.now = w.now.Add(10 * time.Minute) {
				_, _ = p.Fetch(p.link())
			}
			refuseBytes(wire.Fail(wire.ErrBusy), holders...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, peers := newWorld(t)
			p, r := peers[0], w.commit("atlas", 1, 100, peers[1:]...)
			p.give(withoutBytes(r)...)
			refuseBytes(wire.Fail(wire.ErrBusy), peers[1:]...)
			sweepFor(w, time.Second, time.Second, p)
			idle(w, p, peers[1:])
			if sweepFor(w, time.Second, time.Second, p); reportsLoss(p, r) {
				t.Fatal("one sweep has reported a loss")
			}
			if sweepFor(w, 23*time.Hour, time.Hour, p); reportsLoss(p, r) {
				t.Error("a loss is reported within the day")
			}
			if sweepFor(w, 3*time.Hour, time.Hour, p); !reportsLoss(p, r) {
				t.Error("no loss is reported after a day")
			}
		})
	}
}

// Every place is taken by a revision that has been vouched for all day. One that finds none has not had its wait.
func TestARevisionThatCannotBeTimedYetIsNotReported(t *testing.T) {
	w, peers := newWorld(t)
	p, s := peers[0], new(sweep)
	p.loadMisses()
	for range 2 {
		for i := range maxMissed {
			p.noteMissed(s, proof.Ref{Block: proof.BlockID{byte(i), byte(i >> 8)}}, vouched)
		}
		for _, e := range []excuse{0, pleaded, vouched} {
			if p.noteMissed(s, proof.Ref{Block: proof.BlockID{2: 1, 3: byte(e)}}, e) || len(p.fetcher.misses) != maxMissed {
				t.Errorf("with excuse %d it is reported at once, or %d are timed", e, len(p.fetcher.misses))
			}
		}
		w.now = w.now.Add(2 * longestVouching)
	}
}

// A slowLink is one on which some members drag out each answer to a request for bytes.
type slowLink struct {
	*link
	draggers []*peer
}

func (l slowLink) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	if rpc.Is[*wire.FetchBlocks](request) && slices.ContainsFunc(l.draggers, func(p *peer) bool { return p.id == to.ID }) {
		defer func(usual time.Duration) { l.roundTrip = usual }(l.roundTrip)
		l.roundTrip, timeout = rpc.Longest(0, wire.PieceBytes), rpc.Forever // the timeout stands still while bytes move
	}
	l.link.Ask(to, request, timeout)
}

// Two liars claim a page of lost revisions, and trickle a refusal of each, so that every round takes hours.
// Writes go on, and so there is hardly any time between rounds.
func TestLiarsThatMakeRoundsLongDoNotPutOffTheReportOfALoss(t *testing.T) {
	w, peers := newWorld(t)
	w.Genesis.Timing.Handover, w.Genesis.Timing.Reconcile = proof.PublicTiming().Handover, proof.PublicTiming().Reconcile
	p, liars, lost := peers[0], peers[1:3], w.fill("lost", wire.MaxHoldings, wire.PieceBytes/2+1)
	p.give(withoutBytes(lost...)...)
	refuseBytes(wire.Fail(wire.ErrBusy), liars...)
	var longest time.Duration
	for end := w.now.Add(48 * time.Hour); len(found(findings.Loss, p)) == 0; p.WakeFetch() {
		began := w.now
		if began.After(end) {
			t.Fatalf("no loss is reported in two days, with rounds of up to %v", longest)
		}
		wait := must(p.Fetch(slowLink{p.link(), liars}))
		longest, w.now = max(longest, w.now.Sub(began)), w.now.Add(wait)
	}
	if longest <= longestRound {
		t.Errorf("the longest round took only %v", longest)
	}
}

// lossBesideBytesThatDoNotFit has five full members sweep for two days. They lack a lost revision, and one that the other two serve.
// It returns how many report the loss.
func lossBesideBytesThatDoNotFit(t *testing.T, claimed bool) (reports int) {
	w, peers := newWorld(t)
	full, served, lost := peers[2:], w.commit("atlas", 1, 100, peers[:2]...), w.commit("folio", 1, 100)
	for _, p := range full {
		p.give(withoutBytes(served, lost)...)
		p.disk.SetCapacity(16 << 10)
		p.store.Full() // which measures the room
	}
	if claimed {
		peers[0].lie = func(request wire.Message) wire.Message {
			if m, ok := request.(*wire.Survey); ok {
				return &wire.Surveyed{Custody: slices.Repeat([]wire.Custody{wire.Has}, len(m.Holdings))}
			}
			return nil
		}
	}
	for end := w.now.Add(48 * time.Hour); w.now.Before(end); w.now = w.now.Add(20 * time.Minute) {
		for _, p := range full {
			_, _ = p.Fetch(p.link())
		}
	}
	for _, p := range full {
		if reportsLoss(p, served) || p.holds(served) > 0 || p.Backlog().Copies != 2 {
			t.Errorf("a full member reports %v, and has a backlog of %+v", found(findings.Loss, p), p.Backlog())
		}
		if reportsLoss(p, lost) {
			reports++
		}
	}
	return reports
}

func TestFullMembersReportALossBesideBytesThatTheyHaveNoRoomFor(t *testing.T) {
	if n := lossBesideBytesThatDoNotFit(t, false); n != 5 {
		t.Errorf("%d of 5 full members report the loss", n)
	}
}

func TestALiarsClaimDoesNotKeepFullMembersFromReportingALoss(t *testing.T) {
	if n := lossBesideBytesThatDoNotFit(t, true); n != 5 {
		t.Errorf("%d of 5 full members report the loss", n)
	}
}

// fullMemberBeside returns a full member that lacks a revision of which one neighbour has the only copy.
func fullMemberBeside(t *testing.T) (w *world, p, holder *peer, r revision) {
	w, peers := newWorld(t)
	w.Genesis.Timing.Handover, w.Genesis.Timing.Reconcile = proof.PublicTiming().Handover, proof.PublicTiming().Reconcile
	p, holder, r = peers[0], peers[1], w.commit("atlas", 1, 100, peers[1])
	p.give(withoutBytes(r)...)
	p.disk.SetCapacity(16 << 10)
	p.store.Full() // which measures the room
	return w, p, holder, r
}

// fetchWhileFull has a member do a round of fetching each minute, although its store fails them.
func (p *peer) fetchWhileFull(d time.Duration) {
	for end := p.now.Add(d); p.now.Before(end); p.now = p.now.Add(time.Minute) {
		_, _ = p.Fetch(p.link())
	}
}

func TestAFullMemberDoesNotAddUpAHoldersShortAbsences(t *testing.T) {
	w, p, holder, r := fullMemberBeside(t)
	for i := range 12 {
		holder.dead = true
		p.fetchWhileFull(w.Genesis.Timing.Handover.Std() / 3)
		holder.dead = false
		if p.fetchWhileFull(time.Hour); reportsLoss(p, r) {
			t.Fatalf("a loss is reported after %d short absences", i+1)
		}
	}
}

func TestAFullMemberEndsItsReportOfALossWhenTheBytesAreServedAgain(t *testing.T) {
	_, p, holder, r := fullMemberBeside(t)
	loss := findings.Finding{Kind: findings.Loss, Ref: r.ref()}
	holder.dead = true
	if p.fetchWhileFull(time.Hour); !p.book.IsOpen(loss) {
		t.Fatal("no loss is reported")
	}
	holder.dead = false
	if p.fetchWhileFull(time.Hour); p.book.IsOpen(loss) {
		t.Error("the loss is still reported an hour after the holder came back")
	}
	holder.dead = true
	if p.fetchWhileFull(time.Hour); !p.book.IsOpen(loss) {
		t.Error("the loss is not reported again")
	}
}

// A full member tries scarce revisions once a day, and never those that an honest member must be among the claimants of.
func TestAFullMemberSeldomFetchesWhatItCannotKeep(t *testing.T) {
	for holders, want := range map[int]int{2: 2, 3: 0} {
		w, peers := newWorld(t)
		p, all := peers[0], w.fill("note", 60, wire.PieceBytes+1, peers[1:1+holders]...)
		p.give(withoutBytes(all...)...)
		p.disk.SetCapacity(16 << 10)
		p.store.Full() // which measures the room
		asked := make(map[proof.Ref]int)
		for _, holder := range peers[1:] {
			holder.lie = func(request wire.Message) wire.Message {
				if m, ok := request.(*wire.CopyPiece); ok && m.Index == 0 {
					asked[m.Ref]++
				}
				return nil
			}
		}
		for end := w.now.Add(36 * time.Hour); w.now.Before(end); w.now = w.now.Add(45 * time.Minute) {
			_, _ = p.Fetch(p.link())
		}
		// Every round begins on the first few, to see if there is room.
		least := asked[slices.MinFunc(all, func(a, b revision) int { return asked[a.ref()] - asked[b.ref()] }).ref()]
		if least != want || len(found(findings.Loss, p)) > 0 {
			t.Errorf("with %d holders, the last revision was fetched %d times, and the losses are %v", holders, least, found(findings.Loss, p))
		}
	}
}

func TestAMemberWhoseDiskTakesNoWritesDoesNotAddUpAHoldersShortAbsences(t *testing.T) {
	w, peers := newWorld(t)
	w.Genesis.Timing.Handover, w.Genesis.Timing.Reconcile = proof.PublicTiming().Handover, proof.PublicTiming().Reconcile
	p, holder := peers[0], peers[1]
	p.give(withoutBytes(w.fill("atlas", 12, wire.PieceBytes/2, holder)...)...)
	p.disk.FailWrites(syscall.EROFS)
	for i := range 6 {
		holder.dead = true
		p.fetchWhileFull(w.Genesis.Timing.Handover.Std() / 3)
		holder.dead = false
		if p.fetchWhileFull(w.Genesis.Timing.Handover.Std() / 3); len(found(findings.Loss, p)) > 0 {
			t.Fatalf("a loss is reported after %d short absences", i+1)
		}
	}
}

func TestJunkDoesNotEndALossAtAMemberThatCanStoreNothing(t *testing.T) {
	for name, fail := range map[string]func(*peer){
		"full":       func(*peer) {},
		"read-only":  func(p *peer) { p.disk.FailWrites(syscall.EROFS) },
		"unreadable": func(p *peer) { p.disk.FailReads(func(string, int64, int) error { return syscall.EIO }) },
	} {
		_, p, liar, r := fullMemberBeside(t)
		liar.dead = true
		p.fetchWhileFull(time.Hour)
		fail(p)
		asked := false
		liar.dead, liar.lie = false, func(request wire.Message) wire.Message {
			reply := liar.Handle(p.id, request)
			if m, ok := reply.(*wire.Blocks); ok {
				m.Blocks[0].Bytes, asked = make([]byte, len(r.bytes)), true
			}
			return reply
		}
		for range 60 {
			if p.fetchWhileFull(time.Minute); !p.book.IsOpen(findings.Finding{Kind: findings.Loss, Ref: r.ref()}) {
				t.Fatalf("%s: the loss is not reported", name)
			}
		}
		if !asked {
			t.Errorf("%s: the liar was not asked", name)
		}
	}
}
