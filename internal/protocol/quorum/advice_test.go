package quorum_test

import (
	"bytes"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/piece"
	"lanternpost.org/lanternpost/internal/protocol/quorum"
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
