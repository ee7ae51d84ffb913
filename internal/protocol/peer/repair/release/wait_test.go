package release_test

import (
	"path"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/release"
	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A farLink has a longer round trip to some peers.
type farLink struct {
	*Link
	far []*Peer
}

func (l farLink) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	if slices.ContainsFunc(l.far, func(p *Peer) bool { return p.ID == to.ID }) {
		defer func(near time.Duration) { l.RoundTrip = near }(l.RoundTrip)
		l.RoundTrip = 120 * time.Millisecond
	}
	l.Link.Ask(to, request, timeout)
}

// Five members lie, and two are honest, open and empty. The liars store nothing. They say that they have the
// revision, and to give receipts they read it from the holder, like anybody. The honest two are 120 ms away.
func TestAHolderKeepsItsCopyUntilTheHonestMembersHaveBeenOfferedIt(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder := old[0]
	saved := w.Commit("atlas", 1, 100, holder)
	for _, p := range old[1:] {
		p.Dead = true
	}
	members := w.Rotate()
	liars, honest := members[:5], members[5:]
	for _, liar := range liars {
		liar.Lie = func(request wire.Message) wire.Message {
			standing, _ := liar.Standing(proof.BlockID{})
			switch m := request.(type) {
			case *wire.Survey:
				return &wire.Surveyed{Standing: standing, Custody: slices.Repeat([]wire.Custody{wire.Has}, len(m.Holdings))}
			case *wire.Challenge:
				ref := m.Holdings[0].Ref
				borrowed := holder.Handle(liar.ID, &wire.FetchBlocks{Refs: []proof.Ref{ref}}).(*wire.Blocks).Blocks[0].Bytes
				return &wire.Receipts{Standing: standing, Receipts: []proof.Hash{release.Receipt(m.Nonce, liar.ID, ref, borrowed)}}
			}
			return nil
		}
	}
	for end := w.Clock.Add(3 * w.Genesis.Timing.Release.Std()); w.Clock.Before(end); {
		w.Clock = w.Clock.Add(Must(holder.Release(farLink{holder.Link(), honest})))
	}
	if !slices.ContainsFunc(w.Peers, func(p *Peer) bool { return p.Holds(saved) > 0 }) {
		t.Errorf("the only honest holder has deleted the revision, and nobody has it; it sent %d bytes of offers", w.Traffic["*wire.Offer"])
	}
}

