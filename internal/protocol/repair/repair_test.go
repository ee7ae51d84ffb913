package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func TestACopyIsAcceptedByItsProofAlone(t *testing.T) {
	w, _ := newWorld(t)
	saved := w.commit("atlas", 1, 100)
	p := w.rotate()[0] // no signer is left

	forged := *saved.proof
	forged.Votes.Signatures = slices.Clone(forged.Votes.Signatures)
	forged.Votes.Signatures[4][0] ^= 1
	for name, bad := range map[string]revision{"a forged vote": {proof: &forged, bytes: saved.bytes}, "other bytes": {proof: saved.proof, bytes: make([]byte, 100)}} {
		if _, err := p.Accept(bad.proof, bad.bytes); !errors.Is(err, wire.ErrInvalid) || p.store.Usage().Revisions != 0 {
			t.Errorf("a copy with %s: %v", name, err)
		}
	}
	if e, err := p.Accept(saved.proof, saved.bytes); err != nil || !e.Held {
		t.Errorf("the true copy: %+v, %v", e, err)
	}
}

func TestLoneHolderBeatsStaleMajorityThoughNobodyReads(t *testing.T) {
	w, peers := newWorld(t)
	draft := w.commit("atlas", 1, 100, peers[:4]...)
	final := w.commit("atlas", 2, 100, peers[6])
	w.run(time.Minute, reconcile, fetchBytes)
	w.wantHeld(peers, draft, final)
}

func TestBothSidesOfAForkAreKeptAndItsSignersNamed(t *testing.T) {
	w, peers := newWorld(t)
	a, b := w.commit("atlas", 1, 100, peers[:3]...), w.commit("atlas", 1, 100, peers[3:]...)
	w.run(time.Minute, reconcile, fetchBytes)
	w.wantHeld(peers, a, b)
	named := found(findings.Fork, peers[6])
	for _, f := range named {
		if seat := w.route.Charter.Seat(f.Peer); seat < 0 || seat >= 5 {
			t.Errorf("named seat %d, which signed nothing", seat)
		}
	}
	if len(named) != 5 || w.forks != len(peers) {
		t.Errorf("%d signers named and %d reports to the stewards, want 5 and one a peer", len(named), w.forks)
	}
}

func TestStampsKeepProofsAnchoredAfterTheirCharterExpires(t *testing.T) {
	w, peers := newWorld(t)
	revisions := w.fill("block", 20, 10, peers[0])
	w.run(time.Second, stamp)
	peers[0].restart()
	w.now = w.now.Add(365 * 24 * time.Hour)
	for _, r := range revisions {
		if v := must(peers[0].verified(r.ref())); v.Verdict() != proof.Anchored {
			t.Fatalf("%v is %v", v.Ref(), v.Verdict())
		}
	}
}

func TestAFalseStampIsNotStored(t *testing.T) {
	w, peers := newWorld(t)
	w.commit("atlas", 1, 10, peers[0])
	peers[0].cfg.Stamp = func(l rpc.Link, _ proof.Hash, blocks []proof.BlockID) (*proof.Stamp, []proof.Horizon, error) {
		return w.stampBatch(l, proof.Hash{9}, blocks)
	}
	if _, err := peers[0].Repairer.Stamp(peers[0].link()); err == nil || peers[0].store.Usage().Unstamped != 1 {
		t.Errorf("took a stamp for another root: %v", err)
	}
}

func TestAProofNeverStampedIsKeptAndReportedUntilAStampTurnsUp(t *testing.T) {
	w, peers := newWorld(t)
	saved := w.commit("atlas", 1, 100, peers[0], peers[6])
	peers[6].step(stamp)
	peers[6].dead, w.stewardsDown = true, true
	w.now = w.now.Add(2 * w.Genesis.Timing.Charter.Std())
	w.Network.Now = proof.At(w.now)
	late := w.Network.Epoch(proof.Hash{})[0].Epoch // the stewards' word that the charter has expired
	for _, p := range peers {
		must(0, p.cfg.Verifier.Witness(late))
	}
	w.run(2*time.Minute, stamp, reconcile, fetchBytes)
	w.wantHeld(peers, saved)
	for _, p := range peers[:6] {
		if e := must(p.store.Entry(saved.ref())); !e.Unanchored || len(found(findings.Unanchored, p)) != 1 {
			t.Fatalf("%+v, with findings %v", e, p.book.List())
		}
	}

	peers[6].dead = false
	w.run(time.Minute, reconcile)
	for _, p := range peers[:6] {
		if e := must(p.store.Entry(saved.ref())); !e.Stamped || !found(findings.Unanchored, p)[0].Resolved {
			t.Fatalf("the stamp did not spread: %+v, with findings %v", e, p.book.List())
		}
	}
}

