package release_test

import (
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

func TestAHolderWithNoSeatRestoresEveryRevisionAfterAYearAway(t *testing.T) {
	slow.EvenIfShort(t)
	w, old := newLeaversWorld(t)
	holder := old[0]
	revisions := append(w.Fill("block", 600, 100, holder), w.Commit("block0", 2, proof.MaxBlockBytes, holder))
	holder.Step(Stamp)
	w.Clock = w.Clock.Add(365 * 24 * time.Hour)
	w.Rotate()
	peers := w.Rotate()

	grace := w.Genesis.Timing.Release.Std()
	w.Run(grace-time.Second, Release)
	w.WantHeld(append(peers, holder), revisions...)
	if v := Must(peers[0].Verified(revisions[0].Ref())); v.Verdict() != proof.Anchored {
		t.Errorf("accepted as %v", v.Verdict())
	}
	holder.Restart() // which does not start the grace again
	w.Run(grace/2, Release)
	holder.WantProofs(0)
}

func TestAStrayGoesSoonAfterItsGraceHoweverRareSweepsAre(t *testing.T) {
	w, old := newLeaversWorld(t)
	w.Genesis.Timing.Reconcile = w.Genesis.Timing.Release * 3 / 2
	w.Commit("atlas", 1, 100, old[0])
	w.Rotate()
	grace := w.Genesis.Timing.Release.Std()
	w.Run(grace-time.Second, Release)
	old[0].WantProofs(1)
	w.Run(time.Second+grace/8, Release)
	old[0].WantProofs(0)
}

func TestAMemberInItsHandoverIsOfferedStraysOnlyIfAReleaseNeedsIt(t *testing.T) {
	for _, newcomers := range []int{2, 3} {
		w, old := newLeaversWorld(t)
		peers := w.Rotate()
		r := w.Commit("atlas", 1, 100, append(peers[newcomers:], old[0])...)
		for _, p := range peers[:newcomers] {
			p.Closed = true
		}
		grace := w.Genesis.Timing.Release.Std()
		w.Run(grace*3/4, Release)
		if offered := peers[0].Holds(r); offered != newcomers-2 {
			t.Errorf("with %d newcomers, one has %d copies within the grace", newcomers, offered)
		}
		w.Run(grace/2, Release)
		if offered, kept := peers[0].Holds(r), old[0].Holds(r); offered != 1 || kept != newcomers-2 {
			t.Errorf("with %d newcomers, one has %d copies and the former holder %d", newcomers, offered, kept)
		}
	}
}

func TestStraysThatTheCohortHasAreOfferedAgainOnlyToANewTerm(t *testing.T) {
	w, old := newLeaversWorld(t)
	w.Genesis.Timing.Release = 100 * w.Genesis.Timing.Reconcile
	r := w.Commit("atlas", 1, 100, old[0])
	sweeps := 4 * w.Genesis.Timing.Reconcile.Std()
	for range 2 {
		peers := w.Rotate()
		w.Run(sweeps, Release)
		w.WantHeld(peers, r)
		calls, offered := w.Calls, w.Traffic["*wire.Offer"]
		w.Run(sweeps, Release)
		if most := (len(w.Peers) - len(peers)) * int(sweeps/old[0].LeastRest()) * (w.Genesis.Faults() + 1); w.Calls > calls+most || w.Traffic["*wire.Offer"] > offered {
			t.Errorf("%d more calls in the same term, with %d bytes of offers", w.Calls-calls, w.Traffic["*wire.Offer"]-offered)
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
	for name, spoil := range map[string]func(p, honest, holder *Peer){
		"dead":      func(p, _, _ *Peer) { p.Dead = true },
		"not open":  func(p, _, _ *Peer) { p.Closed = true },
		"disk full": func(p, _, _ *Peer) { p.Lie = OnlyRefusesOffers },
		"no bytes": func(p, _, _ *Peer) {
			p.Lie = claimsAll(func(m *wire.Challenge) wire.Message {
				return &wire.Receipts{Standing: wire.Standing{Term: 2, Open: true}, Receipts: []proof.Hash{release.Receipt(m.Nonce, p.ID, m.Holdings[0].Ref, nil)}}
			})
		},
		"another's receipt": func(p, honest, holder *Peer) {
			p.Lie = claimsAll(func(m *wire.Challenge) wire.Message { return honest.Handle(holder.ID, m) })
		},
		"another term": func(p, _, holder *Peer) {
			p.Lie = func(request wire.Message) wire.Message {
				reply := p.Handle(holder.ID, request)
				if m, ok := reply.(*wire.Receipts); ok {
					m.Term++
				}
				return reply
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, old := newLeaversWorld(t)
			saved := w.Commit("atlas", 1, 100, old[0])
			peers := w.Rotate()
			for _, p := range peers[:3] {
				spoil(p, peers[6], old[0])
			}
			w.Run(2*time.Minute, Release)
			w.WantHeld(old[:1], saved)

			for _, p := range peers[:3] {
				p.Dead, p.Lie = false, nil
			}
			peers[0].Closed = false
			w.Run(20*time.Second, Release)
			old[0].WantProofs(0)
		})
	}
}

func TestAReceiptSurvivesAPowerCut(t *testing.T) {
	w, old := newLeaversWorld(t)
	saved := w.Commit("atlas", 1, 100, old[0])
	peers := w.Rotate()
	for _, p := range peers {
		Must(p.Accept(saved.Proof, saved.Bytes)) // not synced
	}
	w.Run(time.Minute, Release)
	old[0].WantProofs(0)
	for _, p := range peers {
		p.Restart()
	}
	w.WantHeld(peers, saved)
}

func TestReceiptsDieWithTheirTerm(t *testing.T) {
	w, old := newLeaversWorld(t)
	saved := w.Commit("atlas", 1, 100, old[0])
	peers := w.Rotate()
	peers[6].Lie = func(request wire.Message) wire.Message {
		if _, last := request.(*wire.Challenge); last {
			for _, p := range w.Rotate() {
				p.Dead = true
			}
		}
		return nil
	}
	w.Run(2*time.Minute, Release)
	w.WantHeld(old[:1], saved)
}

func TestReceiptsForAProofAloneDoNotReleaseBytesThatCameLater(t *testing.T) {
	w, old := newLeaversWorld(t)
	saved := w.Commit("atlas", 1, 100)
	old[0].Give(WithoutBytes(saved)...)
	peers := w.Rotate()
	peers[6].Lie = func(request wire.Message) wire.Message {
		if _, last := request.(*wire.Challenge); last {
			old[0].Give(saved)
		}
		return nil
	}
	w.Run(2*time.Minute, Release)
	old[0].WantProofs(0)
	w.WantHeld(peers, saved)
}

func TestTwoGenerationsDoNotReleaseToEachOther(t *testing.T) {
	w, first := newLeaversWorld(t)
	saved := w.Commit("atlas", 1, 100, first...)
	second := w.Rotate()
	stale := w.Route
	w.Run(10*time.Second, Release)
	w.Rotate(first...)
	for _, p := range first {
		p.Knows = stale // they have yet to hear that they are seated again
	}
	w.Run(3*time.Minute, Release)
	w.WantHeld(append(first, second...), saved)
}

func TestTheLastStampIsNotReleased(t *testing.T) {
	w, old := newLeaversWorld(t)
	saved := w.Commit("atlas", 1, 100, old[0])
	old[0].Step(Stamp)
	peers := w.Rotate()
	for _, p := range peers {
		p.Give(saved)
		p.Lie = OnlyRefusesOffers // or they would be handed the stamp
	}
	w.StewardsDown = true
	w.Run(time.Minute, Release, Stamp)
	w.WantHeld(old[:1], saved)

	for _, p := range peers {
		p.Lie = nil
	}
	w.Clock = w.Clock.Add(w.Genesis.Timing.Charter.Std())
	w.Run(time.Minute, Release, Stamp)
	old[0].WantProofs(0)
	if e := Must(peers[0].Store.Entry(saved.Ref())); !e.Stamped {
		t.Errorf("the member has %+v", e)
	}
}

func TestAfterTheGraceAHolderHandsOverItsStampRatherThanWaitForTheirs(t *testing.T) {
	w, old := newLeaversWorld(t)
	saved := w.Commit("atlas", 1, 100, old[0])
	old[0].Step(Stamp)
	peers := w.Rotate()
	for _, p := range peers {
		p.Give(saved)
	}
	w.Run(w.Genesis.Timing.Release.Std()+time.Second, Release)
	old[0].WantProofs(0)
	for _, p := range peers {
		if e := Must(p.Store.Entry(saved.Ref())); !e.Stamped {
			t.Errorf("a member has %+v", e)
		}
	}
}

func TestOnlyWhatLiesOutsideTheSeatsIsAStray(t *testing.T) {
	w, peers := newLeaversWorld(t)
	revisions := w.Fill("block", 200, 0, peers[0])
	seated := func(bits uint64, n uint8) *wire.Route {
		return &wire.Route{Charter: proof.SignedCharter{Charter: proof.Charter{Prefix: proof.Prefix{Bits: bits << (64 - n), Len: n}}}}
	}
	routes := []*wire.Route{seated(0b00, 2), seated(0b011, 3), seated(0b11, 2)}
	strays := make(map[proof.BlockID]bool)
	for after := (proof.Ref{}); ; {
		block, ok, err := peers[0].NextStray(routes, after)
		if Must(0, err); !ok {
			break
		}
		strays[block], after = true, core.Beyond(block.Prefix(64))
	}
	for _, r := range revisions {
		top := r.Ref().Block[0] >> 5
		if want := top == 0b010 || top>>1 == 0b10; strays[r.Ref().Block] != want {
			t.Errorf("%v: stray is %v", r.Ref(), !want)
		}
	}
}

func TestASeatThatComesBackStartsTheGraceAgain(t *testing.T) {
	w, first := newLeaversWorld(t)
	holder, grace := first[0], w.Genesis.Timing.Release.Std()
	w.Commit("atlas", 1, 100, holder)
	w.Rotate()
	holder.Step(Release) // which meets the stray
	w.Rotate(first...)
	holder.Step(Release) // which ends that sweep
	w.Clock = w.Clock.Add(grace / 2)
	w.Rotate()
	w.Run(grace-time.Second, Release)
	holder.WantProofs(1)
	w.Run(grace/2, Release)
	holder.WantProofs(0)
}

// Five liars give receipts for bytes that they will not keep. The two honest members have only the proof, and have yet to look for the bytes.
func TestAHolderOffersItsBytesToMembersThatExpectThemBeforeItDropsThem(t *testing.T) {
	w, old := newLeaversWorld(t)
	members := w.Rotate()
	saved := w.Commit("atlas", 1, 100, append(members[:5:5], old[0])...)
	for _, p := range members[5:] {
		p.Give(WithoutBytes(saved)...)
	}
	w.Run(2*w.Genesis.Timing.Release.Std(), Release)
	old[0].WantProofs(0)
	w.WantHeld(members[5:], saved)
}

func TestAHolderThatHasSleptThroughItsTermFindsOutWithoutTheStewards(t *testing.T) {
	w, old := newLeaversWorld(t)
	holder, stale := old[0], w.Route
	saved := w.Commit("atlas", 1, 100, holder)
	members := w.Rotate()
	for _, p := range w.Peers {
		p.Closed = true
	}
	holder.Knows = stale
	holder.Config.Locate = func(rpc.Link, proof.BlockID) (*wire.Route, error) { return w.Route, nil }
	holder.Config.Learn = func(route *wire.Route) error { holder.Knows = route; return nil }
	for range 2 {
		w.Clock = w.Clock.Add(Must(holder.Follow(holder.Link())))
	}
	w.Run(2*w.Genesis.Timing.Release.Std(), Release)
	w.WantHeld(append(members, holder), saved)
}

func TestWhileNoTermIsOpenAStrayIsOfferedLongBeforeItsGraceEnds(t *testing.T) {
	w, old := newLeaversWorld(t)
	w.Genesis.Timing.Release *= 100
	saved := w.Commit("atlas", 1, 100, old[0])
	members := w.Rotate()
	for _, p := range members {
		p.Closed = true
	}
	w.Run((w.Genesis.Timing.Handover + w.Genesis.Timing.Reconcile).Std(), Release)
	w.WantHeld(members, saved)
}
