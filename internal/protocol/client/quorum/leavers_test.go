package quorum_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// Two members name a leaver that they have made up. Of the real ones, two are dead and two send wrong pieces.
func TestALargeBlockComesFromItsLeaversWhateverLiarsName(t *testing.T) {
	net, data := prooftest.New(5, 7), bytes.Repeat([]byte("atlas"), 100_000)
	old, now, invented := net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{}), proof.Contact{ID: proof.Key{9}}
	p := old.Commit("atlas", 1, data)
	link := rpctest.NewLink(net.Now.Std(), 10*time.Second, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		left := old.Charter.Seat(to.ID)
		if to.ID == invented.ID {
			t.Errorf("the invented peer is sent a %T", request)
		} else if left >= 5 {
			return nil, rpctest.Never
		}
		switch r := request.(type) {
		case *wire.Locate:
			return &wire.Located{Route: routeTo(now)}, hop
		case *wire.Query:
			standing := wire.Standing{Term: now.Charter.Term, Open: left < 0}
			return &wire.Head{Standing: standing, Revision: p.Proposal.Revision, Hash: p.Proposal.Hash(), Size: p.Proposal.Size, Held: left >= 0, Copy: &wire.Copy{Proof: *p}}, hop
		case *wire.AskSample:
			if now.Charter.Seat(to.ID) < 2 {
				return &wire.Sample{Former: slices.Repeat([]proof.Contact{invented}, 7)}, hop
			}
			return &wire.Sample{Fetching: true, Former: routeTo(old).Contacts()}, hop
		case *wire.FetchPiece:
			if left >= 2 {
				return piece.Cut(&p.Proposal, data)[r.Index], hop
			} else if left >= 0 {
				return piece.Cut(&p.Proposal, make([]byte, len(data)))[r.Index], hop
			}
		}
		return wire.Fail(wire.ErrMissing), hop
	})
	reader := quorum.NewClient(net.Verifier(), 8, nil)
	_, _ = reader.Learn(routeTo(now))
	if reading, err := reader.Read(link, quorum.Read{Block: p.Proposal.Block()}); err != nil || !bytes.Equal(reading.Bytes, data) || !reading.Fresh || reading.Kept {
		t.Errorf("%d bytes, fresh %v, kept %v: %v", len(reading.Bytes), reading.Fresh, reading.Kept, err)
	}
}

func TestASearchForLeaversThatRanOutOfTimeIsMadeAgain(t *testing.T) {
	net, data := prooftest.New(5, 7), []byte("first edition")
	old, now := net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{})
	p := old.Commit("atlas", 1, data)
	for _, silent := range []string{"members", "leavers"} {
		toLose := map[string]int{silent: 7}
		link := rpctest.NewLink(net.Now.Std(), 10*time.Second, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			left := old.Charter.Seat(to.ID) >= 0
			switch request.(type) {
			case *wire.Locate:
				return &wire.Located{Route: routeTo(now)}, hop
			case *wire.Query:
				if left && toLose["leavers"] > 0 {
					toLose["leavers"]--
					return nil, rpctest.Never
				}
				standing := wire.Standing{Term: now.Charter.Term, Open: !left}
				return &wire.Head{Standing: standing, Revision: p.Proposal.Revision, Hash: p.Proposal.Hash(), Size: p.Proposal.Size, Held: left, Copy: &wire.Copy{Proof: *p}}, hop
			case *wire.AskSample:
				if toLose["members"]--; toLose["members"] >= 0 {
					return nil, rpctest.Never
				}
				return &wire.Sample{Fetching: true, Former: routeTo(old).Contacts()}, hop
			case *wire.Fetch:
				if left {
					return &wire.Copy{Proof: *p, Bytes: data}, hop
				}
			}
			return wire.Fail(wire.ErrMissing), hop
		})
		reader := quorum.NewClient(net.Verifier(), 8, nil)
		_, _ = reader.Learn(routeTo(now))
		if reading, err := reader.Read(link, quorum.Read{Block: p.Proposal.Block()}); err != nil || !bytes.Equal(reading.Bytes, data) {
			t.Errorf("the %s missed one request each, and the read gives %q, %v", silent, reading.Bytes, err)
		}
	}
}

