package repair_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

func TestACopyIsAcceptedByItsProofAlone(t *testing.T) {
	w, _ := NewWorld(t)
	saved := w.Commit("atlas", 1, 100)
	p := w.Rotate()[0] // no signer is left

	forged := *saved.Proof
	forged.Votes.Signatures = slices.Clone(forged.Votes.Signatures)
	forged.Votes.Signatures[4][0] ^= 1
	for name, bad := range map[string]Revision{"a forged vote": {Proof: &forged, Bytes: saved.Bytes}, "other bytes": {Proof: saved.Proof, Bytes: make([]byte, 100)}} {
		if _, err := p.Accept(bad.Proof, bad.Bytes); !errors.Is(err, wire.ErrInvalid) || p.Store.Usage().Revisions != 0 {
			t.Errorf("a copy with %s: %v", name, err)
		}
	}
	if e, err := p.Accept(saved.Proof, saved.Bytes); err != nil || !e.Held {
		t.Errorf("the true copy: %+v, %v", e, err)
	}
}

func TestLoneHolderBeatsStaleMajorityThoughNobodyReads(t *testing.T) {
	w, peers := NewWorld(t)
	draft := w.Commit("atlas", 1, 100, peers[:4]...)
	final := w.Commit("atlas", 2, 100, peers[6])
	w.Run(time.Minute, Reconcile, FetchBytes)
	w.WantHeld(peers, draft, final)
}

func TestBothSidesOfAForkAreKeptAndItsSignersNamed(t *testing.T) {
	w, peers := NewWorld(t)
	a, b := w.Commit("atlas", 1, 100, peers[:3]...), w.Commit("atlas", 1, 100, peers[3:]...)
	w.Run(time.Minute, Reconcile, FetchBytes)
	w.WantHeld(peers, a, b)
	named := Found(findings.Fork, peers[6])
	for _, f := range named {
		if seat := w.Route.Charter.Seat(f.Peer); seat < 0 || seat >= 5 {
			t.Errorf("named seat %d, which signed nothing", seat)
		}
	}
	if len(named) != 5 || w.Forks != len(peers) {
		t.Errorf("%d signers named and %d reports to the stewards, want 5 and one a peer", len(named), w.Forks)
	}
}

func TestStampsKeepProofsAnchoredAfterTheirCharterExpires(t *testing.T) {
	w, peers := NewWorld(t)
	revisions := w.Fill("block", 20, 10, peers[0])
	w.Run(time.Second, Stamp)
	peers[0].Restart()
	w.Clock = w.Clock.Add(365 * 24 * time.Hour)
	for _, r := range revisions {
		if v := Must(peers[0].Verified(r.Ref())); v.Verdict() != proof.Anchored {
			t.Fatalf("%v is %v", v.Ref(), v.Verdict())
		}
	}
}

func TestAFalseStampIsNotStored(t *testing.T) {
	w, peers := NewWorld(t)
	w.Commit("atlas", 1, 10, peers[0])
	peers[0].Config.Stamp = func(l rpc.Link, _ proof.Hash, blocks []proof.BlockID) (*proof.Stamp, []proof.Horizon, error) {
		return w.StampBatch(l, proof.Hash{9}, blocks)
	}
	if _, err := peers[0].Repairer.Stamp(peers[0].Link()); err == nil || peers[0].Store.Usage().Unstamped != 1 {
		t.Errorf("took a stamp for another root: %v", err)
	}
}

func TestAProofNeverStampedIsKeptAndReportedUntilAStampTurnsUp(t *testing.T) {
	w, peers := NewWorld(t)
	saved := w.Commit("atlas", 1, 100, peers[0], peers[6])
	peers[6].Step(Stamp)
	peers[6].Dead, w.StewardsDown = true, true
	w.Clock = w.Clock.Add(2 * w.Genesis.Timing.Charter.Std())
	w.Network.Now = proof.At(w.Clock)
	late := w.Network.Epoch(proof.Hash{})[0].Epoch // the stewards' word that the charter has expired
	for _, p := range peers {
		Must(0, p.Config.Verifier.Witness(late))
	}
	w.Run(2*time.Minute, Stamp, Reconcile, FetchBytes)
	w.WantHeld(peers, saved)
	for _, p := range peers[:6] {
		if e := Must(p.Store.Entry(saved.Ref())); !e.Unanchored || len(Found(findings.Unanchored, p)) != 1 {
			t.Fatalf("%+v, with findings %v", e, p.Book.List())
		}
	}

	peers[6].Dead = false
	w.Run(time.Minute, Reconcile)
	for _, p := range peers[:6] {
		if e := Must(p.Store.Entry(saved.Ref())); !e.Stamped || !Found(findings.Unanchored, p)[0].Resolved {
			t.Fatalf("the stamp did not spread: %+v, with findings %v", e, p.Book.List())
		}
	}
}

