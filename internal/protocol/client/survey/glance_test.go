package survey_test

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestGlanceAtFortyThousandPeersAsksAFewHundredAndEstimatesTheRest(t *testing.T) {
	const cohorts, revisions, lacking = 1 << 16, 1000, 10
	const roundTrip, settleTime = 20 * time.Millisecond, 500 * time.Millisecond
	net := prooftest.New(5, 7)
	routes, seats := make(map[proof.Prefix]*wire.Route), make(map[proof.Key]wire.SeatStatus)
	calls := 0
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		calls++
		var reply wire.Message
		switch r := request.(type) {
		case *wire.AskLedger:
			l := new(wire.Ledger)
			l.Status.Peers[0], l.Status.Cohorts, reply = 40_000, cohorts, l
		case *wire.Locate:
			prefix := r.Block.Prefix(16)
			if routes[prefix] == nil {
				routes[prefix] = &wire.Route{Charter: net.Seat(prefix).Charter, Addrs: make([][]string, 7)}
				for _, m := range routes[prefix].Charter.Members {
					seats[m.ID] = wire.SeatStatus{Prefix: prefix, Standing: wire.Standing{Open: true}, Revisions: revisions}
				}
				seats[routes[prefix].Charter.Members[0].ID] = wire.SeatStatus{Prefix: prefix, Standing: wire.Standing{Open: true}, Revisions: revisions - lacking}
			}
			reply = &wire.Located{Route: routes[prefix]}
		case *wire.AskStatus:
			elsewhere := wire.SeatStatus{Prefix: proof.Prefix{Bits: 1 << 48, Len: 16}, Revisions: 1 << 30}
			reply = &wire.Status{Seats: []wire.SeatStatus{seats[to.ID], elsewhere}}
		case *wire.ListFindings:
			reply = new(wire.Findings)
		default:
			t.Fatalf("asked for %T", request)
		}
		return reply, roundTrip
	})

	v := net.Verifier()
	s, err := survey.Surveyor{Verifier: v, Routes: quorum.NewClient(v, 1024, nil)}.Glance(link)
	if err != nil {
		t.Fatal(err)
	}
	if s.Asked > survey.GlancePeers || calls > 3*survey.GlancePeers {
		t.Errorf("made %d calls, to %d peers", calls, s.Asked)
	}
	if took := link.Now().Sub(net.Now.Std()); took > settleTime+11*roundTrip { // the ledger, the sample, a second look, and two polls of four batches each
		t.Errorf("took %v, as if it asked one cohort after another", took)
	}
	if s.Peers != 40_000 || s.Sampled != len(s.ByCohort) || s.Unanswered != 0 || s.Revisions/cohorts != revisions || s.Backlog/cohorts != lacking {
		t.Errorf("%d peers; %d cohorts sampled, %d peers unheard; %d revisions, backlog %d", s.Peers, s.Sampled, s.Unanswered, s.Revisions, s.Backlog)
	}
}