// Their successors' repair fills the leavers' uplinks. The members say the same in every round meanwhile.
func TestAReadBearsWithLeaversThatAreBusy(t *testing.T) {
	net, data := prooftest.New(5, 7), []byte("first edition")
	old, now := net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{})
	p, began := old.Commit("atlas", 1, data), net.Now.Std()
	for _, c := range []struct {
		name    string
		refuses func(wire.Message) bool
		busyFor time.Duration
		sends   []byte
	}{
		{"too busy for bytes", rpc.Is[*wire.Fetch], 15 * time.Second, data},
		{"too busy for heads", rpc.Is[*wire.Query], hop, data},
		{"busy, and then false", rpc.Is[*wire.Fetch], 15 * time.Second, []byte("wrong edition")},
	} {
		var link *rpctest.Link
		var busyUntil time.Time
		link = rpctest.NewLink(began, time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			left := old.Charter.Seat(to.ID) >= 0
			if left && c.refuses(request) {
				if busyUntil.IsZero() {
					busyUntil = link.Now().Add(c.busyFor)
				}
				if link.Now().Before(busyUntil) {
					return wire.Fail(wire.ErrBusy), hop
				}
			}
			switch request.(type) {
			case *wire.Locate:
				return &wire.Located{Route: routeTo(now)}, hop
			case *wire.Query:
				standing := wire.Standing{Term: now.Charter.Term, Open: !left}
				return &wire.Head{Standing: standing, Revision: p.Proposal.Revision, Hash: p.Proposal.Hash(), Size: p.Proposal.Size, Held: left, Copy: &wire.Copy{Proof: *p}}, hop
			case *wire.AskSample:
				return &wire.Sample{Fetching: true, Former: routeTo(old).Contacts()}, hop
			case *wire.Fetch:
				if left {
					return &wire.Copy{Proof: *p, Bytes: c.sends}, hop
				}
			}
			return wire.Fail(wire.ErrMissing), hop
		})
		reader := quorum.NewClient(net.Verifier(), 8, nil)
		_, _ = reader.Learn(routeTo(now))
		reading, err := reader.Read(link, quorum.Read{Block: p.Proposal.Block()})
		if honest := bytes.Equal(c.sends, data); honest && !bytes.Equal(reading.Bytes, data) || !honest && !errors.Is(err, quorum.ErrRefused) || link.Err() != nil {
			t.Errorf("leavers that are %s: after %v the read gives %q, %v", c.name, link.Now().Sub(began), reading.Bytes, err)
		}
	}
}

// Nobody has the newest revision's bytes, and those of the one before have yet to move.
func TestAReadFallsBackToARevisionThatOnlyLeaversHave(t *testing.T) {
	if knownbug.Open(t, "reads-1091", "does not fall back to the leavers") {
		return
	}
	net, data := prooftest.New(5, 7), []byte("first edition")
	old, now := net.Seat(proof.Prefix{}), net.Seat(proof.Prefix{})
	older, lost := old.Commit("atlas", 1, data), old.Commit("atlas", 2, []byte("second edition"))
	read := func(moved bool, revision proof.Revision) (quorum.Reading, error) {
		link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			left := old.Charter.Seat(to.ID) >= 0
			standing, holds := wire.Standing{Term: now.Charter.Term, Open: !left}, left || moved
			switch r := request.(type) {
			case *wire.Locate:
				return &wire.Located{Route: routeTo(now)}, hop
			case *wire.Query:
				p := lost
				if r.Revision == older.Proposal.Revision {
					p = older
				}
				return &wire.Head{Standing: standing, Revision: p.Proposal.Revision, Hash: p.Proposal.Hash(), Size: p.Proposal.Size, Held: holds && p == older, Copy: &wire.Copy{Proof: *p}}, hop
			case *wire.Log:
				return &wire.Proofs{Standing: standing, Proofs: []proof.Proof{*lost, *older}}, hop
			case *wire.AskSample:
				return &wire.Sample{Fetching: true, Former: routeTo(old).Contacts()}, hop
			case *wire.Fetch:
				if holds && r.Ref == older.Proposal.Ref() {
					return &wire.Copy{Proof: *older, Bytes: data}, hop
				}
			}
			return wire.Fail(wire.ErrMissing), hop
		})
		reader := quorum.NewClient(net.Verifier(), 8, nil)
		_, _ = reader.Learn(routeTo(now))
		return reader.Read(link, quorum.Read{Block: older.Proposal.Block(), Revision: revision})
	}
	if reading, err := read(true, proof.Revision{}); err != nil || !bytes.Equal(reading.Bytes, data) || reading.Fresh {
		t.Fatalf("once the bytes have moved, the read gives %q, fresh %v: %v", reading.Bytes, reading.Fresh, err)
	}
	if reading, err := read(false, older.Proposal.Revision); err != nil || !bytes.Equal(reading.Bytes, data) {
		t.Fatalf("a read by number gives %q: %v", reading.Bytes, err)
	}
	if reading, err := read(false, proof.Revision{}); err != nil || !bytes.Equal(reading.Bytes, data) || reading.Fresh {
		t.Errorf("the read does not fall back to the leavers: %q, fresh %v: %v", reading.Bytes, reading.Fresh, err)
	}
}
