package quorum_test

import (
	"bytes"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

const farTrip = 50 * time.Millisecond

// A farCohort is a round trip away from a reader who has only its route.
type farCohort struct {
	net    *prooftest.Network
	cohort *prooftest.Cohort
	newest *wire.Copy
	caches []wire.Holder // if any, the block is hot
	bad    func(proof.Key) bool
	older  *wire.Copy          // the revision before
	lags   func(seat int) bool // whether a member's head is still of that
	sent   int                 // bytes of content, by members
}

func newFarCohort(size int) *farCohort {
	f := &farCohort{net: prooftest.New(5, 7), bad: func(proof.Key) bool { return false }}
	f.cohort = f.net.Seat(proof.Prefix{})
	f.write(1, size)
	return f
}

func (f *farCohort) write(seq uint64, size int) {
	data := bytes.Repeat([]byte{byte(seq)}, size)
	f.older, f.newest = f.newest, &wire.Copy{Proof: *f.cohort.Commit("atlas", seq, data), Bytes: data}
}

// served returns the revision that a request is answered with.
func (f *farCohort) served(to proof.Contact, request wire.Message) *wire.Copy {
	var older bool
	switch r := request.(type) {
	case *wire.Fetch:
		older = r.Ref != f.newest.Proof.Proposal.Ref()
	case *wire.FetchPiece:
		older = r.Ref != f.newest.Proof.Proposal.Ref()
	default:
		older = f.lags != nil && f.lags(f.cohort.Charter.Seat(to.ID))
	}
	if older {
		return f.older
	}
	return f.newest
}

// answer has bad nodes answer first, and with wrong bytes.
func (f *farCohort) answer(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
	served := f.served(to, request)
	p, data, delay := &served.Proof.Proposal, served.Bytes, farTrip
	if f.bad(to.ID) {
		data, delay = make([]byte, len(data)), farTrip-hop
	}
	switch r := request.(type) {
	case *wire.Fetch:
		data = data[:min(len(data), int(r.MaxBytes))]
		f.sent += len(data)
		return &wire.Copy{Proof: served.Proof, Bytes: data}, delay
	case *wire.FetchPiece:
		part := piece.Cut(p, data)[r.Index]
		if f.cohort.Charter.Seat(to.ID) >= 0 {
			f.sent += len(part.Bytes)
		}
		return part, delay
	case *wire.Publish:
		return &wire.Settled{Standing: wire.Standing{Term: f.cohort.Charter.Term, Open: true}, Keeps: true}, delay
	}
	return &wire.Head{
		Standing: wire.Standing{Term: f.cohort.Charter.Term, Open: true},
		Revision: p.Revision, Hash: p.Hash(), Size: p.Size, Held: true, Advice: wire.Advice{Holders: f.caches}, Crowded: len(f.caches) > 0,
	}, delay
}

// read fails unless it gets the newest revision, fresh, within so many round trips.
func (f *farCohort) read(t *testing.T, have *wire.Copy, trips time.Duration) {
	t.Helper()
	client, start := quorum.NewClient(f.net.Verifier(), 8, nil), f.net.Now.Std()
	if _, err := client.Learn(routeTo(f.cohort)); err != nil {
		t.Fatal(err)
	}
	link := rpctest.NewLink(start, time.Minute, f.answer)
	got, err := client.Read(link, quorum.Read{Block: f.newest.Proof.Proposal.Block(), Have: have})
	if err != nil || !got.Fresh || !bytes.Equal(got.Bytes, f.newest.Bytes) {
		t.Fatalf("read %v, fresh %v: %v", got.Revision(), got.Fresh, err)
	}
	if took := link.Now().Sub(start); took > trips*farTrip {
		t.Errorf("the read took %v, want at most %d round trips", took, trips)
	}
}

func TestTwoLiarsCostAColdReaderOneRoundTrip(t *testing.T) {
	for size, trips := range map[int]time.Duration{64 << 10: 3, proof.MaxBlockBytes: 4} {
		f := newFarCohort(size)
		f.bad = func(id proof.Key) bool { return f.cohort.Charter.Seat(id) < 2 }
		f.read(t, nil, trips)
	}
}

func TestAReadThatCrossesAWriteIsServedByTheWholeCohort(t *testing.T) {
	f := newFarCohort(proof.MaxBlockBytes)
	f.write(2, proof.MaxBlockBytes)
	f.lags = func(seat int) bool { return seat > 0 }
	f.read(t, nil, 6)
}

func TestMembersThatLagCostAReaderLittle(t *testing.T) {
	f := newFarCohort(proof.MaxBlockBytes)
	f.write(2, proof.MaxBlockBytes)
	f.lags = func(seat int) bool { return seat < 2 }
	if f.read(t, nil, 4); f.sent > proof.MaxBlockBytes*5/4 {
		t.Errorf("members sent %d bytes", f.sent)
	}
}

func TestAHotBlockComesFromItsCachesThoughOneLies(t *testing.T) {
	f := newFarCohort(128 << 10)
	f.caches = cachesOf(2, 1, 2)
	f.bad = func(id proof.Key) bool { return id == proof.Key{1} }
	if f.read(t, nil, 3); f.sent > 0 {
		t.Errorf("members sent %d bytes", f.sent)
	}
}

// cachesOf names each of some peers as a cache for every piece.
func cachesOf(pieces int, ids ...byte) (caches []wire.Holder) {
	for _, id := range ids {
		for index := range pieces {
			caches = append(caches, wire.Holder{Contact: proof.Contact{ID: proof.Key{id}}, Pieces: 1 << index})
		}
	}
	return caches
}

func TestTheMembersServeWhatTheCachesOfAHotBlockDoNot(t *testing.T) {
	f := newFarCohort(256 << 10)
	f.caches = append(cachesOf(3, 1), cachesOf(2, 2)...) // only the liar has the third piece, and nobody the fourth
	f.bad = func(id proof.Key) bool { return id == proof.Key{1} }
	if f.read(t, nil, 4); f.sent != 2*wire.PieceBytes {
		t.Errorf("members sent %d bytes", f.sent)
	}
}

func TestARememberedBlockCostsOnlyHeadsAndHidesNoWrite(t *testing.T) {
	f := newFarCohort(64 << 10)
	have := f.newest
	if f.read(t, have, 1); f.sent > 0 {
		t.Errorf("members sent %d bytes", f.sent)
	}
	f.write(2, 64<<10)
	f.read(t, have, 2)
}

func TestLiarsWhoTrickleTheirBytesCostAReaderOnlyAHedge(t *testing.T) {
	for _, size := range []int{4 << 10, 64 << 10, proof.MaxBlockBytes} {
		f := newFarCohort(size)
		client, start := quorum.NewClient(f.net.Verifier(), 8, nil), f.net.Now.Std()
		_, _ = client.Learn(routeTo(f.cohort))
		link := rpctest.NewLink(start, time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
			reply, delay := f.answer(to, request)
			if liar := f.cohort.Charter.Seat(to.ID) < 2; liar && rpc.Is[*wire.Head](reply) {
				delay -= hop // so as to be asked first
			} else if liar {
				delay = 5 * time.Minute
			}
			return reply, delay
		})
		link.Moving = true
		got, err := client.Read(link, quorum.Read{Block: f.newest.Proof.Proposal.Block()})
		if took := link.Now().Sub(start); err != nil || !got.Fresh || took > 6*farTrip {
			t.Errorf("%d bytes took %v, and fresh is %v: %v", size, took, got.Fresh, err)
		}
	}
}