func TestPeersWhoseClocksAreAheadCostNoProofItsAnchor(t *testing.T) {
	w, peers := newWorld(t)
	saved := w.commit("atlas", 1, 100, peers[0])
	for _, p := range peers {
		p.cfg.Date = func() time.Time { return w.now.AddDate(5, 0, 0) }
	}
	w.stewardsDown = true
	w.run(time.Minute, stamp, reconcile, fetchBytes)
	if reports := found(findings.Unanchored, peers...); len(reports) != len(peers) {
		t.Fatalf("each peer should report what its clock tells it: %v", reports)
	}
	w.stewardsDown = false
	w.run(time.Minute, stamp)
	for _, p := range peers {
		if e := must(p.store.Entry(saved.ref())); !e.Stamped || !found(findings.Unanchored, p)[0].Resolved {
			t.Fatalf("%+v, with findings %v", e, p.book.List())
		}
	}
}

func TestFlippedBitsAreFoundHealedAndNeverSpread(t *testing.T) {
	w, peers := newWorld(t)
	revisions := w.fill("block", 200, 64, peers...)
	peers[0].disk.Corrupt(revisions[7].bytes)
	peers[0].disk.Corrupt(revisions[8].proof.Votes.Signatures[0][:])
	// Wrong from the start, so that the store's own checksum holds.
	wrong := w.commit("wrong", 1, 64, peers[1:]...)
	peers[0].give(revision{proof: wrong.proof, bytes: make([]byte, 64)})

	w.run(20*time.Second, scrub)
	if list := found(findings.Corruption, peers...); len(list) != 3 {
		t.Fatalf("scrubbing found %v, want 3", list)
	}
	w.run(30*time.Second, reconcile, fetchBytes)
	for _, p := range peers {
		for _, r := range append(revisions, wrong) {
			if bytes, err := p.store.Bytes(r.ref()); !slices.Equal(bytes, r.bytes) {
				t.Fatalf("%v is not healed: %v", r.ref(), err)
			}
		}
	}
	if slices.ContainsFunc(found(findings.Corruption, peers...), func(f findings.Finding) bool { return !f.Resolved }) {
		t.Error("a healed copy is still reported as damaged")
	}
}

func TestAHealthyNetworkMovesNoDataBeyondAuditsAndFindsNothing(t *testing.T) {
	w, peers := newWorld(t)
	w.fill("block", 50, 1000, peers...)
	w.run(2 * time.Minute)
	for _, kind := range []string{"*wire.Blocks", "*wire.Offer", "*wire.Copies", "*wire.Proofs", "*wire.Survey"} {
		if w.traffic[kind] > 0 {
			t.Errorf("%d bytes of %s", w.traffic[kind], kind)
		}
	}
	for _, p := range peers {
		if list := p.book.List(); len(list) > 0 || len(w.accused) > 0 {
			t.Errorf("findings %v, and %d accusations", list, len(w.accused))
		}
	}
}

func TestAForgerBuysOneCheckAndIsReported(t *testing.T) {
	w, peers := newWorld(t)
	good := w.commit("atlas", 1, 10)
	offer := &wire.Offer{Copies: []wire.Copy{{Proof: *good.proof, Bytes: make([]byte, 10)}, {Proof: *good.proof, Bytes: good.bytes}}}
	if f, ok := peers[0].Handle(peers[1].id, offer).(*wire.Failure); !ok || !errors.Is(f, wire.ErrInvalid) { // which costs its sender all its credit
		t.Fatalf("got %v", f)
	}
	if list := found(findings.BadProof, peers[0]); len(list) != 1 || list[0].Peer != peers[1].id {
		t.Errorf("findings %v", list)
	}
	offer.Copies = offer.Copies[1:]
	peers[0].Handle(peers[2].id, offer)
	w.wantHeld(peers[:1], good)
}

