package release_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/release"
	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func keeps(p *Peer, r Revision) bool { return Must(p.Store.Holds(r.Ref())) }

func refusesProposals(request wire.Message) wire.Message {
	switch request.(type) {
	case *wire.CopyPiece, *wire.FetchBlocks:
		return Stall
	}
	return nil
}

// Three honest members and two liars vote. The liars stay, and help nobody. The five honest members are replaced, twice over,
// and each dies once the handover is done. The liars then show the proof in a handover, so that nobody can say that it came late.
func TestAProofThatIsShownAfterItsVotersHaveGoneIsNoLoss(t *testing.T) {
	for _, atOnce := range []int{1, 3, 5} {
		for _, superseded := range []bool{true, false} {
			t.Run(fmt.Sprintf("%d at once, superseded %v", atOnce, superseded), func(t *testing.T) {
				w, peers := NewWorld(t)
				TakeOver(w, peers...)
				withheld, later := w.Commit("atlas", 1, 3*wire.PieceBytes+1).Unsaved(), w.Commit("atlas", 2, 100)
				Vote(withheld, peers[2:5]...)
				liars := slices.Clone(peers[:2])
				liars[0].Lie, liars[1].Lie = refusesProposals, refusesProposals
				for replaced := 0; replaced <= 10; replaced += atOnce {
					gone := peers[2 : 2+min(replaced, atOnce)]
					peers = w.Rotate(slices.Concat(liars, peers[2+len(gone):])...)
					for _, p := range peers { // as a handover would
						if Vote(later, p); superseded {
							p.Give(later)
						} else {
							Vote(withheld, p)
						}
					}
					TakeOver(w, peers...)
					for _, p := range gone {
						p.Dead = true
					}
					Upkeep(w, 15*time.Minute, peers...)
				}
				liars[0].Give(WithoutBytes(withheld)...)
				peers = w.Rotate(peers...)
				for _, p := range peers[2:] {
					Must(0, p.PullFrom(liars))
				}
				TakeOver(w, peers...)
				if n := OpenLosses(w, peers[2:]); n > 0 {
					t.Errorf("%d members report a loss", n)
				}
				if !superseded {
					w.WantHeld(peers[2:], withheld)
				} else if n := Unbacked(peers[2:]); n != 5 {
					t.Errorf("%d members report an unbacked proof", n)
				}
			})
		}
	}
}

// A former member's proposals must not keep it from leaving, even beneath a revision that it cannot release.
func TestSupersededProposalsExpireOnlyAfterASeatAndItsGrace(t *testing.T) {
	w, old := NewWorld(t)
	w.Genesis.Timing.Release = proof.Duration(time.Hour)
	withheld, voter := WithholdProof(w, old), old[0]
	refuseOffers(w.Rotate())
	if voter.ReleaseAmidUpkeep(55 * time.Minute); !keeps(voter, withheld) {
		t.Error("it has expired within the grace")
	}
	if voter.ReleaseAmidUpkeep(20 * time.Minute); keeps(voter, withheld) {
		t.Error("it has not expired")
	}
	voter.WantProofs(1)
}

// Two liars and three honest members vote, and one of the three dies, which is one fault more than f. The other two leave later.
func TestAProofOfWhatWasNeverSavedIsNoLossThoughOverFOfItsVotersHaveFailed(t *testing.T) {
	w, peers := NewWorld(t)
	TakeOver(w, peers...)
	withheld, later := w.Commit("atlas", 1, 100).Unsaved(), w.Commit("atlas", 2, 100, peers...)
	Vote(withheld, peers[2:5]...)
	for range 3 {
		peers[2].Dead = true
		peers = w.Rotate(slices.Concat(peers[:2], peers[3:])...)
		peers[6].Give(later)
		TakeOver(w, peers...)
	}
	peers[0].Give(WithoutBytes(withheld)...)
	peers = w.Rotate(peers...)
	for _, p := range peers[2:] {
		Must(0, p.PullFrom(peers[:2]))
	}
	TakeOver(w, peers...)
	if n := OpenLosses(w, peers[2:]); n > 0 || Unbacked(peers[2:]) != 5 {
		t.Errorf("%d members report a loss, and %d an unbacked proof", n, Unbacked(peers[2:]))
	}
}