func TestPeersWhoseClocksAreAheadCostNoProofItsAnchor(t *testing.T) {
	w, peers := NewWorld(t)
	saved := w.Commit("atlas", 1, 100, peers[0])
	for _, p := range peers {
		p.Config.Date = func() time.Time { return w.Clock.AddDate(5, 0, 0) }
	}
	w.StewardsDown = true
	w.Run(time.Minute, Stamp, Reconcile, FetchBytes)
	if reports := Found(findings.Unanchored, peers...); len(reports) != len(peers) {
		t.Fatalf("each peer should report what its clock tells it: %v", reports)
	}
	w.StewardsDown = false
	w.Run(time.Minute, Stamp)
	for _, p := range peers {
		if e := Must(p.Store.Entry(saved.Ref())); !e.Stamped || !Found(findings.Unanchored, p)[0].Resolved {
			t.Fatalf("%+v, with findings %v", e, p.Book.List())
		}
	}
}

func TestFlippedBitsAreFoundHealedAndNeverSpread(t *testing.T) {
	w, peers := NewWorld(t)
	revisions := w.Fill("block", 200, 64, peers...)
	peers[0].Disk.Corrupt(revisions[7].Bytes)
	peers[0].Disk.Corrupt(revisions[8].Proof.Votes.Signatures[0][:])
	// Wrong from the start, so that the store's own checksum holds.
	wrong := w.Commit("wrong", 1, 64, peers[1:]...)
	peers[0].Give(Revision{Proof: wrong.Proof, Bytes: make([]byte, 64)})

	w.Run(20*time.Second, Scrub)
	if list := Found(findings.Corruption, peers...); len(list) != 3 {
		t.Fatalf("scrubbing found %v, want 3", list)
	}
	w.Run(30*time.Second, Reconcile, FetchBytes)
	for _, p := range peers {
		for _, r := range append(revisions, wrong) {
			if bytes, err := p.Store.Bytes(r.Ref()); !slices.Equal(bytes, r.Bytes) {
				t.Fatalf("%v is not healed: %v", r.Ref(), err)
			}
		}
	}
	if slices.ContainsFunc(Found(findings.Corruption, peers...), func(f findings.Finding) bool { return !f.Resolved }) {
		t.Error("a healed copy is still reported as damaged")
	}
}

func TestAHealthyNetworkMovesNoDataBeyondAuditsAndFindsNothing(t *testing.T) {
	w, peers := NewWorld(t)
	w.Fill("block", 50, 1000, peers...)
	w.Run(2 * time.Minute)
	for _, kind := range []string{"*wire.Blocks", "*wire.Offer", "*wire.Copies", "*wire.Proofs", "*wire.Survey"} {
		if w.Traffic[kind] > 0 {
			t.Errorf("%d bytes of %s", w.Traffic[kind], kind)
		}
	}
	for _, p := range peers {
		if list := p.Book.List(); len(list) > 0 || len(w.Accused) > 0 {
			t.Errorf("findings %v, and %d accusations", list, len(w.Accused))
		}
	}
}

func TestAForgerBuysOneCheckAndIsReported(t *testing.T) {
	w, peers := NewWorld(t)
	good := w.Commit("atlas", 1, 10)
	offer := &wire.Offer{Copies: []wire.Copy{{Proof: *good.Proof, Bytes: make([]byte, 10)}, {Proof: *good.Proof, Bytes: good.Bytes}}}
	if f, ok := peers[0].Handle(peers[1].ID, offer).(*wire.Failure); !ok || !errors.Is(f, wire.ErrInvalid) { // which costs its sender all its credit
		t.Fatalf("got %v", f)
	}
	if list := Found(findings.BadProof, peers[0]); len(list) != 1 || list[0].Peer != peers[1].ID {
		t.Errorf("findings %v", list)
	}
	offer.Copies = offer.Copies[1:]
	peers[0].Handle(peers[2].ID, offer)
	w.WantHeld(peers[:1], good)
}

