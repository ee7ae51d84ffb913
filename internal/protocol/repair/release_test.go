package repair

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func TestAHolderWithNoSeatRestoresEveryRevisionAfterAYearAway(t *testing.T) {
	w, old := newWorld(t)
	holder := old[0]
	revisions := append(w.fill("block", 600, 100, holder), w.commit("block0", 2, proof.MaxBlockBytes, holder))
	holder.step(stamp)
	w.now = w.now.Add(365 * 24 * time.Hour)
	w.rotate()
	peers := w.rotate()

	grace := w.Genesis.Timing.Release.Std()
	w.run(grace-time.Second, release)
	w.wantHeld(append(peers, holder), revisions...)
	if v := must(peers[0].verified(revisions[0].ref())); v.Verdict() != proof.Anchored {
		t.Errorf("accepted as %v", v.Verdict())
	}
	holder.restart() // which does not start the grace again
	w.run(grace/2, release)
	holder.wantProofs(0)
}

func TestAStrayGoesSoonAfterItsGraceHoweverRareSweepsAre(t *testing.T) {
	w, old := newWorld(t)
	w.Genesis.Timing.Reconcile = w.Genesis.Timing.Release * 3 / 2
	w.commit("atlas", 1, 100, old[0])
	w.rotate()
	grace := w.Genesis.Timing.Release.Std()
	w.run(grace-time.Second, release)
	old[0].wantProofs(1)
	w.run(time.Second+grace/8, release)
	old[0].wantProofs(0)
}

func TestAMemberInItsHandoverIsOfferedStraysOnlyIfAReleaseNeedsIt(t *testing.T) {
	for _, newcomers := range []int{2, 3} {
		w, old := newWorld(t)
		peers := w.rotate()
		r := w.commit("atlas", 1, 100, append(peers[newcomers:], old[0])...)
		for _, p := range peers[:newcomers] {
			p.closed = true
		}
		grace := w.Genesis.Timing.Release.Std()
		w.run(grace*3/4, release)
		if offered := peers[0].holds(r); offered != newcomers-2 {
			t.Errorf("with %d newcomers, one has %d copies within the grace", newcomers, offered)
		}
		w.run(grace/2, release)
		if offered, kept := peers[0].holds(r), old[0].holds(r); offered != 1 || kept != newcomers-2 {
			t.Errorf("with %d newcomers, one has %d copies and the former holder %d", newcomers, offered, kept)
		}
	}
}

func TestStraysThatTheCohortHasAreOfferedAgainOnlyToANewTerm(t *testing.T) {
	w, old := newWorld(t)
	w.Genesis.Timing.Release = 100 * w.Genesis.Timing.Reconcile
	r := w.commit("atlas", 1, 100, old[0])
	sweeps := 4 * w.Genesis.Timing.Reconcile.Std()
	for range 2 {
		peers := w.rotate()
		w.run(sweeps, release)
		w.wantHeld(peers, r)
		calls := w.calls
		w.run(sweeps, release)
		if w.calls != calls {
			t.Errorf("%d more calls in the same term", w.calls-calls)
		}
	}
}

func TestNothingIsReleasedWithoutReceiptsFromAnOpenThresholdOfOneTerm(t *testing.T) {
	claimsAll := func(receipts func(*wire.Challenge) wire.Message) func(wire.Message) wire.Message {
		return func(request wire.Message) wire.Message {
			switch m := request.(type) {
			case *wire.Survey:
				return &wire.Surveyed{Standing: wire.Standing{Term: 2, Open: true}, Custody: []wire.Custody{wire.Has}}
			case *wire.Challenge:
				return receipts(m)
			}
			return nil
		}
	}
	// Each spoils three members of seven, which leaves one too few.
	for name, spoil := range map[string]func(p, honest, holder *peer){
		"dead":      func(p, _, _ *peer) { p.dead = true },
		"not open":  func(p, _, _ *peer) { p.closed = true },
		"disk full": func(p, _, _ *peer) { p.lie = onlyRefusesOffers },
		"no bytes": func(p, _, _ *peer) {
			p.lie = claimsAll(func(m *wire.Challenge) wire.Message {
				return &wire.Receipts{Standing: wire.Standing{Term: 2, Open: true}, Receipts: []proof.Hash{receipt(m.Nonce, p.id, m.Holdings[0].Ref, nil)}}
			})
		},
		"another's receipt": func(p, honest, holder *peer) {
			p.lie = claimsAll(func(m *wire.Challenge) wire.Message { return honest.Handle(holder.id, m) })
		},
		"another term": func(p, _, holder *peer) {
			p.lie = func(request wire.Message) wire.Message {
				reply := p.Handle(holder.id, request)
				if m, ok := reply.(*wire.Receipts); ok {
					m.Term++
				}
				return reply
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, old := newWorld(t)
			saved := w.commit("atlas", 1, 100, old[0])
			peers := w.rotate()
			for _, p := range peers[:3] {
				spoil(p, peers[6], old[0])
			}
			w.run(2*time.Minute, release)
			w.wantHeld(old[:1], saved)

			peers[0].dead, peers[0].closed, peers[0].lie = false, false, nil
			w.run(20*time.Second, release)
			old[0].wantProofs(0)
		})
	}
}

func onlyRefusesOffers(request wire.Message) wire.Message {
	if _, ok := request.(*wire.Offer); ok {
		return wire.Fail(wire.ErrFull)
	}
	return nil
}

func TestAReceiptSurvivesAPowerCut(t *testing.T) {
	w, old := newWorld(t)
	saved := w.commit("atlas", 1, 100, old[0])
	peers := w.rotate()
	for _, p := range peers {
		must(p.Accept(saved.proof, saved.bytes)) // not synced
	}
	w.run(time.Minute, release)
	old[0].wantProofs(0)
	for _, p := range peers {
		p.restart()
	}
	w.wantHeld(peers, saved)
}

func TestReceiptsDieWithTheirTerm(t *testing.T) {
	w, old := newWorld(t)
	saved := w.commit("atlas", 1, 100, old[0])
	peers := w.rotate()
	peers[6].lie = func(request wire.Message) wire.Message {
		if _, last := request.(*wire.Challenge); last {
			for _, p := range w.rotate() {
				p.dead = true
			}
		}
		return nil
	}
	w.run(2*time.Minute, release)
	w.wantHeld(old[:1], saved)
}

func TestReceiptsForAProofAloneDoNotReleaseBytesThatCameLater(t *testing.T) {
	w, old := newWorld(t)
	saved := w.commit("atlas", 1, 100)
	old[0].give(withoutBytes(saved)...)
	peers := w.rotate()
	peers[6].lie = func(request wire.Message) wire.Message {
		if _, last := request.(*wire.Challenge); last {
			old[0].give(saved)
		}
		return nil
	}
	w.run(2*time.Minute, release)
	old[0].wantProofs(0)
	w.wantHeld(peers, saved)
}

func TestTwoGenerationsDoNotReleaseToEachOther(t *testing.T) {
	w, first := newWorld(t)
	saved := w.commit("atlas", 1, 100, first...)
	second := w.rotate()
	stale := w.route
	w.run(10*time.Second, release)
	w.rotate(first...)
	for _, p := range first {
		p.knows = stale // they have yet to hear that they are seated again
	}
	w.run(3*time.Minute, release)
	w.wantHeld(append(first, second...), saved)
}

func TestTheLastStampIsNotReleased(t *testing.T) {
	w, old := newWorld(t)
	saved := w.commit("atlas", 1, 100, old[0])
	old[0].step(stamp)
	peers := w.rotate()
	for _, p := range peers {
		p.give(saved)
		p.lie = onlyRefusesOffers // or they would be handed the stamp
	}
	w.stewardsDown = true
	w.run(time.Minute, release, stamp)
	w.wantHeld(old[:1], saved)

	for _, p := range peers {
		p.lie = nil
	}
	w.now = w.now.Add(w.Genesis.Timing.Charter.Std())
	w.run(time.Minute, release, stamp)
	old[0].wantProofs(0)
	if e := must(peers[0].store.Entry(saved.ref())); !e.Stamped {
		t.Errorf("the member has %+v", e)
	}
}