// The transport takes an invalid request for a forgery, which costs its sender all its credit.
func TestAnOfferIsNoForgeryToAPeerThatIsBehindOnTheStewards(t *testing.T) {
	w, peers := newWorld(t)
	saved := w.commit("atlas", 1, 10)
	c := wire.Copy{Proof: *saved.proof, Bytes: saved.bytes}
	c.Proof.Charter.Anchor.Epoch.Council++
	_, err := peers[0].cfg.Verifier.Verify(&c.Proof, 0)
	if !errors.Is(err, proof.ErrUnknownCouncil) {
		t.Fatalf("the proof fails with: %v", err)
	}
	if f, ok := peers[0].Handle(peers[1].id, &wire.Offer{Copies: []wire.Copy{c}}).(*wire.Failure); !ok || f.Reason != wire.ErrBusy {
		t.Errorf("got %v", f)
	}
	if peers[0].hasProof(c.Proof.Proposal.Ref()) || len(found(findings.BadProof, peers[0])) > 0 {
		t.Error("the proof was kept, or its sender was reported")
	}
}

// direct is an rpc.Caller that calls a world's peers on goroutines.
type direct struct{ *peer }

func (d direct) Go(to proof.Contact, request wire.Message, _ time.Duration, done func(wire.Message, error)) {
	other := d.peers[slices.IndexFunc(d.peers, func(p *peer) bool { return p.id == to.ID })]
	go func() { done(other.serve(d.id, request), nil) }()
}

func TestRunHandsEverythingToANewCohort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, old := newWorld(t)
		revisions := w.fill("block", 100, 1000, old[0])
		next := w.rotate()
		w.stewardsDown = true // they are not safe for concurrent use
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		for _, p := range w.peers {
			p.cfg.Now = time.Now
		}
		for _, p := range w.peers {
			running.Go(func() {
				rpc.Run(ctx, direct{p}, func(task rpc.Task) {
					p.Start(task, p.Jobs())
					task.Sleep(rpc.Forever, nil)
				})
			})
		}
		time.Sleep(time.Minute)
		stop()
		running.Wait()
		w.wantHeld(next, revisions...)
		if n := old[0].holds(revisions...); n > 0 {
			t.Errorf("%d copies were not released", n)
		}
	})
}

// The copies that are offered here have no votes, so any check of them would fail.
func TestAnOfferOfWhatIsHeldAlreadyIsNotChecked(t *testing.T) {
	w, peers := newWorld(t)
	held, wanted := w.commit("atlas", 1, 10, peers[0]), w.commit("folio", 1, 10)
	peers[0].give(withoutBytes(wanted)...)
	offer := func(r revision, bytes []byte) wire.Message {
		c := wire.Copy{Proof: *r.proof, Bytes: bytes}
		c.Proof.Votes = proof.Quorum{}
		return peers[0].Handle(proof.Key{1}, &wire.Offer{Copies: []wire.Copy{c}})
	}
	if !rpc.Is[*wire.Done](offer(held, held.bytes)) || !rpc.Is[*wire.Done](offer(wanted, nil)) {
		t.Error("a replay was checked")
	}
	if rpc.Is[*wire.Done](offer(wanted, wanted.bytes)) {
		t.Error("bytes that were wanted were not checked")
	}
}

func TestAnUnanchoredRevisionIsReportedOnlyUntilItIsPruned(t *testing.T) {
	w, peers := newWorld(t)
	p := peers[0]
	w.commit("atlas", 1, 100, p)
	p.cfg.Date, w.stewardsDown = func() time.Time { return w.now.AddDate(5, 0, 0) }, true
	p.step(stamp)
	reports := found(findings.Unanchored, p)
	if len(reports) != 1 || reports[0].Resolved {
		t.Fatalf("at first it reports %v", reports)
	}
	must(p.Accept(w.prune("atlas", 2).proof, nil))
	for range 2 {
		if open := p.book.Open(findings.Unanchored); len(open) > 0 {
			t.Fatalf("it still reports %v", open)
		}
		p.reportUnanchored(reports[0].Ref) // as a round of stamping would that began before the order came
	}
}
