package repair

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func vote(r revision, voters ...*peer) {
	for _, p := range voters {
		must(0, p.store.AddPending(&r.proof.Proposal, r.bytes))
		must(0, p.store.Sync())
	}
}

func upkeep(w *world, d time.Duration, peers ...*peer) {
	for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(time.Minute) {
		for _, p := range peers {
			must(0, p.store.Maintain(w.now))
		}
	}
}

func keeps(p *peer, r revision) bool { return must(p.store.Holds(r.ref())) }

func refusesProposals(request wire.Message) wire.Message {
	switch request.(type) {
	case *wire.CopyPiece, *wire.FetchBlocks:
		return stall
	}
	return nil
}

// Three honest members and two liars vote. The liars stay, and help nobody. The five honest members are replaced, twice over,
// and each dies once the handover is done. The liars then show the proof in a handover, so that nobody can say that it came late.
func TestAProofThatIsShownAfterItsVotersHaveGoneIsNoLoss(t *testing.T) {
	for _, atOnce := range []int{1, 3, 5} {
		for _, superseded := range []bool{true, false} {
			t.Run(fmt.Sprintf("%d at once, superseded %v", atOnce, superseded), func(t *testing.T) {
				w, peers := newWorld(t)
				takeOver(w, peers...)
				withheld, later := w.commit("atlas", 1, 3*wire.PieceBytes+1).unsaved(), w.commit("atlas", 2, 100)
				vote(withheld, peers[2:5]...)
				liars := slices.Clone(peers[:2])
				liars[0].lie, liars[1].lie = refusesProposals, refusesProposals
				for replaced := 0; replaced <= 10; replaced += atOnce {
					gone := peers[2 : 2+min(replaced, atOnce)]
					peers = w.rotate(slices.Concat(liars, peers[2+len(gone):])...)
					for _, p := range peers { // as a handover would
						if vote(later, p); superseded {
							p.give(later)
						} else {
							vote(withheld, p)
						}
					}
					takeOver(w, peers...)
					for _, p := range gone {
						p.dead = true
					}
					upkeep(w, 15*time.Minute, peers...)
				}
				liars[0].give(withoutBytes(withheld)...)
				peers = w.rotate(peers...)
				for _, p := range peers[2:] {
					must(0, p.pull(liars))
				}
				takeOver(w, peers...)
				if n := openLosses(w, peers[2:]); n > 0 {
					t.Errorf("%d members report a loss", n)
				}
				if !superseded {
					w.wantHeld(peers[2:], withheld)
				} else if n := unbacked(peers[2:]); n != 5 {
					t.Errorf("%d members report an unbacked proof", n)
				}
			})
		}
	}
}

// A former member's proposals must not keep it from leaving, even beneath a revision that it cannot release.
func TestSupersededProposalsExpireOnlyAfterASeatAndItsGrace(t *testing.T) {
	w, old := newWorld(t)
	w.Genesis.Timing.Release = proof.Duration(time.Hour)
	withheld, voter := withholdProof(w, old), old[0]
	refuseOffers(w.rotate())
	if voter.releaseAmidUpkeep(55 * time.Minute); !keeps(voter, withheld) {
		t.Error("it has expired within the grace")
	}
	if voter.releaseAmidUpkeep(20 * time.Minute); keeps(voter, withheld) {
		t.Error("it has not expired")
	}
	voter.wantProofs(1)
}