func TestAfterTheGraceAHolderHandsOverItsStampRatherThanWaitForTheirs(t *testing.T) {
	w, old := newWorld(t)
	saved := w.commit("atlas", 1, 100, old[0])
	old[0].step(stamp)
	peers := w.rotate()
	for _, p := range peers {
		p.give(saved)
	}
	w.run(w.Genesis.Timing.Release.Std()+time.Second, release)
	old[0].wantProofs(0)
	for _, p := range peers {
		if e := must(p.store.Entry(saved.ref())); !e.Stamped {
			t.Errorf("a member has %+v", e)
		}
	}
}

func TestAStrayThatWasPrunedIsDropped(t *testing.T) {
	w, old := newWorld(t)
	w.commit("atlas", 1, 100, old[0])
	peers := w.rotate()
	w.prune("atlas", 1, peers...)
	w.run(time.Minute, release)
	old[0].wantProofs(0)
	peers[0].wantProofs(1)
}

// Each order that the former holder fetches is a stray in turn, and has been pruned by its next sweep.
func TestAFormerHolderLetsGoOfABlockThatKeepsBeingPruned(t *testing.T) {
	w, old := newWorld(t)
	w.commit("atlas", 1, 100, old[0])
	peers := w.rotate()
	timing := w.Genesis.Timing
	end := w.now.Add(2 * maxPatience * timing.Release.Std())
	for seq := uint64(1); w.now.Before(end); seq++ {
		w.prune("atlas", seq, peers...)
		w.run(timing.Reconcile.Std()/4, release)
	}
	old[0].wantProofs(0)
}

// The owner prunes again whenever the first member is asked anything, so no order lasts from one question to the next.
func TestAFormerHolderLetsGoOfABlockThatIsPrunedFasterThanItCanAsk(t *testing.T) {
	w, old := newWorld(t)
	w.commit("atlas", 1, 100, old[0])
	peers := w.rotate()
	var seq uint64
	peers[0].lie = func(wire.Message) wire.Message {
		seq++
		w.prune("atlas", seq, peers...)
		return nil
	}
	w.run(w.Genesis.Timing.Release.Std()+w.Genesis.Timing.Reconcile.Std(), release)
	old[0].wantProofs(0)
}

// The order is all that shows what became of the copy, and those who show it may all be lying.
func TestAFetchedOrderIsKeptUntilTheCohortHasIt(t *testing.T) {
	for name, saidPruned := range map[string]int{"two members lack the order": 5, "two have only an older order": 7} {
		w, old := newWorld(t)
		w.commit("atlas", 1, 100, old[0])
		peers := w.rotate()
		w.prune("atlas", 1, peers[:saidPruned]...)
		order := w.prune("atlas", 2, peers[:min(saidPruned, 5)]...)
		for _, p := range peers {
			p.lie = onlyRefusesOffers
		}
		w.run(w.Genesis.Timing.Release.Std()+w.Genesis.Timing.Reconcile.Std(), release)
		if !old[0].hasProof(order.ref()) {
			t.Errorf("%s, and the holder has let it go", name)
		}
		for _, p := range peers {
			p.lie = nil
		}
		w.run(2*w.Genesis.Timing.Reconcile.Std(), release)
		old[0].wantProofs(0)
		w.wantHeld(peers, order)
	}
}

// Upkeep has no turn while the holder has the order.
func TestAnOrderThatIsReleasedAtOnceStillPrunesWhatWasSetAside(t *testing.T) {
	w, old := newWorld(t)
	holder := old[0]
	w.commit("atlas", 1, 100, holder)
	setVoteAside(holder, w.commit("atlas", 2, 50_000))
	other := w.commit("letter", 1, 50_000)
	setVoteAside(holder, other)
	if aside := holder.store.Usage().Aside; aside != 2 {
		t.Fatalf("%d proposals are set aside", aside)
	}
	w.prune("atlas", 1, w.rotate()...)
	w.run(time.Minute, release)
	holder.wantProofs(0)
	if aside := holder.store.Usage().Aside; aside != 1 || !must(holder.store.HasBytesAside(other.ref())) {
		t.Errorf("%d proposals are set aside, and only the one that was not pruned should be", aside)
	}
}

func TestStrayProposalsWaitForTheGraceAndAnOpenTerm(t *testing.T) {
	w, old := newWorld(t)
	must(0, old[0].store.AddPending(w.cohort.Propose("atlas", 1, []byte("draft")), []byte("draft")))
	peers := w.rotate()
	pending := func() bool { return old[0].store.Usage().Pendings > 0 }
	if w.run(20*time.Second, release); !pending() {
		t.Fatal("dropped within the grace")
	}
	for _, p := range peers[:3] {
		p.closed = true
	}
	if w.run(time.Minute, release); !pending() {
		t.Fatal("dropped with four members open")
	}
	peers[0].closed = false
	w.route.Charter.Gap = proof.Gap{From: 1, To: 2}
	if w.run(time.Minute, release); !pending() {
		t.Fatal("dropped though an incomplete term may come back for it")
	}
	w.route.Charter.Gap = proof.Gap{}
	if w.run(10*time.Second, release); pending() {
		t.Fatal("never dropped")
	}
}

func TestOnlyWhatLiesOutsideTheSeatsIsAStray(t *testing.T) {
	w, peers := newWorld(t)
	revisions := w.fill("block", 200, 0, peers[0])
	seated := func(bits uint64, n uint8) *wire.Route {
		return &wire.Route{Charter: proof.SignedCharter{Charter: proof.Charter{Prefix: proof.Prefix{Bits: bits << (64 - n), Len: n}}}}
	}
	routes := []*wire.Route{seated(0b00, 2), seated(0b011, 3), seated(0b11, 2)}
	strays := make(map[proof.BlockID]bool)
	for after := (proof.Ref{}); ; {
		block, ok, err := peers[0].nextStray(routes, after)
		if must(0, err); !ok {
			break
		}
		strays[block], after = true, beyond(block.Prefix(64))
	}
	for _, r := range revisions {
		top := r.ref().Block[0] >> 5
		if want := top == 0b010 || top>>1 == 0b10; strays[r.ref().Block] != want {
			t.Errorf("%v: stray is %v", r.ref(), !want)
		}
	}
}

func TestAStrayIsNotDroppedForBeingCalledPruned(t *testing.T) {
	w, old := newWorld(t)
	saved := w.commit("atlas", 3, 100, old[0])
	earlier, elsewhere := w.prune("atlas", 2), w.prune("folio", 4)
	forged := *w.prune("atlas", 4).proof
	forged.Votes = earlier.proof.Votes
	for i, p := range w.rotate() {
		order := []proof.Proof{*earlier.proof, *elsewhere.proof, forged}[i%3]
		p.lie = func(request wire.Message) wire.Message {
			if _, ok := request.(*wire.Survey); ok {
				return &wire.Surveyed{Standing: wire.Standing{Term: 2, Open: true}, Custody: []wire.Custody{wire.Pruned}}
			}
			return &wire.Proofs{Proofs: []proof.Proof{order}}
		}
	}
	w.run(2*time.Minute, release)
	w.wantHeld(old[:1], saved)
}

func TestASeatThatComesBackStartsTheGraceAgain(t *testing.T) {
	w, first := newWorld(t)
	holder, grace := first[0], w.Genesis.Timing.Release.Std()
	w.commit("atlas", 1, 100, holder)
	w.rotate()
	holder.step(release) // which meets the stray
	w.rotate(first...)
	holder.step(release) // which ends that sweep
	w.now = w.now.Add(grace / 2)
	w.rotate()
	w.run(grace-time.Second, release)
	holder.wantProofs(1)
	w.run(grace/2, release)
	holder.wantProofs(0)
}

