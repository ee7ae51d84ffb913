package upload_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/client/upload"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

var (
	self, sender = proof.Key{1}, proof.Key{2}
	content      = bytes.Repeat([]byte("atlas"), wire.PieceBytes/2)
)

func newStage(complete func(*proof.Proof, []byte)) *upload.Stage {
	return upload.NewStage(upload.StageConfig{
		Self: self, Now: func() time.Time { return time.Unix(1e9, 0) }, Complete: complete,
		Route: func(proof.BlockID) *wire.Route { return nil },
	})
}

func draftFor(member proof.Key, owner proof.Secret, name string, size int) *wire.Draft {
	d := &wire.Draft{Bid: proof.Bid{Collection: owner.Key(), Name: name}, Change: proof.Change{Size: uint32(size), Content: proof.ContentRoot(content)}}
	d.Signature = owner.Sign(d.Digest(member))
	return d
}

func TestOnlyAWriterCanMakeAMemberKeepOrGatherAnything(t *testing.T) {
	s, owner, thief := newStage(nil), proof.NewSecret(), proof.NewSecret()
	replayed, selfGranted := draftFor(proof.Key{3}, owner, "atlas", len(content)), draftFor(self, owner, "atlas", len(content))
	selfGranted.Bid.Grant = proof.NewGrant(proof.Hash{}, thief, thief.Key())
	selfGranted.Signature = thief.Sign(selfGranted.Digest(self))
	for _, d := range []*wire.Draft{replayed, selfGranted} {
		if _, err := s.Open(sender, d); !errors.Is(err, wire.ErrInvalid) {
			t.Errorf("a false draft: %v", err)
		}
	}

	d := draftFor(self, owner, "atlas", len(content))
	blank := wire.Blank(&d.Bid, &d.Change)
	pieces := piece.Cut(blank, content)
	if _, err := s.Supply(&wire.Supply{Piece: *pieces[0]}); !errors.Is(err, wire.ErrMissing) {
		t.Errorf("a piece with no draft: %v", err)
	}
	if _, err := s.Open(sender, d); err != nil {
		t.Fatal(err)
	}
	if _, err := s.Supply(&wire.Supply{Index: 1, Piece: *pieces[0]}); !errors.Is(err, wire.ErrInvalid) {
		t.Errorf("a piece out of place: %v", err)
	}
	if _, err := s.Gather(rpctest.NewLink(time.Time{}, 0, nil), proof.Key{3}, &wire.Gather{Ref: blank.Ref()}); err == nil {
		t.Error("a fellow member's order was obeyed")
	}
}

func TestBytesThatComeAfterTheirProofAreStoredAndNoPartOfThemBefore(t *testing.T) {
	var stored, staged []byte
	s := newStage(func(_ *proof.Proof, lent []byte) { stored = bytes.Clone(lent) })
	d := draftFor(self, proof.NewSecret(), "atlas", len(content))
	_, _ = s.Open(sender, d)
	proven := &proof.Proof{Proposal: proof.Proposal{Bid: d.Bid, Change: d.Change}}
	s.Proven(proven, false)
	for i, p := range piece.Cut(wire.Blank(&d.Bid, &d.Change), content) {
		if stored != nil || s.Lend(&proven.Proposal, func([]byte) {}) {
			t.Fatalf("%d pieces passed for the whole", i)
		}
		p.Bytes = bytes.Clone(p.Bytes)
		_, _ = s.Supply(&wire.Supply{Index: i, Piece: *p})
		clear(p.Bytes) // as when the transport reuses a request's memory
	}
	s.Lend(&proven.Proposal, func(lent []byte) { staged = bytes.Clone(lent) })
	if !bytes.Equal(stored, content) || !bytes.Equal(staged, content) {
		t.Error("the bytes were not stored")
	}
}

func TestAWriterWhoAnnouncesMuchKeepsNoOtherOut(t *testing.T) {
	s, greedy := newStage(nil), proof.NewSecret()
	var err error
	for i := 0; err == nil && i < 1000; i++ {
		_, err = s.Open(sender, draftFor(self, greedy, fmt.Sprint(i), proof.MaxBlockBytes))
	}
	if !errors.Is(err, wire.ErrBusy) {
		t.Errorf("after a thousand drafts: %v", err)
	}
	if _, err := s.Open(sender, draftFor(self, proof.NewSecret(), "atlas", proof.MaxBlockBytes)); err != nil {
		t.Errorf("another collection's: %v", err)
	}
}

// Each draft allows two orders at once, and an order holds the place of a read for as long as its source is silent.
func TestManySmallDraftsCannotTakeThePlacesOfReads(t *testing.T) {
	s, greedy := newStage(nil), proof.NewSecret()
	for i := range flow.MaxCalls[wire.Read]/8 + 1 {
		if _, err := s.Open(sender, draftFor(self, greedy, fmt.Sprint(i), 9000)); errors.Is(err, wire.ErrBusy) {
			return
		}
	}
	t.Error("a writer can hold over a quarter of the places")
}

func TestOnlyFellowMembersAreServedThePiecesOfADraft(t *testing.T) {
	s, route := newStage(nil), &wire.Route{Charter: prooftest.New(3, 4).Seat(proof.Prefix{}).Charter}
	s.Route = func(proof.BlockID) *wire.Route { return route }
	d := draftFor(self, proof.NewSecret(), "atlas", len(content))
	blank := wire.Blank(&d.Bid, &d.Change)
	_, _ = s.Open(sender, d)
	_, _ = s.Supply(&wire.Supply{Piece: *piece.Cut(blank, content)[0]})
	for from, want := range map[proof.Key]error{route.Charter.Members[1].ID: nil, sender: wire.ErrMissing} {
		if _, err := s.Piece(from, &wire.FetchStaged{Ref: blank.Ref()}); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestAWholeCopyEndsTheWaitOfItsProposalAndCompletesItsProof(t *testing.T) {
	var stored []byte
	s, d := newStage(func(_ *proof.Proof, b []byte) { stored = bytes.Clone(b) }), draftFor(self, proof.NewSecret(), "atlas", len(content))
	proven := &proof.Proof{Proposal: proof.Proposal{Bid: d.Bid, Change: d.Change}}
	if _, err := s.Deliver(&wire.Deliver{Draft: *d, Bytes: content}); !errors.Is(err, wire.ErrMissing) || s.Arrival(&proven.Proposal) != nil {
		t.Fatalf("a copy with no draft: %v", err)
	}
	if _, err := s.Open(sender, d); err != nil {
		t.Fatal(err)
	}
	arrived := s.Arrival(&proven.Proposal)
	if s.Arrival(&proven.Proposal) != nil {
		t.Error("a second proposal may wait")
	}
	if s.Proven(proven, false); !s.Arriving(proven.Proposal.Ref()) {
		t.Error("repair would fetch the copy that is on its way")
	}
	for _, wrong := range [][]byte{nil, content[1:], make([]byte, len(content))} {
		if _, err := s.Deliver(&wire.Deliver{Draft: *d, Bytes: wrong}); !errors.Is(err, wire.ErrInvalid) || stored != nil {
			t.Fatalf("%d other bytes: %v", len(wrong), err)
		}
	}
	if staged, err := s.Deliver(&wire.Deliver{Draft: *d, Bytes: content}); err != nil || staged.Pieces.Len() != 3 || !bytes.Equal(stored, content) {
		t.Fatalf("%d bytes were stored: %+v, %v", len(stored), staged, err)
	}
	select {
	case <-arrived:
	default:
		t.Error("the proposal is still waiting")
	}
	if s.Has(d) {
		t.Error("the copy is still in memory")
	}
}