// writeAmong has a real writer write to some members, while the rest hear nothing. It returns the revision, and their disks as they
// were when they had voted. Unless the writer is to save the revision, it holds the proof back.
func writeAmong(w *World, members []*Peer, save bool) (r Revision, voted []*storetest.Disk, err error) {
	r.Bytes = []byte("held back")
	l := &WriterLink{Link: (&Peer{World: w}).Link(), End: w.Clock.Add(time.Minute)}
	l.Front = func(p *Peer, request wire.Message) wire.Message {
		if !slices.Contains(members, p) {
			return Stall
		}
		standing, _ := p.Standing(proof.BlockID{})
		switch m := request.(type) {
		case *wire.MayWrite:
			return &wire.Permit{Standing: standing}
		case *wire.Query:
			return &wire.Head{Standing: standing}
		case *wire.Propose:
			Must(0, p.Store.AddPending(&m.Proposal, m.Bytes))
			Must(0, p.Store.Sync())
			voted = append(voted, p.Disk.Snapshot())
			return &wire.Vote{Signature: w.Cohort.VotingKeys[w.Route.Charter.Seat(p.ID)].Sign(proof.VoteDigest(m.Proposal.Hash()))}
		case *wire.Publish:
			if r.Proof = &m.Proof; !save {
				return Stall
			}
			Must(p.Accept(&m.Proof, m.Bytes))
			Must(0, p.Store.Sync())
			return p.Ack(m)
		}
		if reply := p.Handle(proof.Key{}, request); reply != nil {
			return reply
		}
		return Stall // such as a search for the cohort
	}
	client := quorum.NewClient(w.Verifier(), 8, nil)
	Must(client.Learn(w.Route))
	_, err = client.Write(l, quorum.Write{
		Collection: w.Owner.Key(), Name: "atlas", Writer: w.Owner, Bytes: r.Bytes,
		Change: proof.Change{ID: proof.WriteID{1}, Size: uint32(len(r.Bytes)), Content: proof.ContentRoot(r.Bytes)},
	})
	return r, voted, err
}

// showInAHandover has the first two members, who are liars, show a proof as a term ends. It returns how many of the others report a loss.
func showInAHandover(w *World, peers []*Peer, r Revision) int {
	peers[0].Give(WithoutBytes(r)...)
	peers = w.Rotate(peers...)
	for _, p := range peers[2:] {
		Must(0, p.PullFrom(peers[:2]))
	}
	TakeOver(w, peers...)
	return OpenLosses(w, peers[2:])
}

// The history above is played twice. In one the writer holds the proof back. In the other it is told that the revision is saved, and the
// disks of the three honest voters then go back to when they had voted, which undoes whatever else a write might leave there.
// From then on every message is the same in both. So no rule can tell them apart, and both must be reported as unbacked.
func TestAHeldBackProofCannotBeToldFromALossOnceAllItsVotersHaveFailed(t *testing.T) {
	play := func(save bool) (heard []byte, reports int) {
		w, peers := NewWorld(t)
		TakeOver(w, peers...)
		began := w.Clock
		r, voted, err := writeAmong(w, peers[:5], save)
		if (err == nil) != save || len(voted) != 5 {
			t.Fatalf("%d have voted, and the writer was told %v", len(voted), err)
		}
		for i, p := range peers[:5] {
			p.Disk = voted[i]
			p.Boot()
		}
		for _, liar := range peers[:2] {
			Must(0, liar.Store.Remove(r.Ref()))
		}
		w.Clock, w.Overhear = began.Add(time.Hour), func(m []byte) { heard = append(heard, m...) }
		later := w.Commit("atlas", r.Ref().Revision.Seq+1, 100, peers...)
		for range 3 {
			peers[2].Dead = true
			peers = w.Rotate(slices.Concat(peers[:2], peers[3:])...)
			peers[6].Give(later)
			TakeOver(w, peers...)
		}
		showInAHandover(w, peers, r)
		return heard, Unbacked(peers[2:])
	}
	heldBack, _ := play(false)
	saved, reports := play(true)
	if len(saved) == 0 || !bytes.Equal(heldBack, saved) {
		t.Errorf("the histories differ, with %d and %d bytes of messages", len(heldBack), len(saved))
	}
	if reports != 5 {
		t.Errorf("%d honest members report the missing bytes of what was saved", reports)
	}
}