// The voter never saw the proof, and slept through the handover. The members have the proof, and report its bytes lost.
func TestAFormerMemberDoesNotDeleteTheLastBytesOfAProvenRevision(t *testing.T) {
	w, old := newWorld(t)
	voter, saved := old[0], w.commit("atlas", 1, 100)
	must(0, voter.store.AddPending(&saved.proof.Proposal, saved.bytes))
	for _, p := range old[1:] {
		p.dead = true
	}
	members := w.rotate()
	for _, p := range members {
		p.give(withoutBytes(saved)...)
	}
	w.run(3*w.Genesis.Timing.Release.Std(), fetchBytes, release)
	_, err := voter.store.Bytes(saved.ref())
	if err != nil && members[0].holds(saved) == 0 {
		t.Errorf("the last bytes were deleted (%v) while every member was looking for them", err)
	}
}

// A farLink has a longer round trip to some peers.
type farLink struct {
	*link
	far []*peer
}

func (l farLink) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	if slices.ContainsFunc(l.far, func(p *peer) bool { return p.id == to.ID }) {
		defer func(near time.Duration) { l.roundTrip = near }(l.roundTrip)
		l.roundTrip = 120 * time.Millisecond
	}
	l.link.Ask(to, request, timeout)
}

// Five members lie, and two are honest, open and empty. The liars store nothing. They say that they have the
// revision, and to give receipts they read it from the holder, like anybody. The honest two are 120 ms away.
func TestAHolderKeepsItsCopyUntilTheHonestMembersHaveBeenOfferedIt(t *testing.T) {
	w, old := newWorld(t)
	holder := old[0]
	saved := w.commit("atlas", 1, 100, holder)
	for _, p := range old[1:] {
		p.dead = true
	}
	members := w.rotate()
	liars, honest := members[:5], members[5:]
	for _, liar := range liars {
		liar.lie = func(request wire.Message) wire.Message {
			standing, _ := liar.Standing(proof.BlockID{})
			switch m := request.(type) {
			case *wire.Survey:
				return &wire.Surveyed{Standing: standing, Custody: slices.Repeat([]wire.Custody{wire.Has}, len(m.Holdings))}
			case *wire.Challenge:
				ref := m.Holdings[0].Ref
				borrowed := holder.Handle(liar.id, &wire.FetchBlocks{Refs: []proof.Ref{ref}}).(*wire.Blocks).Blocks[0].Bytes
				return &wire.Receipts{Standing: standing, Receipts: []proof.Hash{receipt(m.Nonce, liar.id, ref, borrowed)}}
			}
			return nil
		}
	}
	for end := w.now.Add(3 * w.Genesis.Timing.Release.Std()); w.now.Before(end); {
		w.now = w.now.Add(must(holder.Release(farLink{holder.link(), honest})))
	}
	if !slices.ContainsFunc(w.peers, func(p *peer) bool { return p.holds(saved) > 0 }) {
		t.Errorf("the only honest holder has deleted the revision, and nobody has it; it sent %d bytes of offers", w.traffic["*wire.Offer"])
	}
}

// Two members lie, which is within f: they answer at once that they have yet to fetch the copy.
// The other five are honest and hold it. Two of those are 120 ms away.
func TestTwoQuickLiarsCannotKeepAHolderFromEverReleasing(t *testing.T) {
	for _, distant := range []int{0, 2} {
		w, old := newWorld(t)
		holder := old[0]
		saved := w.commit("atlas", 1, 100, holder)
		members := w.rotate()
		liars, honest := members[:2], members[2:]
		for _, p := range honest {
			p.give(saved)
		}
		for _, liar := range liars {
			liar.lie = func(request wire.Message) wire.Message {
				if m, ok := request.(*wire.Survey); ok {
					standing, _ := liar.Standing(proof.BlockID{})
					return &wire.Surveyed{Standing: standing, Custody: slices.Repeat([]wire.Custody{wire.Expects}, len(m.Holdings))}
				}
				if rpc.Is[*wire.Offer](request) {
					return new(wire.Done)
				}
				return nil
			}
		}
		for end := w.now.Add(100 * w.Genesis.Timing.Release.Std()); w.now.Before(end); {
			w.now = w.now.Add(must(holder.Release(farLink{holder.link(), honest[:distant]})))
		}
		if holder.holds(saved) > 0 {
			t.Errorf("with %d honest members far away, the copy is not released after a hundred graces, though t members hold it; `leave` would never end", distant)
		}
	}
}

// Five liars give receipts for bytes that they will not keep. The two honest members have only the proof, and have yet to look for the bytes.
func TestAHolderOffersItsBytesToMembersThatExpectThemBeforeItDropsThem(t *testing.T) {
	w, old := newWorld(t)
	members := w.rotate()
	saved := w.commit("atlas", 1, 100, append(members[:5:5], old[0])...)
	for _, p := range members[5:] {
		p.give(withoutBytes(saved)...)
	}
	w.run(2*w.Genesis.Timing.Release.Std(), release)
	old[0].wantProofs(0)
	w.wantHeld(members[5:], saved)
}

func TestAStrayProposalGoesOnlyOnTheWordOfAThresholdThatHasNoProof(t *testing.T) {
	for claimants, kept := range map[int]bool{2: false, 3: true} {
		w, old := newWorld(t)
		must(0, old[0].store.AddPending(w.cohort.Propose("atlas", 1, []byte("draft")), []byte("draft")))
		for _, p := range w.rotate()[:claimants] {
			p.lie = func(request wire.Message) wire.Message { // it claims the proof, and does not send it
				if m, ok := request.(*wire.Survey); ok {
					return &wire.Surveyed{Standing: wire.Standing{Term: 2, Open: true}, Custody: slices.Repeat([]wire.Custody{wire.Has}, len(m.Holdings))}
				}
				return nil
			}
		}
		if w.run(3*w.Genesis.Timing.Release.Std(), release); (old[0].store.Usage().Pendings > 0) != kept {
			t.Errorf("with %d members that claim its proof, that the proposal is kept is %v", claimants, !kept)
		}
	}
}

func TestAHolderThatHasSleptThroughItsTermFindsOutWithoutTheStewards(t *testing.T) {
	w, old := newWorld(t)
	holder, stale := old[0], w.route
	saved := w.commit("atlas", 1, 100, holder)
	members := w.rotate()
	for _, p := range w.peers {
		p.closed = true
	}
	holder.knows = stale
	holder.cfg.Locate = func(rpc.Link, proof.BlockID) (*wire.Route, error) { return w.route, nil }
	holder.cfg.Learn = func(route *wire.Route) error { holder.knows = route; return nil }
	for range 2 {
		w.now = w.now.Add(must(holder.Follow(holder.link())))
	}
	w.run(2*w.Genesis.Timing.Release.Std(), release)
	w.wantHeld(append(members, holder), saved)
}

func TestWhileNoTermIsOpenAStrayIsOfferedLongBeforeItsGraceEnds(t *testing.T) {
	w, old := newWorld(t)
	w.Genesis.Timing.Release *= 100
	saved := w.commit("atlas", 1, 100, old[0])
	members := w.rotate()
	for _, p := range members {
		p.closed = true
	}
	w.run((w.Genesis.Timing.Handover + w.Genesis.Timing.Reconcile).Std(), release)
	w.wantHeld(members, saved)
}

// The liar answers surveys first, and takes each batch just before it would time out.
func TestAMemberThatTakesOffersSlowlyHoldsUpNoOther(t *testing.T) {
	w, old := newWorld(t)
	holder := old[0]
	strays := w.fill("block", 100, 64<<10, holder)
	members := w.rotate()
	liar, start := members[0], w.now
	members[6].lie = func(request wire.Message) wire.Message {
		if took := w.now.Sub(start); rpc.Is[*wire.Offer](request) && took > 30*time.Second {
			t.Fatalf("after %v an honest member is still being offered copies", took)
		}
		return nil
	}
	must(holder.Release(dawdlingLink{holder.link(), liar, func(request wire.Message) time.Duration {
		if rpc.Is[*wire.Offer](request) {
			return callTimeout * 9 / 10
		}
		return 0
	}}))
	w.wantHeld(members[1:], strays...)
	if took := w.now.Sub(start); took > 2*time.Minute {
		t.Errorf("one page took %v", took)
	}
}

