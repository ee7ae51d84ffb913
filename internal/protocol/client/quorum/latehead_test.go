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

// readWithTwoDead is a cold read of a cohort in which a third member takes so long over its queries, and so long over the rest.
func (f *farCohort) readWithTwoDead(t *testing.T, q quorum.Read, start, queries, rest time.Duration) (fresh bool, took time.Duration) {
	t.Helper()
	client, began := quorum.NewClient(f.net.Verifier(), 8, nil), f.net.Now.Std().Add(start)
	_, _ = client.Learn(routeTo(f.cohort))
	client.Peers().Anyone.Set(flow.RTT{Smoothed: farTrip, Variation: time.Millisecond})
	link := rpctest.NewLink(began, time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		reply, delay := f.firstFlight(to, request)
		switch seat := f.cohort.Charter.Seat(to.ID); {
		case seat < 2:
			return nil, rpctest.Never
		case seat == 2 && rpc.Is[*wire.Query](request):
			return reply, queries
		case seat == 2:
			return reply, rest
		}
		return reply, delay
	})
	q.Block = f.newest.Proof.Proposal.Block()
	got, err := client.Read(link, q)
	if err != nil {
		t.Fatal(err)
	}
	return got.Fresh, link.Now().Sub(began)
}

func TestAColdReadWaitsForANeededHeadThatAFullQueueHasDelayedOrDropped(t *testing.T) {
	const ms = time.Millisecond
	f := newFarCohort(4 << 10)
	for name, c := range map[string]struct {
		queries, rest, most time.Duration
		fresh               bool
	}{
		"is behind a full queue":      {110 * ms, 110 * ms, 140 * ms, true},
		"has had to be asked again":   {200 * ms, 100 * ms, 250 * ms, true},
		"is dead":                     {rpctest.Never, rpctest.Never, 130 * ms, false},
		"answers all but its queries": {rpctest.Never, farTrip, 210 * ms, false},
	} {
		for start := range time.Duration(7) { // which turns the members' shares
			if fresh, took := f.readWithTwoDead(t, quorum.Read{}, start*time.Microsecond, c.queries, c.rest); fresh != c.fresh || took > c.most {
				t.Errorf("with a member that %s, the read took %v, and fresh is %v", name, took, fresh)
			}
		}
	}
}

func TestAReadThatOutlastsStallsWaitsOnlyForANeededHead(t *testing.T) {
	const ms = time.Millisecond
	f := newFarCohort(4 << 10)
	for name, c := range map[string]struct {
		delay, most time.Duration
		fresh       bool
	}{
		"is prompt":  {farTrip, 130 * ms, true},
		"is stalled": {1200 * ms, 1250 * ms, true},
		"is dead":    {rpctest.Never, 1550 * ms, false},
	} {
		for start := range time.Duration(7) {
			if fresh, took := f.readWithTwoDead(t, quorum.Read{OutlastStall: true}, start*time.Microsecond, c.delay, c.delay); fresh != c.fresh || took > c.most {
				t.Errorf("with a member that %s, the read took %v, and fresh is %v", name, took, fresh)
			}
		}
	}
}

func TestAConfirmedReadOfADistantCohortAllowsTheRestOnlyJitter(t *testing.T) {
	const trip, jitter = 220 * time.Millisecond, 10 * time.Millisecond
	f := newFarCohort(4 << 10)
	script := func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		reply, _ := f.firstFlight(to, request)
		switch f.cohort.Charter.Seat(to.ID) {
		case 0:
			return nil, rpctest.Never
		case 1:
			return reply, trip + jitter
		}
		return reply, trip
	}
	if _, took := f.timeRead(t, 0, quorum.Read{}, script); took > trip+2*jitter {
		t.Errorf("with a dead member, the read took %v", took)
	}
	f.write(2, 4<<10)
	f.lags = func(seat int) bool { return seat != 1 }
	f.timeRead(t, 0, quorum.Read{}, script) // which fails unless the lone holder is heard
}
