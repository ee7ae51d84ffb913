package repair

import (
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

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
	w, old := newLeaversWorld(t)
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
		w, old := newLeaversWorld(t)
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

// The liar answers surveys first, and takes each batch just before it would time out.
func TestAMemberThatTakesOffersSlowlyHoldsUpNoOther(t *testing.T) {
	w, old := newLeaversWorld(t)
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
			w, old := newLeaversWorld(t)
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
	w, old := newLeaversWorld(t)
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
			w, old := newLeaversWorld(t)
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
	w, old := newLeaversWorld(t)
	holder, saved := old[0], w.commit("atlas", 1, 100, old[0])
	refuseOffers(w.rotate())
	holder.sweepAfterTheGrace(maxChances)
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
			w, old := newLeaversWorld(t)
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
			holder.sweepAfterTheGrace(maxChances - 1)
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
	w, old := newLeaversWorld(t)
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

// The strays fill four pages, and other cohorts make sweeps rare.
func TestOutsideTheirWaitMembersThatStallCostASweepOneTimeout(t *testing.T) {
	slow.EvenIfShort(t)
	w, old := newWorld(t)
	holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
	strays := w.fill("block", 3*wire.MaxHoldings+1, 0, append(members[2:], holder)...)
	members[0].dead, members[1].dead = true, true
	for i := range 4 + maxChances + 1 {
		want := len(strays)
		if i > 2+maxChances { // the two were asked about the first page even outside their wait
			want -= wire.MaxHoldings
		}
		if has := holder.holds(strays...); has != want {
			t.Fatalf("before sweep %d it has %d strays, want %d", i, has, want)
		}
		start, waiting := w.now, i >= 4
		w.leaving = i < 2 || waiting // the first two are within the grace
		holder.sweep()
		if took := w.now.Sub(start); waiting != (took >= 2*callTimeout) || took > grace/4 {
			t.Fatalf("sweep %d took %v", i, took)
		}
		w.now = start.Add(grace * 7 / 10)
	}
	holder.wantProofs(0)
}

// newLeaversWorld is for the tests of release. A leaver drops a copy on the least evidence, so it is the hardest case for safety.
func newLeaversWorld(t testing.TB) (*world, []*peer) {
	w, peers := newWorld(t)
	w.leaving = true
	return w, peers
}

// The two honest members say that they have the copy, and find that it has rotted only when they are asked for receipts.
func TestAHolderWaitsForTheReceiptOfEveryMemberThatClaimsItsCopy(t *testing.T) {
	w, old := newLeaversWorld(t)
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
	w, old := newLeaversWorld(t)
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
	w, old := newLeaversWorld(t)
	holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
	liars, honest := members[:5:5], members[5:]
	w.commit("goes", 1, 100, append(liars, holder)...)
	w.commit("stays", 1, 100, holder)
	refuseOffers(members)
	w.run(5*grace, release)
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
		w, old := newLeaversWorld(t)
		holder, members, grace := old[0], w.rotate(), w.Genesis.Timing.Release.Std()
		liars, honest := members[:5:5], members[5:]
		w.commit("goes", 1, 100, append(liars, holder)...)
		w.commit("stays", 1, 100, holder)
		saved := w.commit("atlas", 1, 100, liars...)
		refuseOffers(members)
		w.run(5*grace, release)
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
			w, old := newLeaversWorld(t)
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