func TestAFormerMemberHandsOverEveryRevisionOfABlockThatItOnlyVotedFor(t *testing.T) {
	w, old := newWorld(t)
	voter, saved := old[0], []revision{w.commit("atlas", 1, 100), w.commit("atlas", 2, 100)}
	for _, r := range saved {
		must(0, voter.store.AddPending(&r.proof.Proposal, r.bytes))
	}
	members := w.rotate()
	for _, p := range members {
		p.give(withoutBytes(saved...)...)
	}
	voter.step(release)
	for range 13 { // in which the store drops what is superseded
		w.now = w.now.Add(time.Minute)
		must(0, voter.store.Maintain(w.now))
	}
	w.run(3*w.Genesis.Timing.Release.Std(), fetchBytes, release)
	w.wantHeld(members, saved...)
}

// Five liars give receipts for bytes that they will not keep. The two honest members cannot take them at the first try after the grace.
func TestAHolderOutwaitsHonestMembersThatCannotTakeItsCopyAtOnce(t *testing.T) {
	refuses := func(request wire.Message) wire.Message {
		if rpc.Is[*wire.Offer](request) {
			return wire.Fail(wire.ErrBusy)
		}
		return nil
	}
	for name, hinder := range map[string]func(p *peer, now bool){
		"silent": func(p *peer, now bool) { p.dead = now },
		"closed": func(p *peer, _ bool) { p.closed = true }, // as while the stewards are down
		"busy or full": func(p *peer, now bool) {
			if p.lie = nil; now {
				p.lie = refuses
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, old := newWorld(t)
			members, grace := w.rotate(), w.Genesis.Timing.Release.Std()
			saved, honest := w.commit("atlas", 1, 100, append(members[:5:5], old[0])...), members[5:]
			for _, hindered := range []bool{true, false} {
				for _, p := range honest {
					hinder(p, hindered)
				}
				w.run(grace*3/2, release)
			}
			old[0].wantProofs(0)
			w.wantHeld(honest, saved)
		})
	}
}

// The two honest members take each batch as a line of a third of 1 Mbit/s would.
func TestAHolderOutwaitsHonestMembersOnSlowLines(t *testing.T) {
	w, old := newWorld(t)
	holder, members := old[0], w.rotate()
	strays := w.fill("block", 60, 64<<10, append(members[:5:5], holder)...)
	members[6].dead = true
	members[5].give(withoutBytes(strays...)...) // so it expects the bytes, which the liars never send
	slowly := dawdlingLink{holder.link(), members[5], func(request wire.Message) time.Duration {
		if rpc.Is[*wire.Offer](request) {
			return 1500 * time.Millisecond
		}
		return 0
	}}
	for end := w.now.Add(10 * w.Genesis.Timing.Release.Std()); w.now.Before(end); {
		w.now = w.now.Add(must(holder.Release(slowly)))
	}
	holder.wantProofs(0)
	w.wantHeld(members[5:6], strays...)
}

// Five liars deny the proof, and the two honest members that have it are restarting when the grace ends.
func TestAFormerMemberOutwaitsSilentMembersBeforeItDropsAProposal(t *testing.T) {
	w, old := newWorld(t)
	voter, saved := old[0], w.commit("atlas", 1, 100)
	must(0, voter.store.AddPending(&saved.proof.Proposal, saved.bytes))
	honest := w.rotate()[5:]
	for _, silent := range []bool{true, false} {
		for _, p := range honest {
			p.dead = silent
			p.give(withoutBytes(saved)...)
		}
		w.run(w.Genesis.Timing.Release.Std()*3/2, release)
	}
	w.wantHeld(honest, saved)
}

// The holder's disk will not read the last bytes for some minutes, so they are set aside. The members have the proof, and give receipts for that.
func TestBytesThatAreSetAsideAreNotReleasedAgainstReceiptsForTheProof(t *testing.T) {
	w, old := newWorld(t)
	holder := old[0]
	saved := w.commit("atlas", 1, 50_000, holder)
	members := w.rotate()
	for _, p := range members {
		p.give(withoutBytes(saved)...)
	}
	upkeep := func(jobs ...int) {
		for range 8 {
			must(0, holder.store.Maintain(w.now))
			w.run(time.Minute, jobs...)
		}
	}
	holder.disk.FailReads(func(_ string, _ int64, n int) error {
		if n >= len(saved.bytes) {
			return syscall.EIO
		}
		return nil
	})
	if upkeep(release); holder.holds(saved) > 0 {
		t.Fatal("the bytes were not set aside")
	}
	holder.disk.FailReads(nil)
	upkeep(release, fetchBytes)
	w.wantHeld(members, saved)
	holder.wantProofs(0)
}

// interruptedStore runs something after each look at a copy.
type interruptedStore struct {
	*store.Store
	then func()
}

func (s interruptedStore) HasBytesAside(ref proof.Ref) (bool, error) {
	defer s.then()
	return s.Store.HasBytesAside(ref)
}

func (s interruptedStore) Entry(ref proof.Ref) (store.Entry, error) {
	defer s.then()
	return s.Store.Entry(ref)
}

// The members have vouched for the proof alone. Upkeep takes the last bytes back just as the holder is deciding whether to drop it.
func TestBytesThatAreTakenBackDuringAReleaseAreNotDropped(t *testing.T) {
	w, old := newWorld(t)
	holder := old[0]
	saved := w.commit("atlas", 1, 50_000, holder)
	upkeep := func() {
		for range 8 {
			w.now = w.now.Add(time.Minute)
			must(0, holder.store.Maintain(w.now))
		}
	}
	holder.disk.FailReads(func(_ string, _ int64, n int) error {
		if n >= len(saved.bytes) {
			return syscall.EIO
		}
		return nil
	})
	_, _ = holder.store.Bytes(saved.ref())
	upkeep()
	bare := must(holder.store.Entry(saved.ref()))
	holder.disk.FailReads(nil)
	same := must(isAsVouched(interruptedStore{holder.store, upkeep}, saved.ref(), bare))
	if bare.Held || holder.holds(saved) == 0 {
		t.Fatal("the bytes were not set aside and taken back")
	}
	if same {
		t.Error("the last bytes would be dropped")
	}
}

func TestADamagedStrayIsReleasedIfTheCohortHasItsBytes(t *testing.T) {
	w, old := newWorld(t)
	holder := old[0]
	saved := w.commit("atlas", 1, 1000, append(w.rotate(), holder)...)
	holder.disk.Corrupt(saved.bytes)
	w.run(3*w.Genesis.Timing.Release.Std(), release)
	if usage := holder.store.Usage(); usage.Revisions > 0 || usage.Aside > 0 {
		t.Errorf("it keeps %+v", usage)
	}
}

// A writer has left a withheld proof with a member as it went. The cohort does not know that peer, and turns the proof away.
func TestABareProofThatTheCohortTurnsAwayIsReleased(t *testing.T) {
	w, first := newWorld(t)
	withheld := withholdProofOfDropped(w, first)
	holder := w.rotate()[0]
	holder.give(withoutBytes(withheld)...)
	w.commit("atlas", 1, 100, w.rotate()...)
	w.run(10*w.Genesis.Timing.Release.Std(), release)
	holder.wantProofs(0)
}

