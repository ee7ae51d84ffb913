package quorum_test

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
)

// timeRead returns how long a client with no route takes to read, when each guide is so far away.
func timeRead(t *testing.T, f *farCohort, client *quorum.Client, away func(guide proof.Key) time.Duration) time.Duration {
	link := rpctest.NewLink(f.net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		if f.cohort.Charter.Seat(to.ID) < 0 {
			return &wire.Located{Hints: routeTo(f.cohort).Contacts(), Term: f.cohort.Charter.Term}, away(to.ID)
		} else if rpc.Is[*wire.Locate](request) {
			return &wire.Located{Route: routeTo(f.cohort)}, farTrip
		}
		return f.firstFlight(to, request)
	})
	if got, err := client.Read(link, quorum.Read{Block: f.newest.Proof.Proposal.Block()}); err != nil || !got.Fresh {
		t.Fatalf("read %v, fresh %v: %v", got.Revision(), got.Fresh, err)
	}
	return link.Now().Sub(f.net.Now.Std())
}

func TestADirectorySavesARoundTripAndCostsNoneIfItIsWrong(t *testing.T) {
	for _, size := range []int{4 << 10, proof.MaxBlockBytes} {
		f := newFarCohort(size)
		var gone []proof.Contact
		for i := range byte(7) {
			gone = append(gone, proof.Contact{ID: proof.Key{'x', i}})
		}
		for want, listed := range map[time.Duration][]proof.Contact{farTrip: routeTo(f.cohort).Contacts(), 2 * farTrip: gone} {
			client := quorum.NewClient(f.net.Verifier(), 8, func(proof.BlockID) []proof.Contact { return []proof.Contact{{ID: proof.Key{'g'}}} })
			client.Consult(func(proof.BlockID) ([]proof.Contact, proof.Term) { return listed, f.cohort.Charter.Term })
			took := timeRead(t, f, client, func(id proof.Key) time.Duration {
				return map[byte]time.Duration{'g': farTrip, 'x': rpctest.Never}[id[0]]
			})
			if took != want {
				t.Errorf("%d bytes took %v, want %v", size, took, want)
			}
		}
	}
}

func TestAClientThatHasBeenCarriedElsewhereAsksAGuideThere(t *testing.T) {
	const near = 15 * time.Millisecond
	f, memory := newFarCohort(4<<10), new(quorum.Memory)
	for region, trip := range []time.Duration{near, 70 * time.Millisecond, 140 * time.Millisecond, 220 * time.Millisecond} {
		for i := range byte(16) {
			memory.Guides = append(memory.Guides, quorum.Guide{Contact: proof.Contact{ID: proof.Key{byte(region), i}}, RTT: flow.RTT{Smoothed: trip}})
		}
	}
	for here := range byte(4) {
		client := quorum.NewClient(f.net.Verifier(), 8, nil)
		client.Recall(memory)
		took := timeRead(t, f, client, func(id proof.Key) time.Duration {
			if id[0] == here {
				return near
			}
			return 100 * time.Millisecond
		})
		if took != near+farTrip {
			t.Errorf("in region %d the read took %v", here, took)
		}
	}
}