// Two members lie, which is within f: they answer at once that they have yet to fetch the copy.
// The other five are honest and hold it. Two of those are 120 ms away.
func TestTwoQuickLiarsCannotKeepAHolderFromEverReleasing(t *testing.T) {
	for _, distant := range []int{0, 2} {
		w, old := newLeaversWorld(t)
		holder := old[0]
		saved := w.Commit("atlas", 1, 100, holder)
		members := w.Rotate()
		liars, honest := members[:2], members[2:]
		for _, p := range honest {
			p.Give(saved)
		}
		for _, liar := range liars {
			liar.Lie = func(request wire.Message) wire.Message {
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
		for end := w.Clock.Add(100 * w.Genesis.Timing.Release.Std()); w.Clock.Before(end); {
			w.Clock = w.Clock.Add(Must(holder.Release(farLink{holder.Link(), honest[:distant]})))
		}
		if holder.Holds(saved) > 0 {
			t.Errorf("with %d honest members far away, the copy is not released after a hundred graces, though t members hold it; `leave` would never end", distant)
		}
	}
}

// The liar answers surveys first, and takes each batch just before it would time out.
func TestAMemberThatTakesOffersSlowlyHoldsUpNoOther(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder := old[0]
	strays := w.Fill("block", 100, 64<<10, holder)
	members := w.Rotate()
	liar, start := members[0], w.Clock
	members[6].Lie = func(request wire.Message) wire.Message {
		if took := w.Clock.Sub(start); rpc.Is[*wire.Offer](request) && took > 30*time.Second {
			t.Fatalf("after %v an honest member is still being offered copies", took)
		}
		return nil
	}
	Must(holder.Release(DawdlingLink{Link: holder.Link(), Who: liar, Delay: func(request wire.Message) time.Duration {
		if rpc.Is[*wire.Offer](request) {
			return core.CallTimeout * 9 / 10
		}
		return 0
	}}))
	w.WantHeld(members[1:], strays...)
	if took := w.Clock.Sub(start); took > 2*time.Minute {
		t.Errorf("one page took %v", took)
	}
}

// Five liars give receipts for bytes that they will not keep. The two honest members cannot take them at the first try after the grace.
func TestAHolderOutwaitsHonestMembersThatCannotTakeItsCopyAtOnce(t *testing.T) {
	refuses := func(request wire.Message) wire.Message {
		if rpc.Is[*wire.Offer](request) {
			return wire.Fail(wire.ErrBusy)
		}
		return nil
	}
	for name, hinder := range map[string]func(p *Peer, now bool){
		"silent": func(p *Peer, now bool) { p.Dead = now },
		"closed": func(p *Peer, _ bool) { p.Closed = true }, // as while the stewards are down
		"busy or full": func(p *Peer, now bool) {
			if p.Lie = nil; now {
				p.Lie = refuses
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, old := newLeaversWorld(t)
			members, grace := w.Rotate(), w.Genesis.Timing.Release.Std()
			saved, honest := w.Commit("atlas", 1, 100, append(members[:5:5], old[0])...), members[5:]
			for _, hindered := range []bool{true, false} {
				for _, p := range honest {
					hinder(p, hindered)
				}
				w.Run(grace*3/2, Release)
			}
			old[0].WantProofs(0)
			w.WantHeld(honest, saved)
		})
	}
}

// The two honest members take each batch as a line of a third of 1 Mbit/s would.
func TestAHolderOutwaitsHonestMembersOnSlowLines(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder, members := old[0], w.Rotate()
	strays := w.Fill("block", 60, 64<<10, append(members[:5:5], holder)...)
	members[6].Dead = true
	members[5].Give(WithoutBytes(strays...)...) // so it expects the bytes, which the liars never send
	slowly := DawdlingLink{Link: holder.Link(), Who: members[5], Delay: func(request wire.Message) time.Duration {
		if rpc.Is[*wire.Offer](request) {
			return 1500 * time.Millisecond
		}
		return 0
	}}
	for end := w.Clock.Add(10 * w.Genesis.Timing.Release.Std()); w.Clock.Before(end); {
		w.Clock = w.Clock.Add(Must(holder.Release(slowly)))
	}
	holder.WantProofs(0)
	w.WantHeld(members[5:6], strays...)
}

// Five liars give receipts, and the two honest members are away at the first try. Before that, the holder has long had no chance.
func TestAHolderDoesNotSpendItsPatienceBeforeItCanReachTheMembers(t *testing.T) {
	for name, before := range map[string]func(w *World, holder *Peer, d time.Duration) []*Peer{
		"it was cut off": func(w *World, holder *Peer, d time.Duration) []*Peer {
			members, near := w.Rotate(), w.RoundTrip
			w.RoundTrip = time.Hour
			w.Run(d, Release)
			w.RoundTrip = near
			return members
		},
		"it could not find the cohort": func(w *World, holder *Peer, d time.Duration) []*Peer {
			members, locate := w.Rotate(), holder.Config.Locate
			for _, p := range members {
				p.Dead = true
			}
			holder.Step(Release)
			holder.Config.Locate = func(rpc.Link, proof.BlockID) (*wire.Route, error) { return nil, rpc.ErrUnreachable }
			w.Run(d, Release)
			holder.Config.Locate = locate
			return members
		},
		"the members before them were full": func(w *World, holder *Peer, d time.Duration) []*Peer {
			refuseOffers(w.Rotate())
			w.Run(d, Release)
			return w.Rotate()
		},
		"they were full, and it has restarted since": func(w *World, holder *Peer, d time.Duration) []*Peer {
			refuseOffers(w.Rotate())
			w.Run(d, Release)
			holder.Restart()
			return w.Rotate()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, old := newLeaversWorld(t)
			saved, grace := w.Commit("atlas", 1, 100, old[0]), w.Genesis.Timing.Release.Std()
			members := before(w, old[0], 5*grace)
			for _, away := range []bool{true, false} {
				for i, p := range members {
					p.Dead = away && i >= 5
				}
				w.Run(grace/2, Release)
			}
			old[0].WantProofs(0)
			w.WantHeld(members[5:], saved)
		})
	}
}

// The members are full for the whole wait, and are replaced just as it ends. Of the next, five lie, and two are away for a little.
func TestAHolderWaitsForMembersWhoAreSeatedAsItsPatienceEnds(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder, saved := old[0], w.Commit("atlas", 1, 100, old[0])
	refuseOffers(w.Rotate())
	holder.SweepAfterTheGrace(release.MaxChances)
	members := w.Rotate()
	for _, away := range []bool{true, false} {
		for i, p := range members {
			p.Dead = away && i >= 5
		}
		w.Run(w.Genesis.Timing.Release.Std()/2, Release)
	}
	holder.WantProofs(0)
	w.WantHeld(members[5:], saved)
}

// Two honest members are seated beside five liars for the last sweep of the wait, and are away for a little.
// The liars give receipts for a copy, take a bare proof and keep nothing, or deny the proof of a proposal.
func TestANewcomerGetsAWholeWaitForEveryKindOfStray(t *testing.T) {
	for _, kind := range []string{"copy", "proof", "proposal"} {
		t.Run(kind, func(t *testing.T) {
			w, old := newLeaversWorld(t)
			holder, saved, first := old[0], w.Commit("atlas", 1, 100), w.Rotate()
			switch kind {
			case "copy":
				holder.Give(saved)
			case "proof":
				holder.Give(WithoutBytes(saved)...)
				for _, p := range first[:5] {
					p.Lie = keepsNothing
				}
			case "proposal":
				Must(0, holder.Store.AddPending(&saved.Proof.Proposal, saved.Bytes))
			}
			first[5].Dead, first[6].Dead = true, true
			holder.SweepAfterTheGrace(release.MaxChances - 1)
			honest := w.Rotate(first[:5:5]...)[5:]
			for _, away := range []bool{true, false} {
				for _, p := range honest {
					if p.Dead = away; kind == "proposal" {
						p.Give(WithoutBytes(saved)...)
					}
				}
				w.Run(w.Genesis.Timing.Release.Std(), Release)
			}
			if !honest[0].HasProof(saved.Ref()) || kind != "proof" && honest[0].Holds(saved) == 0 {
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
	w, old := newLeaversWorld(t)
	holder, members := old[0], w.Rotate()
	w.Commit("atlas", 1, 100, holder)
	liars := []*Peer{members[0], w.Rotate()[0]}
	refuseOffers(liars)
	for i := range 12 {
		members = w.Rotate(append([]*Peer{liars[i%2]}, members[2:]...)...)
		w.Run(w.Genesis.Timing.Release.Std()/2, Release)
		holder.Restart()
	}
	holder.WantProofs(0)
}

// The strays fill four pages, and other cohorts make sweeps rare.
func TestOutsideTheirWaitMembersThatStallCostASweepOneTimeout(t *testing.T) {
	slow.EvenIfShort(t)
	w, old := NewWorld(t)
	holder, members, grace := old[0], w.Rotate(), w.Genesis.Timing.Release.Std()
	strays := w.Fill("block", 3*wire.MaxHoldings+1, 0, append(members[2:], holder)...)
	members[0].Dead, members[1].Dead = true, true
	for i := range 4 + release.MaxChances + 1 {
		want := len(strays)
		if i > 2+release.MaxChances { // the two were asked about the first page even outside their wait
			want -= wire.MaxHoldings
		}
		if has := holder.Holds(strays...); has != want {
			t.Fatalf("before sweep %d it has %d strays, want %d", i, has, want)
		}
		start, waiting := w.Clock, i >= 4
		w.Leaving = i < 2 || waiting // the first two are within the grace
		holder.Sweep()
		if took := w.Clock.Sub(start); waiting != (took >= 2*core.CallTimeout) || took > grace/4 {
			t.Fatalf("sweep %d took %v", i, took)
		}
		w.Clock = start.Add(grace * 7 / 10)
	}
	holder.WantProofs(0)
}

// newLeaversWorld is for the tests of release. A leaver drops a copy on the least evidence, so it is the hardest case for safety.
// Under the test below, the holders stay.
func newLeaversWorld(t testing.TB) (*World, []*Peer) {
	w, peers := NewWorld(t)
	w.Leaving = !strings.HasPrefix(t.Name(), "TestAHolderWithRoomOffersAndReleasesAsALeaverDoes/")
	return w, peers
}

// Most former holders are not leaving. They too must offer what they have, and let it go once every member has it or it is pruned.
// The tests that are left out want a copy dropped though some member gives no receipt, which only a leaver does.
func TestAHolderWithRoomOffersAndReleasesAsALeaverDoes(t *testing.T) {
	for _, test := range []func(*testing.T){
		TestABareProofIsNotTakenForTurnedAwayByMembersWhoWereNotOfferedIt,
		TestABareProofThatTheCohortTurnsAwayIsReleased,
		TestACopyThatComesBackWithASectorGetsAWholeWait,
		TestACopyThatComesBackWithItsFileGetsAWholeWait,
		TestACopyThatIsReadOnlyToCheckReceiptsIsNotReleased,
		TestADamagedProposalThatWasNeverProvenIsReleased,
		TestADamagedStrayIsReleasedIfTheCohortHasItsBytes,
		TestAFetchedOrderIsKeptUntilTheCohortHasIt,
		TestAFormerHolderLetsGoOfABlockThatIsPrunedFasterThanItCanAsk,
		TestAFormerHolderLetsGoOfABlockThatKeepsBeingPruned,
		TestAFormerMemberDoesNotDeleteTheLastBytesOfAProvenRevision,
		TestAFormerMemberDoesNotDeleteTheLastBytesOfASupersededRevision,
		TestAFormerMemberHandsOverEveryRevisionOfABlockThatItOnlyVotedFor,
		TestAFormerMemberOffersBytesThatItSetAsideWithAVote,
		TestAFormerMemberOutwaitsSilentMembersBeforeItDropsAProposal,
		TestAHolderDoesNotSpendItsPatienceBeforeItCanReachTheMembers,
		TestAHolderDoesNotSpendItsPatienceOnRoundsThatItsDiskCutsShort,
		TestAHolderDoesNotSpendItsPatienceWhileItCanOfferNothing,
		TestAHolderKeepsItsCopyUntilTheHonestMembersHaveBeenOfferedIt,
		TestAHolderOffersItsBytesToMembersThatExpectThemBeforeItDropsThem,
		TestAHolderOutwaitsHonestMembersThatCannotTakeItsCopyAtOnce,
		TestAHolderThatHasMislaidTheOnlyProofDoesNotDeleteTheBytes,
		TestAHolderThatHasSleptThroughItsTermFindsOutWithoutTheStewards,
		TestAHolderWaitsAfreshWhenItsBytesComeBack,
		TestAHolderWaitsForMembersWhoAreSeatedAsItsPatienceEnds,
		TestAHolderWaitsForTheReceiptOfEveryMemberThatClaimsItsCopy,
		TestAHolderWhoseDiskTakesNoWritesStillOffersACopyThatItCanReadAgain,
		TestAHolderWithNoSeatRestoresEveryRevisionAfterAYearAway,
		TestAMemberInItsHandoverIsOfferedStraysOnlyIfAReleaseNeedsIt,
		TestAMemberThatTakesOffersSlowlyHoldsUpNoOther,
		TestANewcomerGetsAWholeWaitForEveryKindOfStray,
		TestAReceiptSurvivesAPowerCut,
		TestARestartDoesNotCostAProposalItsNewWait,
		TestASeatThatComesBackStartsTheGraceAgain,
		TestAStrayGoesSoonAfterItsGraceHoweverRareSweepsAre,
		TestAStrayIsNotDroppedForBeingCalledPruned,
		TestAStrayThatWasPrunedIsDropped,
		TestAfterTheGraceAHolderHandsOverItsStampRatherThanWaitForTheirs,
		TestAnOrderThatIsReleasedAtOnceStillPrunesWhatWasSetAside,
		TestBytesThatAreSetAsideAreNotReleasedAgainstReceiptsForTheProof,
		TestBytesThatAreTakenBackDuringAReleaseAreNotDropped,
		TestBytesThatWereSetAsideWithAVoteGetAWholeWait,
		TestNothingIsReleasedWithoutReceiptsFromAnOpenThresholdOfOneTerm,
		TestOnlyWhatLiesOutsideTheSeatsIsAStray,
		TestReceiptsDieWithTheirTerm,
		TestReceiptsForAProofAloneDoNotReleaseBytesThatCameLater,
		TestStrayProposalsWaitForTheGraceAndAnOpenTerm,
		TestStraysThatTheCohortHasAreOfferedAgainOnlyToANewTerm,
		TestSweepsThatComeInQuickTurnDoNotUseUpAHoldersWait,
		TestTheLastStampIsNotReleased,
		TestTwoGenerationsDoNotReleaseToEachOther,
		TestWhileNoTermIsOpenAStrayIsOfferedLongBeforeItsGraceEnds,
	} {
		t.Run(path.Ext(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name())[1:], test)
	}
}

// The two honest members say that they have the copy, and find that it has rotted only when they are asked for receipts.
func TestAHolderWaitsForTheReceiptOfEveryMemberThatClaimsItsCopy(t *testing.T) {
	w, old := newLeaversWorld(t)
	members := w.Rotate()
	saved, honest := w.Commit("atlas", 1, 1000, append(members, old[0])...), members[5:]
	for _, p := range honest {
		p.Disk.Corrupt(saved.Bytes)
	}
	w.Run(2*w.Genesis.Timing.Release.Std(), Release)
	old[0].WantProofs(0)
	for _, p := range honest {
		if _, err := p.Store.Bytes(saved.Ref()); err != nil {
			t.Errorf("only the five that may be lying have the bytes: %v", err)
		}
	}
}

// Five liars give receipts, and the two honest members are away for a few sweeps' time. Meanwhile the holder's other seats keep changing.
func TestSweepsThatComeInQuickTurnDoNotUseUpAHoldersWait(t *testing.T) {
	w, old := newLeaversWorld(t)
	w.Genesis.Timing.Reconcile, w.Genesis.Timing.Release = 60*w.Genesis.Timing.Reconcile, 60*w.Genesis.Timing.Release
	holder, members := old[0], w.Rotate()
	saved, honest := w.Commit("atlas", 1, 100, append(members[:5:5], holder)...), members[5:]
	honest[0].Dead, honest[1].Dead = true, true
	w.Run(w.Genesis.Timing.Release.Std(), Release)
	for range 60 {
		holder.Wake()
		w.Run(w.Genesis.Timing.Reconcile.Std()/60, Release)
	}
	honest[0].Dead, honest[1].Dead = false, false
	w.Run(w.Genesis.Timing.Reconcile.Std(), Release)
	holder.WantProofs(0)
	w.WantHeld(honest, saved)
}

// With the public timers, a liar takes no copy, and restarts so that the term changes after every few pages.
func TestALiarWhoBringsAboutNewTermsCostsAHolderOnlyOneWait(t *testing.T) {
	slow.EvenIfShort(t)
	releaseWithinAnHourOfTheGrace(t, 2*wire.MaxHoldings+1, true)
}

func TestAHoldersWaitEndsThoughItsLastPageIsFull(t *testing.T) {
	releaseWithinAnHourOfTheGrace(t, wire.MaxHoldings, false)
}

func releaseWithinAnHourOfTheGrace(t *testing.T, strays int, newTerms bool) {
	w, old := newLeaversWorld(t)
	w.Genesis.Timing.Reconcile, w.Genesis.Timing.Release = proof.PublicTiming().Reconcile, proof.PublicTiming().Release
	holder, members := old[0], w.Rotate()
	w.Fill("block", strays, 0, append(members[1:], holder)...)
	refuseOffers(members[:1])
	Must(holder.Release(holder.Link()))
	w.Clock = w.Clock.Add(w.Genesis.Timing.Release.Std())
	for pages, end := 1, w.Clock.Add(time.Hour); w.Clock.Before(end) && holder.Store.Usage().Revisions > 0; pages++ {
		if w.Clock = w.Clock.Add(Must(holder.Release(holder.Link()))); newTerms && pages%2 == 0 {
			w.Rotate(members...)
		}
	}
	holder.WantProofs(0)
}

// refuseOffers has some members say that they are full.
func refuseOffers(members []*Peer) {
	for _, p := range members {
		p.Lie = func(request wire.Message) wire.Message {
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
	w, old := newLeaversWorld(t)
	holder, members, grace := old[0], w.Rotate(), w.Genesis.Timing.Release.Std()
	liars, honest := members[:5:5], members[5:]
	w.Commit("goes", 1, 100, append(liars, holder)...)
	w.Commit("stays", 1, 100, holder)
	refuseOffers(members)
	w.Run(5*grace, Release)
	holder.WantProofs(1)

	w.Rotate(append(liars, holder)...)
	holder.Wake()
	saved := w.Commit("atlas", 1, 100, append(liars, holder)...)
	w.Rotate(members...)
	holder.Wake()
	w.Run(grace/2, Release)
	for _, p := range honest {
		p.Lie = nil
	}
	w.Run(2*grace, Release)
	w.WantHeld(honest, saved)
}

// The same, but nothing wakes the holder while it has the seat, since its handover never ends. It is offered the copy there.
// That happens while it rests, or while a round is looking for the cohort.
func TestACopyThatCameInABriefSeatGetsAWholeWait(t *testing.T) {
	for _, inRound := range []bool{false, true} {
		w, old := newLeaversWorld(t)
		holder, members, grace := old[0], w.Rotate(), w.Genesis.Timing.Release.Std()
		liars, honest := members[:5:5], members[5:]
		w.Commit("goes", 1, 100, append(liars, holder)...)
		w.Commit("stays", 1, 100, holder)
		saved := w.Commit("atlas", 1, 100, liars...)
		refuseOffers(members)
		w.Run(5*grace, Release)
		holder.WantProofs(1)

		sit, locate := sync.OnceFunc(func() {
			w.Rotate(append(liars, holder)...)
			holder.Handle(old[1].ID, &wire.Offer{Copies: []wire.Copy{{Proof: *saved.Proof, Bytes: saved.Bytes}}})
			w.WantHeld(old[:1], saved)
			w.Rotate(members...)
			holder.Wake()
		}), holder.Config.Locate
		holder.Config.Locate = func(link rpc.Link, block proof.BlockID) (*wire.Route, error) {
			sit()
			return locate(link, block)
		}
		if !inRound {
			sit()
		}
		w.Run(grace/2, Release)
		for _, p := range honest {
			p.Lie = nil
		}
		w.Run(2*grace, Release)
		if honest[0].Holds(saved) == 0 {
			t.Errorf("in a round: %v; the honest members never got the copy", inRound)
		}
	}
}

// Five liars give receipts. Before its wait begins, the holder stands still for longer than that lasts, and the two honest members are away just as it goes on.
func TestAHolderDoesNotSpendItsPatienceWhileItCanOfferNothing(t *testing.T) {
	for _, cause := range []string{"its index cannot be read", "it is paused", "it is paused in a round"} {
		t.Run(cause, func(t *testing.T) {
			w, old := newLeaversWorld(t)
			holder, members, grace := old[0], w.Rotate(), w.Genesis.Timing.Release.Std()
			saved, honest := w.Commit("atlas", 1, 100, append(members[:5:5], holder)...), members[5:]
			honest[0].Dead, honest[1].Dead = true, true
			Must(0, holder.Store.Close()) // which saves the index
			holder.Boot()
			w.Run(grace/2, Release)
			switch cause {
			case "it is paused":
				w.Clock = w.Clock.Add(5 * grace)
			case "it is paused in a round":
				members[0].Lie = func(wire.Message) wire.Message {
					w.Clock, members[0].Lie = w.Clock.Add(2*time.Hour), nil
					return nil
				}
				w.Run(grace/2, Release)
			default:
				holder.Disk.FailIndexReads(func() error { return syscall.EIO })
				for end := w.Clock.Add(5 * grace); w.Clock.Before(end); w.Clock = w.Clock.Add(core.AfterFailure) {
					if _, err := holder.Release(holder.Link()); err == nil {
						t.Fatal("the store can be read")
					}
				}
				holder.Disk.FailIndexReads(nil)
			}
			for _, away := range []bool{true, false} {
				honest[0].Dead, honest[1].Dead = away, away
				w.Run(grace*3/4, Release)
			}
			holder.WantProofs(0)
			w.WantHeld(honest, saved)
		})
	}
}