// Two liars and three honest members vote, and nobody else fails. The three are replaced, and keep the bytes for their whole grace period.
func TestAProofOfWhatWasNeverSavedIsNoLossThoughNobodyCouldInheritIt(t *testing.T) {
	for _, name := range []string{"the members stay full", "a second term begins first"} {
		t.Run(name, func(t *testing.T) {
			w, peers := NewWorld(t)
			TakeOver(w, peers...)
			withheld, later := w.Commit("atlas", 1, 100).Unsaved(), w.Commit("atlas", 2, 100, peers...)
			voters, full := slices.Clone(peers[2:5]), name == "the members stay full"
			Vote(withheld, voters...)
			replace := func() {
				peers = w.Rotate(slices.Concat(peers[:2], peers[3:])...)
				peers[6].Give(later)
				TakeOver(w, peers...)
			}
			for range voters {
				if replace(); full {
					for _, p := range peers[2:] {
						p.Disk.SetCapacity(100 << 10)
					}
				}
			}
			Upkeep(w, time.Hour, voters...)
			w.Run(10*w.Genesis.Timing.Release.Std(), Release)
			for _, p := range peers {
				p.Disk.SetCapacity(1 << 40)
				p.Store.Full() // which measures the room
			}
			if n := showInAHandover(w, peers, withheld); n > 0 || peers[6].Holds(withheld) == 0 && Unbacked(peers[2:]) != 5 {
				t.Errorf("%d members report a loss, and %d an unbacked proof", n, Unbacked(peers[2:]))
			}
		})
	}
}

// A peer that has just started has yet to hear of its seats, and its upkeep does not wait for that.
func TestRestartsDoNotLetSupersededProposalsExpire(t *testing.T) {
	w, peers := NewWorld(t)
	w.Genesis.Timing.Release = proof.Duration(time.Hour)
	withheld, voter := WithholdProof(w, peers), peers[0]
	for range 3 {
		Must(0, voter.Store.Close())
		voter.Boot()
		voter.Knows = new(wire.Route)
		Upkeep(w, time.Minute, voter)
		voter.Knows = nil
		Upkeep(w, 2*time.Hour, voter)
	}
	if !keeps(voter, withheld) {
		t.Error("it has expired in a seat")
	}
}

// They do not expire, so a release must go through them all.
func TestManyLostRacesDoNotHoldUpARelease(t *testing.T) {
	took := func(races int) time.Duration {
		w, old := NewWorld(t)
		voter := old[0]
		for _, name := range []string{"atlas", "letter"} {
			for seq := range uint64(races) {
				Must(0, voter.Store.AddPending(w.Cohort.Propose(name, seq+1, []byte("draft")), []byte("draft")))
			}
			w.Commit(name, uint64(races+1), 100, voter)
		}
		w.Rotate()
		began := w.Clock
		for voter.Store.Usage().Pendings > 0 && w.Clock.Sub(began) < time.Hour {
			w.Run(time.Second, Release)
		}
		return w.Clock.Sub(began)
	}
	if few, many := took(1), took(5*wire.MaxHoldings+1); many > few+10*time.Second {
		t.Errorf("it took %v, and %v with one lost race for each block", many, few)
	}
}