// A former member has voted for a write that came to nothing, and has found its bytes damaged since.
func TestADamagedProposalThatWasNeverProvenIsReleased(t *testing.T) {
	w, old := newWorld(t)
	voter, unproven := old[0], w.commit("atlas", 1, 1000)
	must(0, voter.store.AddPending(&unproven.proof.Proposal, unproven.bytes))
	must(0, voter.store.Sync())
	voter.disk.Corrupt(unproven.bytes)
	if _, err := voter.store.Bytes(unproven.ref()); err == nil {
		t.Fatal("the bytes are not damaged")
	}
	w.rotate()
	w.run(10*w.Genesis.Timing.Release.Std(), release)
	if n := voter.store.Usage().Pendings; n > 0 {
		t.Errorf("it keeps %d proposals, so it can never leave", n)
	}
}

// The members are too full for the only proof, for longer than the holder waits. Then they have room, but only one
// of them hears the survey before the offers, and all hear the one after. That one is a liar, and keeps nothing.
func TestABareProofIsNotTakenForTurnedAwayByMembersWhoWereNotOfferedIt(t *testing.T) {
	w, old := newWorld(t)
	holder, saved := old[0], w.commit("atlas", 1, 100)
	holder.give(withoutBytes(saved)...)
	members, full, heard := w.rotate(), true, false
	for i, p := range members {
		p.lie = func(request wire.Message) wire.Message {
			switch offer := rpc.Is[*wire.Offer](request); {
			case full && offer:
				return wire.Fail(wire.ErrFull)
			case i == 0 && offer:
				heard = true
				return new(wire.Done)
			case i > 0 && !full && !heard:
				return stall
			}
			return nil
		}
	}
	w.run(5*w.Genesis.Timing.Release.Std(), release)
	full = false
	w.run(w.Genesis.Timing.Release.Std(), release)
	if !members[6].hasProof(saved.ref()) {
		t.Errorf("the cohort has not got the proof, and that the holder has is %v", holder.hasProof(saved.ref()))
	}
}

// Five liars give receipts, and the two honest members are away at the first try. Before that, the holder has long had no chance.
func TestAHolderDoesNotSpendItsPatienceBeforeItCanReachTheMembers(t *testing.T) {
	for name, before := range map[string]func(w *world, holder *peer, d time.Duration) []*peer{
		"it was cut off": func(w *world, holder *peer, d time.Duration) []*peer {
			members, near := w.rotate(), w.roundTrip
			w.roundTrip = time.Hour
			w.run(d, release)
			w.roundTrip = near
			return members
		},
		"it could not find the cohort": func(w *world, holder *peer, d time.Duration) []*peer {
			members, locate := w.rotate(), holder.cfg.Locate
			for _, p := range members {
				p.dead = true
			}
			holder.step(release)
			holder.cfg.Locate = func(rpc.Link, proof.BlockID) (*wire.Route, error) { return nil, rpc.ErrUnreachable }
			w.run(d, release)
			holder.cfg.Locate = locate
			return members
		},
		"the members before them were full": func(w *world, holder *peer, d time.Duration) []*peer {
			refuseOffers(w.rotate())
			w.run(d, release)
			return w.rotate()
		},
		"they were full, and it has restarted since": func(w *world, holder *peer, d time.Duration) []*peer {
			refuseOffers(w.rotate())
			w.run(d, release)
			holder.restart()
			return w.rotate()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, old := newWorld(t)
			saved, grace := w.commit("atlas", 1, 100, old[0]), w.Genesis.Timing.Release.Std()
			members := before(w, old[0], 5*grace)
			for _, away := range []bool{true, false} {
				for i, p := range members {
					p.dead = away && i >= 5
				}
				w.run(grace/2, release)
			}
			old[0].wantProofs(0)
			w.wantHeld(members[5:], saved)
		})
	}
}

// The members are full for the whole wait, and are replaced just as it ends. Of the next, five lie, and two are away for a little.
func TestAHolderWaitsForMembersWhoAreSeatedAsItsPatienceEnds(t *testing.T) {
	w, old := newWorld(t)
	holder, saved := old[0], w.commit("atlas", 1, 100, old[0])
	refuseOffers(w.rotate())
	for len(holder.releaser.graces) == 0 || holder.releaser.graces[0].tries < maxTries {
		w.run(20*time.Millisecond, release)
	}
	members := w.rotate()
	for _, away := range []bool{true, false} {
		for i, p := range members {
			p.dead = away && i >= 5
		}
		w.run(w.Genesis.Timing.Release.Std()/2, release)
	}
	holder.wantProofs(0)
	w.wantHeld(members[5:], saved)
}

// Two honest members are seated beside five liars for the last sweep of the wait, and are away for a little.
// The liars give receipts for a copy, take a bare proof and keep nothing, or deny the proof of a proposal.
func TestANewcomerGetsAWholeWaitForEveryKindOfStray(t *testing.T) {
	for _, kind := range []string{"copy", "proof", "proposal"} {
		t.Run(kind, func(t *testing.T) {
			w, old := newWorld(t)
			holder, saved, first := old[0], w.commit("atlas", 1, 100), w.rotate()
			switch kind {
			case "copy":
				holder.give(saved)
			case "proof":
				holder.give(withoutBytes(saved)...)
				for _, p := range first[:5] {
					p.lie = keepsNothing
				}
			case "proposal":
				must(0, holder.store.AddPending(&saved.proof.Proposal, saved.bytes))
			}
			first[5].dead, first[6].dead = true, true
			for len(holder.releaser.graces) == 0 || holder.releaser.graces[0].tries < maxTries-1 {
				w.run(20*time.Millisecond, release)
			}
			honest := w.rotate(first[:5:5]...)[5:]
			for _, away := range []bool{true, false} {
				for _, p := range honest {
					if p.dead = away; kind == "proposal" {
						p.give(withoutBytes(saved)...)
					}
				}
				w.run(w.Genesis.Timing.Release.Std(), release)
			}
			if !honest[0].hasProof(saved.ref()) || kind != "proof" && honest[0].holds(saved) == 0 {
				t.Error("the honest members never got it")
			}
		})
	}
}

func keepsNothing(request wire.Message) wire.Message {
	if rpc.Is[*wire.Offer](request) {
		return new(wire.Done)
	}
	return nil
}

// There is a new term with an honest newcomer every few sweeps, two liars take one seat in turn, and the holder restarts as often.
func TestLiarsInACohortThatChangesOftenCannotKeepAHolderFromReleasing(t *testing.T) {
	w, old := newWorld(t)
	holder, members := old[0], w.rotate()
	w.commit("atlas", 1, 100, holder)
	liars := []*peer{members[0], w.rotate()[0]}
	refuseOffers(liars)
	for i := range 12 {
		members = w.rotate(append([]*peer{liars[i%2]}, members[2:]...)...)
		w.run(w.Genesis.Timing.Release.Std()/2, release)
		holder.restart()
	}
	holder.wantProofs(0)
}

func TestTheWaitsOfEveryGraceFitInOneNote(t *testing.T) {
	w, peers := newWorld(t)
	const length = 30 * 24 * time.Hour
	var one waits
	for i := range 3 * maxWaits {
		members := make([]proof.Member, proof.MaxSigners)
		for seat := range members {
			members[seat].ID[0] = byte(i + seat)
		}
		one.seat(members, w.now.Add(time.Duration(i)*length), maxPatience*length, length)
		one.tried()
	}
	all := graces(slices.Repeat([]grace{{prefix: proof.BlockID{}.Prefix(64), kept: maxPatience * length, spent: 1 << 62, waits: one}}, maxGraces))
	if err := peers[0].store.SetNote(gracesNote, codec.Encode(&all)); err != nil || len(one.list) != maxWaits {
		t.Errorf("with %d waits in each: %v", len(one.list), err)
	}
}

// The strays fill four pages. Other cohorts make sweeps rare, so the wait ends by its time and not by its tries.
func TestOutsideTheirWaitMembersThatStallCostASweepOneTimeout(t *testing.T) {
	w, old := newWorld(t)
	holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
	w.fill("block", 3*wire.MaxHoldings+1, 0, append(members[2:], holder)...)
	members[0].dead, members[1].dead = true, true
	for began, sweep := w.now, grace*7/10; holder.store.Usage().Revisions > 0; {
		start := w.now
		for must(holder.Release(holder.link())) == 0 {
		}
		age, took := start.Sub(began), w.now.Sub(start)
		if waiting := age > grace && age < maxPatience*grace; waiting != (took > 2*callTimeout) || age > maxPatience*grace+sweep {
			t.Fatalf("a sweep began after %v, and took %v", age, took)
		}
		w.now = start.Add(sweep)
	}
}