// Two liars and three honest members vote, and one of the three dies, which is one fault more than f. The other two leave later.
func TestAProofOfWhatWasNeverSavedIsNoLossThoughOverFOfItsVotersHaveFailed(t *testing.T) {
	w, peers := newWorld(t)
	takeOver(w, peers...)
	withheld, later := w.commit("atlas", 1, 100).unsaved(), w.commit("atlas", 2, 100, peers...)
	vote(withheld, peers[2:5]...)
	for range 3 {
		peers[2].dead = true
		peers = w.rotate(slices.Concat(peers[:2], peers[3:])...)
		peers[6].give(later)
		takeOver(w, peers...)
	}
	peers[0].give(withoutBytes(withheld)...)
	peers = w.rotate(peers...)
	for _, p := range peers[2:] {
		must(0, p.pull(peers[:2]))
	}
	takeOver(w, peers...)
	if n := openLosses(w, peers[2:]); n > 0 || unbacked(peers[2:]) != 5 {
		t.Errorf("%d members report a loss, and %d an unbacked proof", n, unbacked(peers[2:]))
	}
}

// writeAmong has a real writer write to some members, while the rest hear nothing. It returns the revision, and their disks as they
// were when they had voted. Unless the writer is to save the revision, it holds the proof back.
func writeAmong(w *world, members []*peer, save bool) (r revision, voted []*storetest.Disk, err error) {
	r.bytes = []byte("held back")
	l := &writerLink{(&peer{world: w}).link(), w.now.Add(time.Minute)}
	l.front = func(p *peer, request wire.Message) wire.Message {
		if !slices.Contains(members, p) {
			return stall
		}
		standing, _ := p.Standing(proof.BlockID{})
		switch m := request.(type) {
		case *wire.MayWrite:
			return &wire.Permit{Standing: standing}
		case *wire.Query:
			return &wire.Head{Standing: standing}
		case *wire.Propose:
			must(0, p.store.AddPending(&m.Proposal, m.Bytes))
			must(0, p.store.Sync())
			voted = append(voted, p.disk.Snapshot())
			return &wire.Vote{Signature: w.cohort.VotingKeys[w.route.Charter.Seat(p.id)].Sign(proof.VoteDigest(m.Proposal.Hash()))}
		case *wire.Publish:
			if r.proof = &m.Proof; !save {
				return stall
			}
			must(p.Accept(&m.Proof, m.Bytes))
			must(0, p.store.Sync())
			return p.ack(m)
		}
		if reply := p.Handle(proof.Key{}, request); reply != nil {
			return reply
		}
		return stall // such as a search for the cohort
	}
	client := quorum.NewClient(w.Verifier(), 8, nil)
	must(client.Learn(w.route))
	_, err = client.Write(l, quorum.Write{
		Collection: w.Owner.Key(), Name: "atlas", Writer: w.Owner, Bytes: r.bytes,
		Change: proof.Change{ID: proof.WriteID{1}, Size: uint32(len(r.bytes)), Content: proof.ContentRoot(r.bytes)},
	})
	return r, voted, err
}

// showInAHandover has the first two members, who are liars, show a proof as a term ends. It returns how many of the others report a loss.
func showInAHandover(w *world, peers []*peer, r revision) int {
	peers[0].give(withoutBytes(r)...)
	peers = w.rotate(peers...)
	for _, p := range peers[2:] {
		must(0, p.pull(peers[:2]))
	}
	takeOver(w, peers...)
	return openLosses(w, peers[2:])
}

