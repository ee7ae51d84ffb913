package repair

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func TestAHolderWithNoSeatRestoresEveryRevisionAfterAYearAway(t *testing.T) {
	slow.EvenIfShort(t)
	w, old := newLeaversWorld(t)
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
	w, old := newLeaversWorld(t)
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
		w, old := newLeaversWorld(t)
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
	w, old := newLeaversWorld(t)
	w.Genesis.Timing.Release = 100 * w.Genesis.Timing.Reconcile
	r := w.commit("atlas", 1, 100, old[0])
	sweeps := 4 * w.Genesis.Timing.Reconcile.Std()
	for range 2 {
		peers := w.rotate()
		w.run(sweeps, release)
		w.wantHeld(peers, r)
		calls, offered := w.calls, w.traffic["*wire.Offer"]
		w.run(sweeps, release)
		if most := (len(w.peers) - len(peers)) * int(sweeps/old[0].leastRest()) * (w.Genesis.Faults() + 1); w.calls > calls+most || w.traffic["*wire.Offer"] > offered {
			t.Errorf("%d more calls in the same term, with %d bytes of offers", w.calls-calls, w.traffic["*wire.Offer"]-offered)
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
			w, old := newLeaversWorld(t)
			saved := w.commit("atlas", 1, 100, old[0])
			peers := w.rotate()
			for _, p := range peers[:3] {
				spoil(p, peers[6], old[0])
			}
			w.run(2*time.Minute, release)
			w.wantHeld(old[:1], saved)

			for _, p := range peers[:3] {
				p.dead, p.lie = false, nil
			}
			peers[0].closed = false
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
	w, old := newLeaversWorld(t)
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
	w, old := newLeaversWorld(t)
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
	w, old := newLeaversWorld(t)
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
	w, first := newLeaversWorld(t)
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
	w, old := newLeaversWorld(t)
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
	w, old := newLeaversWorld(t)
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

func TestOnlyWhatLiesOutsideTheSeatsIsAStray(t *testing.T) {
	w, peers := newLeaversWorld(t)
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

func TestASeatThatComesBackStartsTheGraceAgain(t *testing.T) {
	w, first := newLeaversWorld(t)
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

// Five liars give receipts for bytes that they will not keep. The two honest members have only the proof, and have yet to look for the bytes.
func TestAHolderOffersItsBytesToMembersThatExpectThemBeforeItDropsThem(t *testing.T) {
	w, old := newLeaversWorld(t)
	members := w.rotate()
	saved := w.commit("atlas", 1, 100, append(members[:5:5], old[0])...)
	for _, p := range members[5:] {
		p.give(withoutBytes(saved)...)
	}
	w.run(2*w.Genesis.Timing.Release.Std(), release)
	old[0].wantProofs(0)
	w.wantHeld(members[5:], saved)
}

func TestAHolderThatHasSleptThroughItsTermFindsOutWithoutTheStewards(t *testing.T) {
	w, old := newLeaversWorld(t)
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
	w, old := newLeaversWorld(t)
	w.Genesis.Timing.Release *= 100
	saved := w.commit("atlas", 1, 100, old[0])
	members := w.rotate()
	for _, p := range members {
		p.closed = true
	}
	w.run((w.Genesis.Timing.Handover + w.Genesis.Timing.Reconcile).Std(), release)
	w.wantHeld(members, saved)
}

// sweep goes once through the strays, and returns the rest that is then due.
func (p *peer) sweep() (rest time.Duration) {
	for rest == 0 {
		rest = must(p.Release(p.link()))
	}
	return rest
}

func (p *peer) sweepAfterTheGrace(times int) {
	p.sweep()
	p.now = p.now.Add(p.Genesis.Timing.Release.Std())
	for range times {
		rest := p.sweep()
		p.now = p.now.Add(rest)
	}
}