// The two honest members say that they have the copy, and find that it has rotted only when they are asked for receipts.
func TestAHolderWaitsForTheReceiptOfEveryMemberThatClaimsItsCopy(t *testing.T) {
	w, old := newWorld(t)
	members := w.rotate()
	saved, honest := w.commit("atlas", 1, 1000, append(members, old[0])...), members[5:]
	for _, p := range honest {
		p.disk.Corrupt(saved.bytes)
	}
	w.run(2*w.Genesis.Timing.Release.Std(), release)
	old[0].wantProofs(0)
	for _, p := range honest {
		if _, err := p.store.Bytes(saved.ref()); err != nil {
			t.Errorf("only the five that may be lying have the bytes: %v", err)
		}
	}
}

// Five liars give receipts, and the two honest members are away for a few sweeps' time. Meanwhile the holder's other seats keep changing.
func TestSweepsThatComeInQuickTurnDoNotUseUpAHoldersWait(t *testing.T) {
	w, old := newWorld(t)
	w.Genesis.Timing.Reconcile, w.Genesis.Timing.Release = 60*w.Genesis.Timing.Reconcile, 60*w.Genesis.Timing.Release
	holder, members := old[0], w.rotate()
	saved, honest := w.commit("atlas", 1, 100, append(members[:5:5], holder)...), members[5:]
	honest[0].dead, honest[1].dead = true, true
	w.run(w.Genesis.Timing.Release.Std(), release)
	for range 60 {
		holder.Wake()
		w.run(w.Genesis.Timing.Reconcile.Std()/60, release)
	}
	honest[0].dead, honest[1].dead = false, false
	w.run(w.Genesis.Timing.Reconcile.Std(), release)
	holder.wantProofs(0)
	w.wantHeld(honest, saved)
}

// Five liars give receipts. The holder cannot read its copy for the whole wait, and the two honest members are away just as it can again.
func TestAHolderWaitsAfreshWhenItsBytesComeBack(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w, old := newWorld(t)
		holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
		saved, honest := w.commit("atlas", 1, 100, append(members[:5:5], holder)...), members[5:]
		holder.disk.FailReads(func(string, int64, int) error { return syscall.EIO })
		w.run(5*grace, release)
		if holder.disk.FailReads(nil); restarts {
			holder.restart()
		}
		for _, away := range []bool{true, false} {
			honest[0].dead, honest[1].dead = away, away
			w.run(grace/2, release)
		}
		holder.wantProofs(0)
		w.wantHeld(honest, saved)
	}
}

// One member takes no copy, and another copy of the holder's stays unreadable.
func TestAnUnreadableCopyHoldsUpTheReleaseOfNoOther(t *testing.T) {
	w, old := newWorld(t)
	holder, members := old[0], w.rotate()
	w.commit("atlas", 1, 5000, holder)
	w.commit("letter", 1, 100, holder)
	holder.disk.FailReads(func(_ string, _ int64, n int) error {
		if n >= 5000 {
			return syscall.EIO
		}
		return nil
	})
	refuseOffers(members[:1])
	w.run(5*w.Genesis.Timing.Release.Std(), release)
	holder.wantProofs(1)
}

// One member takes no copy. A sector under another copy of the holder's fails for one sweep in every few.
func TestASectorThatComesAndGoesHoldsUpTheReleaseOfNoOtherCopy(t *testing.T) {
	w, old := newWorld(t)
	holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
	w.commit("atlas", 1, 5000, holder)
	w.commit("letter", 1, 100, holder)
	refuseOffers(members[:1])
	for end, rounds := w.now.Add(10*grace), 0; w.now.Before(end); rounds++ {
		holder.disk.FailReads(func(_ string, _ int64, n int) error {
			if n >= 5000 && rounds%8 < 2 {
				return syscall.EIO
			}
			return nil
		})
		w.now = w.now.Add(must(holder.Release(holder.link())))
	}
	holder.wantProofs(1)
	holder.disk.FailReads(nil)
	w.run(10*grace, release)
	holder.wantProofs(0)
}

// Five liars give receipts. The holder's disk fails every read of its copy for the whole wait, and then gives in after a few more.
func TestACopyThatIsReadOnlyToCheckReceiptsIsNotReleased(t *testing.T) {
	for failures := range 8 {
		w, old := newWorld(t)
		holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
		saved, honest := w.commit("atlas", 1, 5000, append(members[:5:5], holder)...), members[5:]
		healing, left := false, failures
		holder.disk.FailReads(func(_ string, _ int64, n int) error {
			if n < 5000 || healing && left == 0 {
				return nil
			} else if healing {
				left--
			}
			return syscall.EIO
		})
		w.run(5*grace, release)
		healing = true
		w.run(5*grace, release)
		holder.wantProofs(0)
		w.wantHeld(honest, saved)
	}
}

// With the public timers, a liar takes no copy, and restarts so that the term changes after every few pages.
func TestALiarWhoBringsAboutNewTermsCostsAHolderOnlyOneWait(t *testing.T) {
	releaseWithinAnHourOfTheGrace(t, 2*wire.MaxHoldings+1, true)
}

func TestAHoldersWaitEndsThoughItsLastPageIsFull(t *testing.T) {
	releaseWithinAnHourOfTheGrace(t, wire.MaxHoldings, false)
}

func releaseWithinAnHourOfTheGrace(t *testing.T, strays int, newTerms bool) {
	w, old := newWorld(t)
	w.Genesis.Timing.Reconcile, w.Genesis.Timing.Release = proof.PublicTiming().Reconcile, proof.PublicTiming().Release
	holder, members := old[0], w.rotate()
	w.fill("block", strays, 0, append(members[1:], holder)...)
	refuseOffers(members[:1])
	must(holder.Release(holder.link()))
	w.now = w.now.Add(w.Genesis.Timing.Release.Std())
	for pages, end := 1, w.now.Add(time.Hour); w.now.Before(end) && holder.store.Usage().Revisions > 0; pages++ {
		if w.now = w.now.Add(must(holder.Release(holder.link()))); newTerms && pages%2 == 0 {
			w.rotate(members...)
		}
	}
	holder.wantProofs(0)
}

// refuseOffers has some members say that they are full.
func refuseOffers(members []*peer) {
	for _, p := range members {
		p.lie = func(request wire.Message) wire.Message {
			if rpc.Is[*wire.Offer](request) {
				return wire.Fail(wire.ErrFull)
			}
			return nil
		}
	}
}

// A round of release can take minutes. The two honest members have used up their wait for older strays,
// and are away for a moment just when the holder has a new copy, for which five liars give receipts.
func TestASeatThatComesAndGoesBetweenTwoRoundsStartsTheWaitAgain(t *testing.T) {
	w, old := newWorld(t)
	holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
	liars, honest := members[:5:5], members[5:]
	w.commit("goes", 1, 100, append(liars, holder)...)
	w.commit("stays", 1, 100, holder)
	refuseOffers(members)
	w.run((maxPatience+1)*grace, release)
	holder.wantProofs(1)

	w.rotate(append(liars, holder)...)
	holder.Wake()
	saved := w.commit("atlas", 1, 100, append(liars, holder)...)
	w.rotate(members...)
	holder.Wake()
	w.run(grace/2, release)
	for _, p := range honest {
		p.lie = nil
	}
	w.run(2*grace, release)
	w.wantHeld(honest, saved)
}