// The history above is played twice. In one the writer holds the proof back. In the other it is told that the revision is saved, and the
// disks of the three honest voters then go back to when they had voted, which undoes whatever else a write might leave there.
// From then on every message is the same in both. So no rule can tell them apart, and both must be reported as unbacked.
func TestAHeldBackProofCannotBeToldFromALossOnceAllItsVotersHaveFailed(t *testing.T) {
	play := func(save bool) (heard []byte, reports int) {
		w, peers := newWorld(t)
		takeOver(w, peers...)
		began := w.now
		r, voted, err := writeAmong(w, peers[:5], save)
		if (err == nil) != save || len(voted) != 5 {
			t.Fatalf("%d have voted, and the writer was told %v", len(voted), err)
		}
		for i, p := range peers[:5] {
			p.disk = voted[i]
			p.start()
		}
		for _, liar := range peers[:2] {
			must(0, liar.store.Remove(r.ref()))
		}
		w.now, w.overhear = began.Add(time.Hour), func(m []byte) { heard = append(heard, m...) }
		later := w.commit("atlas", r.ref().Revision.Seq+1, 100, peers...)
		for range 3 {
			peers[2].dead = true
			peers = w.rotate(slices.Concat(peers[:2], peers[3:])...)
			peers[6].give(later)
			takeOver(w, peers...)
		}
		showInAHandover(w, peers, r)
		return heard, unbacked(peers[2:])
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
			w, peers := newWorld(t)
			takeOver(w, peers...)
			withheld, later := w.commit("atlas", 1, 100).unsaved(), w.commit("atlas", 2, 100, peers...)
			voters, full := slices.Clone(peers[2:5]), name == "the members stay full"
			vote(withheld, voters...)
			replace := func() {
				peers = w.rotate(slices.Concat(peers[:2], peers[3:])...)
				peers[6].give(later)
				takeOver(w, peers...)
			}
			for range voters {
				if replace(); full {
					for _, p := range peers[2:] {
						p.disk.SetCapacity(100 << 10)
					}
				}
			}
			upkeep(w, time.Hour, voters...)
			w.run(10*w.Genesis.Timing.Release.Std(), release)
			for _, p := range peers {
				p.disk.SetCapacity(1 << 40)
				p.store.Full() // which measures the room
			}
			if n := showInAHandover(w, peers, withheld); n > 0 || peers[6].holds(withheld) == 0 && unbacked(peers[2:]) != 5 {
				t.Errorf("%d members report a loss, and %d an unbacked proof", n, unbacked(peers[2:]))
			}
		})
	}
}

// A peer that has just started has yet to hear of its seats, and its upkeep does not wait for that.
func TestRestartsDoNotLetSupersededProposalsExpire(t *testing.T) {
	w, peers := newWorld(t)
	w.Genesis.Timing.Release = proof.Duration(time.Hour)
	withheld, voter := withholdProof(w, peers), peers[0]
	for range 3 {
		must(0, voter.store.Close())
		voter.start()
		voter.knows = new(wire.Route)
		upkeep(w, time.Minute, voter)
		voter.knows = nil
		upkeep(w, 2*time.Hour, voter)
	}
	if !keeps(voter, withheld) {
		t.Error("it has expired in a seat")
	}
}

// They do not expire, so a release must go through them all.
func TestManyLostRacesDoNotHoldUpARelease(t *testing.T) {
	took := func(races int) time.Duration {
		w, old := newWorld(t)
		voter := old[0]
		for _, name := range []string{"atlas", "letter"} {
			for seq := range uint64(races) {
				must(0, voter.store.AddPending(w.cohort.Propose(name, seq+1, []byte("draft")), []byte("draft")))
			}
			w.commit(name, uint64(races+1), 100, voter)
		}
		w.rotate()
		began := w.now
		for voter.store.Usage().Pendings > 0 && w.now.Sub(began) < time.Hour {
			w.run(time.Second, release)
		}
		return w.now.Sub(began)
	}
	if few, many := took(1), took(5*wire.MaxHoldings+1); many > few+10*time.Second {
		t.Errorf("it took %v, and %v with one lost race for each block", many, few)
	}
}

// Each proposal goes to f+1 members, none of which votes for more than the quota.
func TestANewTermDoesNotTakeAMemberPastACollectionsQuota(t *testing.T) {
	const size = 10_000
	w, peers := newWorld(t)
	for seq := range 7 {
		vote(w.commit("atlas", uint64(seq+1), size), peers[seq], peers[(seq+1)%7], peers[(seq+2)%7])
	}
	w.commit("atlas", 8, 0, peers...)
	quota := peers[0].store.CollectionWeight(w.Owner.Key())
	w.rotate(peers...)
	if w.run(time.Minute, reconcile, fetchBytes, expire); peers[0].store.CollectionWeight(w.Owner.Key()) > quota {
		t.Errorf("a member has %d bytes under a quota of %d", peers[0].store.CollectionWeight(w.Owner.Key()), quota)
	}
}