// The transport takes an invalid request for a forgery, which costs its sender all its credit.
func TestAnOfferIsNoForgeryToAPeerThatIsBehindOnTheStewards(t *testing.T) {
	w, peers := NewWorld(t)
	saved := w.Commit("atlas", 1, 10)
	c := wire.Copy{Proof: *saved.Proof, Bytes: saved.Bytes}
	c.Proof.Charter.Anchor.Epoch.Council++
	_, err := peers[0].Config.Verifier.Verify(&c.Proof, 0)
	if !errors.Is(err, proof.ErrUnknownCouncil) {
		t.Fatalf("the proof fails with: %v", err)
	}
	if f, ok := peers[0].Handle(peers[1].ID, &wire.Offer{Copies: []wire.Copy{c}}).(*wire.Failure); !ok || f.Reason != wire.ErrBusy {
		t.Errorf("got %v", f)
	}
	if peers[0].HasProof(c.Proof.Proposal.Ref()) || len(Found(findings.BadProof, peers[0])) > 0 {
		t.Error("the proof was kept, or its sender was reported")
	}
}

// direct is an rpc.Caller that calls a world's peers on goroutines.
type direct struct{ *Peer }

func (d direct) Go(to proof.Contact, request wire.Message, _ time.Duration, done func(wire.Message, error)) {
	other := d.Peers[slices.IndexFunc(d.Peers, func(p *Peer) bool { return p.ID == to.ID })]
	go func() { done(other.Serve(d.ID, request), nil) }()
}

func TestRunHandsEverythingToANewCohort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, old := NewWorld(t)
		revisions := w.Fill("block", 100, 1000, old[0])
		next := w.Rotate()
		w.StewardsDown = true // they are not safe for concurrent use
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		for _, p := range w.Peers {
			p.Config.Now = time.Now
		}
		for _, p := range w.Peers {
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
		w.WantHeld(next, revisions...)
		if n := old[0].Holds(revisions...); n > 0 {
			t.Errorf("%d copies were not released", n)
		}
	})
}

// The copies that are offered here have no votes, so any check of them would fail.
func TestAnOfferOfWhatIsHeldAlreadyIsNotChecked(t *testing.T) {
	w, peers := NewWorld(t)
	held, wanted := w.Commit("atlas", 1, 10, peers[0]), w.Commit("folio", 1, 10)
	peers[0].Give(WithoutBytes(wanted)...)
	offer := func(r Revision, bytes []byte) wire.Message {
		c := wire.Copy{Proof: *r.Proof, Bytes: bytes}
		c.Proof.Votes = proof.Quorum{}
		return peers[0].Handle(proof.Key{1}, &wire.Offer{Copies: []wire.Copy{c}})
	}
	if !rpc.Is[*wire.Done](offer(held, held.Bytes)) || !rpc.Is[*wire.Done](offer(wanted, nil)) {
		t.Error("a replay was checked")
	}
	if rpc.Is[*wire.Done](offer(wanted, wanted.Bytes)) {
		t.Error("bytes that were wanted were not checked")
	}
}

func TestAnUnanchoredRevisionIsReportedOnlyUntilItIsPruned(t *testing.T) {
	w, peers := NewWorld(t)
	p := peers[0]
	w.Commit("atlas", 1, 100, p)
	p.Config.Date, w.StewardsDown = func() time.Time { return w.Clock.AddDate(5, 0, 0) }, true
	p.Step(Stamp)
	reports := Found(findings.Unanchored, p)
	if len(reports) != 1 || reports[0].Resolved {
		t.Fatalf("at first it reports %v", reports)
	}
	Must(p.Accept(w.Prune("atlas", 2).Proof, nil))
	for range 2 {
		if open := p.Book.Open(findings.Unanchored); len(open) > 0 {
			t.Fatalf("it still reports %v", open)
		}
		p.ReportUnanchored(reports[0].Ref) // as a round of stamping would that began before the order came
	}
}