// The same, but nothing wakes the holder while it has the seat, since its handover never ends. It is offered the copy there.
// That happens while it rests, or while a round is looking for the cohort.
func TestACopyThatCameInABriefSeatGetsAWholeWait(t *testing.T) {
	for _, inRound := range []bool{false, true} {
		w, old := newWorld(t)
		holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
		liars, honest := members[:5:5], members[5:]
		w.commit("goes", 1, 100, append(liars, holder)...)
		w.commit("stays", 1, 100, holder)
		saved := w.commit("atlas", 1, 100, liars...)
		refuseOffers(members)
		w.run((maxPatience+1)*grace, release)
		holder.wantProofs(1)

		sit, locate := sync.OnceFunc(func() {
			w.rotate(append(liars, holder)...)
			holder.Handle(old[1].id, &wire.Offer{Copies: []wire.Copy{{Proof: *saved.proof, Bytes: saved.bytes}}})
			w.wantHeld(old[:1], saved)
			w.rotate(members...)
			holder.Wake()
		}), holder.cfg.Locate
		holder.cfg.Locate = func(link rpc.Link, block proof.BlockID) (*wire.Route, error) {
			sit()
			return locate(link, block)
		}
		if !inRound {
			sit()
		}
		w.run(grace/2, release)
		for _, p := range honest {
			p.lie = nil
		}
		w.run(2*grace, release)
		if honest[0].holds(saved) == 0 {
			t.Errorf("in a round: %v; the honest members never got the copy", inRound)
		}
	}
}

// Five liars give receipts. Before its wait begins, the holder stands still for longer than that lasts, and the two honest members are away just as it goes on.
func TestAHolderDoesNotSpendItsPatienceWhileItCanOfferNothing(t *testing.T) {
	for _, cause := range []string{"its index cannot be read", "it is paused", "it is paused in a round"} {
		t.Run(cause, func(t *testing.T) {
			w, old := newWorld(t)
			holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
			saved, honest := w.commit("atlas", 1, 100, append(members[:5:5], holder)...), members[5:]
			honest[0].dead, honest[1].dead = true, true
			must(0, holder.store.Close()) // which saves the index
			holder.start()
			w.run(grace/2, release)
			switch cause {
			case "it is paused":
				w.now = w.now.Add(5 * grace)
			case "it is paused in a round":
				members[0].lie = func(wire.Message) wire.Message {
					w.now, members[0].lie = w.now.Add(2*time.Hour), nil
					return nil
				}
				w.run(grace/2, release)
			default:
				holder.disk.FailIndexReads(func() error { return syscall.EIO })
				for end := w.now.Add(5 * grace); w.now.Before(end); w.now = w.now.Add(afterFailure) {
					if _, err := holder.Release(holder.link()); err == nil {
						t.Fatal("the store can be read")
					}
				}
				holder.disk.FailIndexReads(nil)
			}
			for _, away := range []bool{true, false} {
				honest[0].dead, honest[1].dead = away, away
				w.run(grace*3/4, release)
			}
			holder.wantProofs(0)
			w.wantHeld(honest, saved)
		})
	}
}

// The holder's disk fails its reads for a while. Then it reads again, but takes no more writes, as one does that the system has made read-only.
func TestAHolderWhoseDiskTakesNoWritesStillOffersACopyThatItCanReadAgain(t *testing.T) {
	w, old := newWorld(t)
	holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
	saved := w.commit("atlas", 1, 5000, holder)
	holder.disk.FailReads(func(string, int64, int) error { return syscall.EIO })
	w.run(grace, release)
	holder.disk.FailReads(nil)
	holder.disk.FailWrites(syscall.EROFS)
	holder.releaseAmidFailures(2*grace, func() {})
	w.wantHeld(members, saved)
}

// releaseAmidFailures runs rounds of release that may fail, and calls a function before each.
func (p *peer) releaseAmidFailures(d time.Duration, before func()) {
	for end := p.now.Add(d); p.now.Before(end); p.now = p.now.Add(afterFailure) {
		before()
		_, _ = p.Release(p.link())
	}
}

// Five liars vouch for a copy, or deny the proof of a proposal. For longer than the wait, each round can read only a little of the
// holder's index, or its disk takes no writes. The two honest members are away just as that passes.
func TestAHolderDoesNotSpendItsPatienceOnRoundsThatItsDiskCutsShort(t *testing.T) {
	const unwritable = -1
	for _, onlyVoted := range []bool{false, true} {
		for goodReads := unwritable; goodReads < 12; goodReads++ {
			t.Run(fmt.Sprint(onlyVoted, goodReads), func(t *testing.T) {
				w, old := newWorld(t)
				saved := w.commit("atlas", 1, 100)
				holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
				liars, honest := members[:5:5], members[5:]
				if onlyVoted {
					must(0, holder.store.AddPending(&saved.proof.Proposal, saved.bytes))
					honest[0].give(withoutBytes(saved)...)
				} else {
					for _, p := range append(liars, holder) {
						p.give(saved)
					}
				}
				must(0, holder.store.Close()) // which saves the index
				holder.start()
				away := func(away bool) { honest[0].dead, honest[1].dead = away, away }
				away(true)
				w.run(grace/2, release)
				away(false)

				var left int
				if goodReads == unwritable {
					holder.disk.FailWrites(syscall.EROFS)
				} else {
					holder.disk.FailIndexReads(func() error {
						if left--; left < 0 {
							return syscall.EIO
						}
						return nil
					})
				}
				holder.releaseAmidFailures(5*grace, func() { left = goodReads })
				holder.disk.FailIndexReads(nil)
				holder.disk.FailWrites(nil)
				must(0, holder.store.Maintain(w.now))
				for _, absent := range []bool{true, false} {
					away(absent)
					w.run(grace*3/4, release)
				}
				w.wantHeld(honest, saved)
			})
		}
	}
}

// One member stays silent, and the holder's disk takes no writes for a while.
func TestAProposalThatWasNeverProvenGoesAfterItsNewWait(t *testing.T) {
	w, old := newWorld(t)
	voter, saved, grace := old[0], w.commit("atlas", 1, 100), w.Genesis.Timing.Release.Std()
	must(0, voter.store.AddPending(&saved.proof.Proposal, saved.bytes))
	must(0, voter.store.AddPending(w.cohort.Propose("letter", 1, []byte("draft")), []byte("draft")))
	members := w.rotate()
	members[0].dead = true
	members[1].give(withoutBytes(saved)...)
	voter.disk.FailWrites(syscall.EROFS)
	voter.releaseAmidFailures(5*grace, func() {})
	voter.disk.FailWrites(nil)
	w.run(5*grace, release)
	w.wantHeld(members[1:], saved)
	if u := voter.store.Usage(); u.Pendings+u.Revisions > 0 {
		t.Errorf("it still holds %d proposals and %d revisions", u.Pendings, u.Revisions)
	}
}

// Five liars deny the proof of a proposal. For longer than the wait, the holder's disk has no room for the proof
// that an honest member gives it, or takes no writes at all. The holder then restarts, while the two honest members are away.
func TestARestartDoesNotCostAProposalItsNewWait(t *testing.T) {
	for name, fail := range map[string]func(*peer){
		"full": func(p *peer) {
			p.disk.SetCapacity(16 << 10)
			p.store.Full() // which measures the room
		},
		"unwritable": func(p *peer) { p.disk.FailWrites(syscall.EROFS) },
	} {
		t.Run(name, func(t *testing.T) {
			w, old := newWorld(t)
			saved := w.commit("atlas", 1, 100)
			holder, honest, grace := old[0], w.rotate()[5:], w.Genesis.Timing.Release.Std()
			vote(saved, holder)
			honest[0].give(withoutBytes(saved)...)
			away := func(away bool) { honest[0].dead, honest[1].dead = away, away }
			away(true)
			w.run(grace/2, release)
			away(false)
			fail(holder)
			if holder.releaseAmidFailures(5*grace, func() {}); holder.store.Usage().Pendings == 0 {
				t.Fatal("the proof was stored")
			}
			holder.disk.FailWrites(nil)
			holder.disk.SetCapacity(1 << 40)
			holder.restart()
			for _, absent := range []bool{true, false} {
				away(absent)
				w.run(grace*3/4, release)
			}
			w.wantHeld(honest, saved)
		})
	}
}

