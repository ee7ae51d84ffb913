package repair

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/protocol/piece"
	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/internal/storage/store/storetest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// inherit runs that job at each peer until it rests.
func inherit(w *world, peers ...*peer) {
	w.Helper()
	for _, p := range peers {
		for rounds := 0; must(p.Inherit(p.link())) == 0; rounds++ {
			if rounds > 5000 {
				w.Fatal("a pass does not end")
			}
		}
	}
}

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
	case *wire.ListProposals, *wire.AskProposals, *wire.CopyPiece, *wire.FetchBlocks:
		return stall
	}
	return nil
}

// Three honest members and two liars vote. The liars stay, and help nobody. The five honest members are replaced, twice over,
// and each dies once the handover is done. The liars then show the proof in a handover, so that nobody can say that it came late.
func TestAProofThatIsShownAfterItsVotersHaveGoneFindsItsBytes(t *testing.T) {
	for _, atOnce := range []int{1, 3, 5} {
		for _, superseded := range []bool{true, false} {
			t.Run(fmt.Sprintf("%d at once, superseded %v", atOnce, superseded), func(t *testing.T) {
				w, peers := newWorld(t)
				takeOver(w, peers...)
				withheld, later := w.commit("atlas", 1, 3*wire.PieceBytes+1), w.commit("atlas", 2, 100)
				vote(withheld, peers[2:5]...)
				liars := slices.Clone(peers[:2])
				liars[0].lie, liars[1].lie = refusesProposals, refusesProposals
				for replaced := 0; replaced <= 10; replaced += atOnce {
					gone := peers[2 : 2+min(replaced, atOnce)]
					peers = w.rotate(slices.Concat(liars, peers[2+len(gone):])...)
					for _, p := range peers { // as a handover would
						if vote(later, p); superseded {
							p.give(later)
						}
					}
					takeOver(w, peers...)
					inherit(w, peers[2:]...)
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
				w.wantHeld(peers[2:], withheld)
			})
		}
	}
}

// Two members of the old term and two of the new have proposals that no honest member has voted for, and list others without end.
func TestLiarsCanNeitherPlantProposalsNorKeepAMemberFromInheriting(t *testing.T) {
	w, old := newWorld(t)
	planted, genuine := w.commit("atlas", 1, 100), make([]revision, 3*wire.MaxHoldings)
	for i := range genuine {
		genuine[i] = w.commit("atlas", uint64(i+2), 10)
		vote(genuine[i], old[2:5]...)
	}
	newest := w.commit("atlas", 10_000, 10)
	peers := w.rotate(slices.Clone(old[2:6])...)
	for _, liar := range slices.Concat(old[:2], peers[4:6]) {
		vote(planted, liar)
		liar.lie = func(request wire.Message) wire.Message {
			switch m := request.(type) {
			case *wire.ListProposals:
				return &wire.Proposals{Refs: []proof.Ref{planted.ref(), planted.ref()}, Next: planted.ref()}
			case *wire.AskProposals:
				return &wire.Proposals{Refs: append(slices.Clone(m.Refs[:min(len(m.Refs), 500)]), slices.Repeat([]proof.Ref{planted.ref()}, 3)...)}
			case *wire.CopyPiece:
				return piece.Cut(&planted.proof.Proposal, planted.bytes)[0]
			}
			return nil
		}
	}
	heir := peers[6]
	heir.give(newest)
	inherit(w, heir)
	if has := heir.store.Usage().Pendings; keeps(heir, planted) || has != int64(len(genuine)) {
		t.Errorf("it has %d proposals of %d, and that it has the liars' is %v", has, len(genuine), keeps(heir, planted))
	}
}

// Conditional writes go by what is pending on top of a block, by the present term's votes, and by who vouches for what.
func TestInheritingChangesNothingThatWritersGoBy(t *testing.T) {
	w, old := newWorld(t)
	below, above, pruned := w.commit("above", 1, 10), w.commit("above", 2, 10), w.commit("pruned", 1, 10)
	granted, higher := w.commit("granted", 1, 10), w.commit("granted", 2, 10)
	granted.proof.Proposal.Grant = proof.NewGrant(w.Genesis.Network, w.Owner, w.Owner.Key())
	granted.proof.Proposal.Sign(w.Owner)
	peers := w.rotate(slices.Clone(old[:6])...)
	present, heir := w.commit("present", 1, 10), peers[6]
	for _, p := range peers[:6] {
		vote(above, p)
		vote(pruned, p)
		vote(present, p)
		vote(granted, p)
	}
	heir.give(below, w.commit("present", 2, 10))
	vote(higher, heir)
	w.prune("pruned", 2, heir)
	if inherit(w, heir); heir.store.Usage().Pendings != 2 || !keeps(heir, granted) {
		t.Errorf("it has %d proposals", heir.store.Usage().Pendings)
	}
	if unvouched := must(heir.store.Unvouched(granted.ref().Block)); unvouched != granted.ref().Revision {
		t.Errorf("it vouches for all above %v", unvouched)
	}
}

func TestAMemberInheritsFromAHolderThatWasAwayAndThenRests(t *testing.T) {
	w, old := newWorld(t)
	withheld := w.commit("atlas", 1, 100).unsaved()
	vote(withheld, old[:3]...)
	peers := w.rotate(slices.Clone(old[:6])...)
	heir := peers[6]
	w.commit("atlas", 1, 100, heir)
	old[0].dead = true
	if inherit(w, heir); keeps(heir, withheld) {
		t.Fatal("it has gone by the word of two")
	}
	old[0].dead, w.now = false, w.now.Add(w.Genesis.Timing.Reconcile.Std())
	if inherit(w, heir); !keeps(heir, withheld) {
		t.Fatal("it has not tried again")
	}
	calls := w.calls
	w.now = w.now.Add(time.Hour)
	if inherit(w, heir); w.calls > calls {
		t.Errorf("it has made %d calls with nothing left to find", w.calls-calls)
	}
}

// A former member's proposals must not keep it from leaving, even beneath a revision that it cannot release.
func TestSupersededProposalsExpireOnlyAfterASeatAndItsGrace(t *testing.T) {
	w, old := newWorld(t)
	w.Genesis.Timing.Release = proof.Duration(time.Hour)
	withheld, voter := withholdProof(w, old), old[0]
	refuseOffers(w.rotate())
	if voter.releaseAmidUpkeep(55 * time.Minute); !keeps(voter, withheld) {
		t.Error("it has expired before the new members had time to inherit it")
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
		inherit(w, peers[2:]...)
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
			inherit(w, peers[2:]...)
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
			for i := range voters {
				if replace(); full {
					for _, p := range peers[2:] {
						p.disk.SetCapacity(100 << 10)
					}
				}
				if full || i > 0 {
					inherit(w, peers[2:]...)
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

// Each honest holder fails once, as a busy one may. The liar then delivers everything, as slowly as it can.
func TestASlowLiarCannotHoldUpInheriting(t *testing.T) {
	w, old := newWorld(t)
	var withheld []revision
	for seq := range uint64(50) {
		withheld = append(withheld, w.commit("atlas", seq+1, 100))
		vote(withheld[seq], old[:4]...)
	}
	heir := w.rotate(slices.Clone(old[:6])...)[6]
	w.commit("atlas", 1, 100, heir)
	for _, p := range old[1:4] {
		p.lie = func(request wire.Message) wire.Message {
			if _, ok := request.(*wire.CopyPiece); !ok {
				return nil
			}
			p.lie = nil
			return wire.Fail(wire.ErrBusy)
		}
	}
	asked := 0
	old[0].lie = func(request wire.Message) wire.Message {
		switch m := request.(type) {
		case *wire.AskProposals: // so that it is not asked for the first
			return &wire.Proposals{Refs: m.Refs[1:]}
		case *wire.CopyPiece:
			asked, w.now = asked+1, w.now.Add(callTimeout-time.Second)
		}
		return nil
	}
	if inherit(w, heir); asked > 2 || !keeps(heir, withheld[49]) {
		t.Errorf("it has waited for the liar %d times, and has %d proposals", asked, heir.store.Usage().Pendings)
	}
}

// A writer with a grant has two proposals at one revision, and the handover has brought one. If the
// writer is then revoked, conditional writes are refused unless more than f members vouch for what they show.
func TestInheritingARivalAtTheTopLeavesAMemberAWitness(t *testing.T) {
	for _, genuine := range []bool{true, false} {
		w, old := newWorld(t)
		carried, rival := w.commit("atlas", 1, 10), w.commit("atlas", 1, 10)
		for _, r := range []revision{carried, rival} {
			r.proof.Proposal.Grant = proof.NewGrant(w.Genesis.Network, w.Owner, w.Owner.Key())
			r.proof.Proposal.Sign(w.Owner)
		}
		if vote(rival, old[:2]...); genuine {
			vote(rival, old[2])
		} else {
			must(0, old[2].store.CarryUnvouched(&rival.proof.Proposal, rival.bytes))
		}
		heir := w.rotate(slices.Clone(old[:6])...)[6]
		vote(carried, heir)
		inherit(w, heir)
		if unvouched := must(heir.store.Unvouched(rival.ref().Block)); !unvouched.IsZero() || keeps(heir, rival) != genuine {
			t.Errorf("genuine %v: it vouches for all above %v, and that it has the rival is %v", genuine, unvouched, keeps(heir, rival))
		}
	}
}

// Each proposal goes to f+1 members, none of which votes for more than the quota.
func TestInheritingDoesNotTakeAMemberPastACollectionsQuota(t *testing.T) {
	if knownbug.Open(t, "repair-94", "bytes under a quota of") {
		return
	}
	const size = 10_000
	w, peers := newWorld(t)
	for seq := range 7 {
		vote(w.commit("atlas", uint64(seq+1), size), peers[seq], peers[(seq+1)%7], peers[(seq+2)%7])
	}
	w.commit("atlas", 8, 0, peers...)
	quota := peers[0].store.CollectionWeight(w.Owner.Key())
	w.rotate(peers...)
	if inherit(w, peers...); peers[0].store.CollectionWeight(w.Owner.Key()) > quota {
		t.Errorf("a member has %d bytes under a quota of %d", peers[0].store.CollectionWeight(w.Owner.Key()), quota)
	}
}

// weightsAfterInheriting has an owner gather votes and keep the proofs to itself. It returns what
// the collection weighs at an old member, and at a new one that has finished inheriting.
func weightsAfterInheriting(t *testing.T, size int) (had, has int64) {
	w, old := newWorld(t)
	for seq := range uint64(10) {
		vote(w.commit("atlas", seq+1, size), old...)
	}
	later := w.commit("atlas", 11, 0, old...)
	heir := w.rotate()[0]
	heir.give(later)
	inherit(w, heir)
	return old[0].store.CollectionWeight(w.Owner.Key()), heir.store.CollectionWeight(w.Owner.Key())
}

func TestAnHeirKnowsWhatProposalsWithContentWeigh(t *testing.T) {
	if had, has := weightsAfterInheriting(t, 1); has < had {
		t.Errorf("the collection weighed %d at the old members, and weighs %d at the new one", had, has)
	}
}

func TestAnHeirKnowsWhatEmptyProposalsWeigh(t *testing.T) {
	if knownbug.Open(t, "store-15", "at the old members, and weighs") {
		return
	}
	if had, has := weightsAfterInheriting(t, 0); has < had {
		t.Errorf("the collection weighed %d at the old members, and weighs %d at the new one", had, has)
	}
}

// rivals returns two proposals at one revision, by a writer with a grant.
func rivals(w *world, name string) (carried, rival revision) {
	carried, rival = w.commit(name, 1, 10), w.commit(name, 1, 10)
	for _, r := range []revision{carried, rival} {
		r.proof.Proposal.Grant = proof.NewGrant(w.Genesis.Network, w.Owner, w.Owner.Key())
		r.proof.Proposal.Sign(w.Owner)
	}
	return carried, rival
}

// Two liars of each term vouch for a forgery, twice each, and serve it without its grant. The honest members have it unvouched.
func TestLiarsCannotMakeAnHeirAWitnessForAForgery(t *testing.T) {
	for _, atTop := range []bool{true, false} {
		w, old := newWorld(t)
		carried, forgery := rivals(w, "atlas")
		if !atTop {
			carried = w.commit("atlas", 2, 10)
		}
		for _, p := range old[2:] {
			must(0, p.store.CarryUnvouched(&forgery.proof.Proposal, forgery.bytes))
		}
		peers := w.rotate(slices.Clone(old[2:6])...)
		for _, liar := range slices.Concat(old[:2], peers[4:6]) {
			vote(forgery, liar)
			liar.lie = func(request wire.Message) wire.Message {
				switch m := request.(type) {
				case *wire.AskProposals:
					return &wire.Proposals{Refs: slices.Concat(m.Refs, m.Refs)}
				case *wire.CopyPiece:
					served := *liar.Handle(proof.Key{}, m).(*wire.Piece)
					served.Proposal.Grant = nil
					return &served
				}
				return nil
			}
		}
		heir := peers[6]
		vote(carried, heir)
		inherit(w, heir)
		if has := keeps(heir, forgery); has == atTop || has && must(heir.wouldVouch(forgery.ref())) || !must(heir.wouldVouch(carried.ref())) {
			t.Errorf("at the top %v: that it has the forgery is %v, and it vouches for all above %v", atTop, has, must(heir.store.Unvouched(forgery.ref().Block)))
		}
	}
}

// A writer with a grant has left a rival at the top of many blocks. The liar answers every question about them as slowly as it can.
func TestASlowLiarCannotHoldUpInheritingOfRivals(t *testing.T) {
	const blocks = 50
	w, old := newWorld(t)
	var carried []revision
	for i := range blocks {
		c, rival := rivals(w, fmt.Sprint(i))
		vote(rival, old[1:4]...)
		carried = append(carried, c)
	}
	heir := w.rotate(slices.Clone(old[:6])...)[6]
	for _, c := range carried {
		vote(c, heir)
	}
	asked := 0
	old[0].lie = func(request wire.Message) wire.Message {
		if _, ok := request.(*wire.AskProposals); ok {
			asked, w.now = asked+1, w.now.Add(callTimeout-time.Second)
		}
		return nil
	}
	if inherit(w, heir); asked > 2 || heir.store.Usage().Pendings != 2*blocks {
		t.Errorf("it has waited for the liar %d times, and has %d proposals", asked, heir.store.Usage().Pendings)
	}
}

// One of three honest voters is replaced. A liar restarts, so that another term begins before the first has opened, and in that
// only two members have the proposal. The voter that has left is asked all the same, for as long as it keeps what it has.
func TestAQuickSecondTermDoesNotKeepMembersFromInheriting(t *testing.T) {
	for _, graceIsOver := range []bool{false, true} {
		w, peers := newWorld(t)
		withheld, later := w.commit("atlas", 1, 100).unsaved(), w.commit("atlas", 2, 100, peers...)
		vote(withheld, peers[2:5]...)
		peers = w.rotate(slices.Concat(peers[:2], peers[3:])...)
		peers[6].give(later)
		heirs := peers[4:]
		for range 2 * maxEarlierTerms {
			for _, p := range heirs {
				p.closed = true
				inherit(w, p)
				p.closed = false
			}
			w.rotate(peers...)
		}
		if graceIsOver {
			w.now = w.now.Add(w.Genesis.Timing.Release.Std())
		}
		inherit(w, heirs...)
		for i, p := range heirs {
			if keeps(p, withheld) == graceIsOver {
				t.Errorf("grace over %v: that heir %d has the proposal is %v", graceIsOver, i, graceIsOver)
			}
		}
	}
}