// expireFor runs that job at one peer, a minute at a time.
func (p *peer) expireFor(d time.Duration) {
	for end := p.now.Add(d); p.now.Before(end); p.now = p.now.Add(time.Minute) {
		for must(p.Expire(p.link())) == 0 {
		}
	}
}

func TestAProposalExpiresOnlyLongAfterALaterRevisionIsProven(t *testing.T) {
	w, peers := newWorld(t)
	voter, low, later, high := peers[0], w.commit("atlas", 1, 100), w.commit("atlas", 2, 100), w.commit("atlas", 3, 100)
	vote(low, voter)
	vote(high, voter)
	voter.expireFor(time.Hour - time.Minute)
	voter.give(later)
	weight := voter.store.CollectionWeight(w.Owner.Key())
	if voter.expireFor(supersededFor); !keeps(voter, low) {
		t.Fatal("it has expired too soon")
	}
	if voter.expireFor(supersededFor + 3*time.Minute); keeps(voter, low) || !keeps(voter, high) {
		t.Errorf("that it keeps the lower is %v, and the higher %v", keeps(voter, low), keeps(voter, high))
	}
	if now := voter.store.CollectionWeight(w.Owner.Key()); now != weight {
		t.Errorf("the collection weighed %d, and weighs %d", weight, now)
	}
}

// The voter has the last bytes of a saved revision. Five liars deny its proof, and the one member that has it cannot say so for an hour.
func TestTheLastBytesOfASupersededRevisionDoNotExpire(t *testing.T) {
	for _, cause := range []string{"it is silent", "it withholds the proof", "three are in their handover", "the term is missing"} {
		w, _ := newWorld(t)
		saved, peers := w.commit("atlas", 1, 100), w.rotate()
		voter, honest := peers[0], peers[1]
		vote(saved, voter)
		w.commit("atlas", 2, 100, peers...)
		switch cause {
		case "it is silent":
			honest.dead = true
		case "it withholds the proof":
			honest.give(withoutBytes(saved)...)
			honest.lie = func(request wire.Message) wire.Message {
				if _, ok := request.(*wire.FetchProofs); ok {
					return wire.Fail(wire.ErrBusy)
				}
				return nil
			}
		case "three are in their handover":
			peers[1].closed, peers[2].closed, peers[3].closed = true, true, true
		default:
			w.route.Charter.Gap = proof.Gap{To: w.route.Charter.Term}
		}
		if voter.expireFor(time.Hour); !keeps(voter, saved) {
			t.Fatalf("%s, and the bytes have expired", cause)
		}
		honest.dead, honest.lie, w.route.Charter.Gap = false, nil, proof.Gap{}
		honest.give(withoutBytes(saved)...)
		voter.expireFor(time.Hour)
		w.wantHeld(peers[:1], saved)
	}
}

// A conditional write counts on members to show a superseded proposal for five minutes. Here the wall clock gains an hour after two.
func TestAClockThatStepsForwardDoesNotExpireAProposalEarly(t *testing.T) {
	w, peers := newWorld(t)
	voter, rival := peers[0], w.commit("atlas", 1, 0)
	vote(rival, voter)
	w.commit("atlas", 2, 0, peers...)
	voter.expireFor(2 * time.Minute)
	voter.cfg.Date = func() time.Time { return w.now.Add(time.Hour) }
	if voter.expireFor(8 * time.Minute); !keeps(voter, rival) {
		t.Error("the proposal has expired within nine minutes")
	}
	if voter.expireFor(3 * time.Minute); keeps(voter, rival) {
		t.Error("the proposal has not expired after thirteen minutes")
	}
}