// Each proposal goes to f+1 members, none of which votes for more than the quota.
func TestANewTermDoesNotTakeAMemberPastACollectionsQuota(t *testing.T) {
	const size = 10_000
	w, peers := NewWorld(t)
	for seq := range 7 {
		Vote(w.Commit("atlas", uint64(seq+1), size), peers[seq], peers[(seq+1)%7], peers[(seq+2)%7])
	}
	w.Commit("atlas", 8, 0, peers...)
	quota := peers[0].Store.CollectionWeight(w.Owner.Key())
	w.Rotate(peers...)
	if w.Run(time.Minute, Reconcile, FetchBytes, Expire); peers[0].Store.CollectionWeight(w.Owner.Key()) > quota {
		t.Errorf("a member has %d bytes under a quota of %d", peers[0].Store.CollectionWeight(w.Owner.Key()), quota)
	}
}

func TestAProposalExpiresOnlyLongAfterALaterRevisionIsProven(t *testing.T) {
	w, peers := NewWorld(t)
	voter, low, later, high := peers[0], w.Commit("atlas", 1, 100), w.Commit("atlas", 2, 100), w.Commit("atlas", 3, 100)
	Vote(low, voter)
	Vote(high, voter)
	voter.ExpireFor(time.Hour - time.Minute)
	voter.Give(later)
	weight := voter.Store.CollectionWeight(w.Owner.Key())
	if voter.ExpireFor(release.SupersededFor); !keeps(voter, low) {
		t.Fatal("it has expired too soon")
	}
	if voter.ExpireFor(release.SupersededFor + 3*time.Minute); keeps(voter, low) || !keeps(voter, high) {
		t.Errorf("that it keeps the lower is %v, and the higher %v", keeps(voter, low), keeps(voter, high))
	}
	if now := voter.Store.CollectionWeight(w.Owner.Key()); now != weight {
		t.Errorf("the collection weighed %d, and weighs %d", weight, now)
	}
}

// The voter has the last bytes of a saved revision. Five liars deny its proof, and the one member that has it cannot say so for an hour.
func TestTheLastBytesOfASupersededRevisionDoNotExpire(t *testing.T) {
	for _, cause := range []string{"it is silent", "it withholds the proof", "three are in their handover", "the term is missing"} {
		w, _ := NewWorld(t)
		saved, peers := w.Commit("atlas", 1, 100), w.Rotate()
		voter, honest := peers[0], peers[1]
		Vote(saved, voter)
		w.Commit("atlas", 2, 100, peers...)
		switch cause {
		case "it is silent":
			honest.Dead = true
		case "it withholds the proof":
			honest.Give(WithoutBytes(saved)...)
			honest.Lie = func(request wire.Message) wire.Message {
				if _, ok := request.(*wire.FetchProofs); ok {
					return wire.Fail(wire.ErrBusy)
				}
				return nil
			}
		case "three are in their handover":
			peers[1].Closed, peers[2].Closed, peers[3].Closed = true, true, true
		default:
			w.Route.Charter.Gap = proof.Gap{To: w.Route.Charter.Term}
		}
		if voter.ExpireFor(time.Hour); !keeps(voter, saved) {
			t.Fatalf("%s, and the bytes have expired", cause)
		}
		honest.Dead, honest.Lie, w.Route.Charter.Gap = false, nil, proof.Gap{}
		honest.Give(WithoutBytes(saved)...)
		voter.ExpireFor(time.Hour)
		w.WantHeld(peers[:1], saved)
	}
}

// A conditional write counts on members to show a superseded proposal for five minutes. Here the wall clock gains an hour after two.
func TestAClockThatStepsForwardDoesNotExpireAProposalEarly(t *testing.T) {
	w, peers := NewWorld(t)
	voter, rival := peers[0], w.Commit("atlas", 1, 0)
	Vote(rival, voter)
	w.Commit("atlas", 2, 0, peers...)
	voter.ExpireFor(2 * time.Minute)
	voter.Config.Date = func() time.Time { return w.Clock.Add(time.Hour) }
	if voter.ExpireFor(8 * time.Minute); !keeps(voter, rival) {
		t.Error("the proposal has expired within nine minutes")
	}
	if voter.ExpireFor(3 * time.Minute); keeps(voter, rival) {
		t.Error("the proposal has not expired after thirteen minutes")
	}
}
