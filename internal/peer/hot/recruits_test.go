package hot_test

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/peer/hot"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A tollbooth is a directory of 600 peers, and a caller that only counts what is sent to them.
type tollbooth struct{ requests, bytes int }

func (b *tollbooth) Go(_ proof.Contact, request wire.Message, _ time.Duration, _ func(wire.Message, error)) {
	b.requests, b.bytes = b.requests+1, b.bytes+len(wire.Append(nil, request))
}

func (b *tollbooth) Cohort(proof.BlockID) ([]proof.Contact, proof.Term) { return b.Peers(7, 0), 1 }

func (*tollbooth) Peers(n int, _ uint64) (peers []proof.Contact) {
	for i := range min(n, 600) {
		peers = append(peers, proof.Contact{ID: proof.Key{byte(i), byte(i >> 8)}})
	}
	return peers
}

// Queries for heads are answered without a cookie, sixteen to a packet, so their sender can be anybody at any
// address. They must not make a member send many times as much to other peers, past its shaper.
func TestQueriesAloneDoNotMakeAMemberFloodItsCaches(t *testing.T) {
	if knownbug.Open(t, "transport-9") {
		return
	}
	for _, speed := range []uint32{0, 20e6 / 8} {
		booth := new(tollbooth)
		member := hot.New(hot.Config{
			CohortSize: 7, Caller: booth, Directory: booth, Counters: new(flow.Counters),
			Uplink: func() wire.Uplink { return wire.Uplink{BytesPerSecond: speed} },
		})
		const packets = 1000
		for i := range packets * wire.MaxBatch { // about a hundred revisions of one block of 1 MiB, in turn
			q := &wire.Query{Revision: proof.Revision{Term: 1, Seq: uint64(1 + i/10%100)}, TakesCaches: true}
			member.Query(q, func(wire.Message) wire.Message {
				return &wire.Head{Revision: q.Revision, Size: proof.MaxBlockBytes, Held: true}
			})
		}
		member.Close()
		if booth.requests > 3*packets {
			t.Errorf("with a known uplink of %d bytes a second, %d packets of queries made the member send %d requests", speed, packets, booth.requests)
		}
	}
}
