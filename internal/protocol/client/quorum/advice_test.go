package quorum_test

import (
	"bytes"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// advised returns a function that reads a block with a cache for each piece, which one guide and all the members name.
// So many of those caches are dead. The first read has no route.
func advised(t *testing.T, f *farCohort, dead int) (read func() time.Duration) {
	advice := wire.Advice{Size: f.newest.Proof.Proposal.Size}
	for i := range piece.Count(advice.Size) {
		advice.Holders = append(advice.Holders, wire.Holder{Contact: proof.Contact{ID: proof.Key{'c', byte(i)}}, Pieces: 1 << i})
	}
	client := quorum.NewClient(f.net.Verifier(), 8, func(proof.BlockID) []proof.Contact { return []proof.Contact{{ID: proof.Key{'g'}}} })
	client.Peers().Anyone.Set(flow.RTT{Smoothed: farTrip, Variation: time.Millisecond})
	link := rpctest.NewLink(f.net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if rpc.Is[*wire.Locate](request) {
			return &wire.Located{Route: routeTo(f.cohort), Advice: advice}, farTrip
		} else if f.cohort.Charter.Seat(to.ID) < 0 && int(to.ID[1]) < dead {
			return nil, rpctest.Never
		}
		reply, delay := f.firstFlight(to, request)
		if head, ok := reply.(*wire.Head); ok {
			if head.Advice, head.Uplink = advice, (wire.Uplink{BytesPerSecond: 6e6}); head.Copy != nil {
				f.sent, head.Copy.Bytes = f.sent-len(head.Copy.Bytes), nil
			}
		}
		return reply, delay
	})
	return func() time.Duration {
		began := link.Now()
		f.sent = 0
		if got, err := client.Read(link, quorum.Read{Block: f.newest.Proof.Proposal.Block()}); err != nil || !got.Fresh || !bytes.Equal(got.Bytes, f.newest.Bytes) {
			t.Fatalf("read %v, fresh %v: %v", got.Revision(), got.Fresh, err)
		}
		return link.Now().Sub(began)
	}
}

func TestCachesThatAGuideNamesServeTheFirstFlightOfThatReadAndOfTheNext(t *testing.T) {
	for _, size := range []int{40 << 10, 512 << 10, proof.MaxBlockBytes} {
		f := newFarCohort(size)
		read := advised(t, f, 0)
		for _, want := range []time.Duration{2 * farTrip, farTrip} {
			if took := read(); took != want || f.sent > 0 {
				t.Errorf("%d bytes took %v, want %v, and members sent %d", size, took, want, f.sent)
			}
		}
	}
}

func TestAnyNumberOfDeadCachesCostAReadOneRoundTrip(t *testing.T) {
	for _, dead := range []int{1, 5, wire.MaxPieces} {
		f := newFarCohort(proof.MaxBlockBytes)
		if took := advised(t, f, dead)(); took > 3*farTrip+farTrip/8 || f.sent != dead*wire.PieceBytes {
			t.Errorf("with %d dead the read took %v, and members sent %d bytes", dead, took, f.sent)
		}
	}
}

// The members name one cache for every piece. It has none of them, and its head names another.
func TestAReaderGoesToTheCachesThatMembersNameButNotToThoseThatCachesDo(t *testing.T) {
	f := newFarCohort(512 << 10)
	client := quorum.NewClient(f.net.Verifier(), 8, nil)
	if _, err := client.Learn(routeTo(f.cohort)); err != nil {
		t.Fatal(err)
	}
	const liar, decoy = 1, 2
	pieces, heads := piece.Count(f.newest.Proof.Proposal.Size), 0
	f.caches = cachesOf(pieces, liar)
	link := rpctest.NewLink(f.net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		switch {
		case to.ID == proof.Key{decoy}:
			t.Error("the reader followed a cache's word")
		case to.ID == proof.Key{liar} && rpc.Is[*wire.Query](request):
			heads++
			return &wire.Head{Crowded: true, Advice: wire.Advice{Holders: cachesOf(pieces, decoy)}}, hop
		case to.ID == proof.Key{liar}:
			return wire.Fail(wire.ErrBusy), 2 * hop
		}
		return f.firstFlight(to, request)
	})
	for range 2 { // the second begins with the advice of the first, and so asks the cache for its head
		if got, err := client.Read(link, quorum.Read{Block: f.newest.Proof.Proposal.Block()}); err != nil || !got.Fresh || !bytes.Equal(got.Bytes, f.newest.Bytes) {
			t.Fatalf("read %v, fresh %v: %v", got.Revision(), got.Fresh, err)
		}
	}
	if heads == 0 {
		t.Error("the cache was never asked for its head")
	}
}