// The voter missed the proof of a revision, and has that of the next. The members have both proofs, and lack the bytes of the first.
// The voter's grace is over long before it can release the second.
func TestAFormerMemberDoesNotDeleteTheLastBytesOfASupersededRevision(t *testing.T) {
	for _, cause := range []string{"a member is down", "it is cut off"} {
		t.Run(cause, func(t *testing.T) {
			w, old := newWorld(t)
			w.Genesis.Timing.Reconcile, w.Genesis.Timing.Release = proof.PublicTiming().Reconcile, proof.PublicTiming().Release
			voter, saved := old[0], w.commit("atlas", 1, 100)
			vote(saved, voter)
			later, members := w.commit("atlas", 2, 100, voter), w.rotate()
			for i, p := range members {
				p.give(append(withoutBytes(saved), later)...)
				p.dead = i == 0 || cause == "it is cut off"
			}
			voter.releaseAmidUpkeep(25 * time.Hour)
			for _, p := range members {
				p.dead = false
			}
			voter.releaseAmidUpkeep(time.Hour)
			w.wantHeld(members[1:], saved)
			if u := voter.store.Usage(); u.Pendings+u.Revisions > 0 {
				t.Errorf("it still holds %d proposals and %d revisions", u.Pendings, u.Revisions)
			}
		})
	}
}

func (p *peer) releaseAmidUpkeep(d time.Duration) {
	for end := p.now.Add(d); p.now.Before(end); upkeep(p.world, time.Minute, p) {
		p.step(release)
	}
}

// The cohort has lost the term in which a revision was saved. Its only holder has the bytes in one file, and the file with the proof is missing.
func TestAHolderThatHasMislaidTheOnlyProofDoesNotDeleteTheBytes(t *testing.T) {
	w, old := newWorld(t)
	holder, saved, grace := old[0], w.commit("atlas", 1, 70_000), w.Genesis.Timing.Release.Std()
	holder.disk.SetCapacity(2 << 20) // so that each of these blocks ends a file
	holder.start()
	vote(saved, holder)
	holder.give(saved, w.commit("letter", 1, 70_000), w.commit("deed", 1, 100))
	must(0, holder.store.Close())
	putBack := holder.disk.TakeAway(holder.disk.Files()[1])
	holder.disk.LoseIndex()
	holder.start()

	members := w.rotate()
	w.route.Charter.Gap = proof.Gap{To: w.route.Charter.Term}
	w.run(3*grace, release)
	upkeep(w, 5*time.Minute, holder)
	if u := holder.store.Usage(); u.Pendings+u.Revisions > 0 || u.Aside == 0 {
		t.Errorf("a leave would not end and name the bytes: %+v", u)
	}
	must(0, holder.store.Close())
	putBack()
	holder.start()
	upkeep(w, 5*time.Minute, holder)
	w.run(3*grace, release)
	w.wantHeld(members, saved)
}

// Five liars give receipts. A file of the holder's is missing for the whole wait, which another copy keeps running,
// and the two honest members are away just as the file is put back.
func TestACopyThatComesBackWithItsFileGetsAWholeWait(t *testing.T) {
	w, old := newWorld(t)
	holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
	liars, honest := members[:5:5], members[5:]
	holder.disk.SetCapacity(2 << 20) // so that each of these blocks ends a file
	holder.start()
	w.commit("stays", 1, 70_000, holder)
	saved := w.commit("atlas", 1, 70_000, append(liars, holder)...)
	w.commit("stays too", 1, 100, holder)
	must(0, holder.store.Close())
	putBack := holder.disk.TakeAway(holder.disk.Files()[1])
	holder.start()
	refuseOffers(members)
	w.run((maxPatience+1)*grace, release)

	must(0, holder.store.Close())
	putBack()
	holder.start()
	for _, away := range []bool{true, false} {
		for _, p := range honest {
			p.lie, p.dead = nil, away
		}
		w.run(grace*3/4, release)
	}
	w.wantHeld(honest, saved)
}

// The voter never saw the proof. Its disk will not read the proposal for some minutes, and then does again.
func TestAFormerMemberOffersBytesThatItSetAsideWithAVote(t *testing.T) {
	w, old := newWorld(t)
	voter, saved := old[0], w.commit("atlas", 1, 50_000)
	vote(saved, voter)
	voter.disk.FailReads(func(_ string, _ int64, n int) error {
		if n > 1 && n < len(saved.bytes) {
			return syscall.EIO
		}
		return nil
	})
	_, _ = voter.store.Proposal(saved.ref())
	upkeep(w, 5*time.Minute, voter)
	voter.disk.FailReads(nil)
	members := w.rotate()
	for _, p := range members {
		p.give(withoutBytes(saved)...)
	}
	voter.releaseAmidUpkeep(time.Hour)
	w.wantHeld(members, saved)
}

// As with a file, but a sector comes back while the holder runs. It may restart before its next round.
func TestACopyThatComesBackWithASectorGetsAWholeWait(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w, old := newWorld(t)
		holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
		liars, honest := members[:5:5], members[5:]
		w.commit("stays", 1, 100, holder)
		must(0, holder.store.Remove(w.commit("shares the sector", 1, 7000, holder).ref()))
		saved := w.commit("atlas", 1, 10_000, append(liars, holder)...)
		w.commit("stays too", 1, 100, holder)
		must(0, holder.store.Close())
		holder.disk.LoseIndex()
		holder.disk.FailReads(func(_ string, offset int64, n int) error {
			if offset < 12<<10 && offset+int64(n) > 8<<10 {
				return syscall.EIO
			}
			return nil
		})
		holder.start()
		refuseOffers(members)
		if w.run((maxPatience+1)*grace, release); holder.hasProof(saved.ref()) {
			t.Fatal("the sector did not hide the copy")
		}

		holder.disk.FailReads(nil)
		if upkeep(w, 2*time.Minute, holder); restarts {
			holder.restart()
		}
		awayAtFirst(w, honest)
		w.wantHeld(honest, saved)
	}
}

// awayAtFirst runs releases while some members are away for less than a wait, and then honest.
func awayAtFirst(w *world, members []*peer) {
	for _, away := range []bool{true, false} {
		for _, p := range members {
			p.lie, p.dead = nil, away
		}
		w.run(w.Genesis.Timing.Release.Std()*3/4, release)
	}
}

// The voter's wait is long over when five liars first admit to the proof, and give receipts.
// Another of its votes came to nothing. That stays aside, and holds nothing up.
func TestBytesThatWereSetAsideWithAVoteGetAWholeWait(t *testing.T) {
	w, old := newWorld(t)
	voter, saved, failed := old[0], w.commit("atlas", 1, 50_000), w.commit("letter", 1, 50_000)
	setVoteAside(voter, saved)
	setVoteAside(voter, failed)
	members, grace := w.rotate(), w.Genesis.Timing.Release.Std()
	liars, honest := members[:5], members[5:]
	w.run((maxPatience+1)*grace, release)
	for _, p := range liars {
		p.give(saved)
	}
	awayAtFirst(w, honest)
	w.wantHeld(honest, saved)
	w.run(grace, release)
	voter.wantProofs(0)
	if !must(voter.store.HasBytesAside(failed.ref())) {
		t.Error("it has dropped bytes that it had set aside")
	}
}

// setVoteAside has a peer vote, and its disk fail to read the proposal for some minutes.
func setVoteAside(voter *peer, r revision) {
	vote(r, voter)
	voter.disk.FailReads(func(_ string, _ int64, n int) error {
		if n > 1 && n < len(r.bytes) {
			return syscall.EIO
		}
		return nil
	})
	_, _ = voter.store.Proposal(r.ref())
	upkeep(voter.world, 5*time.Minute, voter)
	voter.disk.FailReads(nil)
}
