package repair_test

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	. "lanternpost.org/lanternpost/internal/protocol/peer/repair/repairtest"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// statusOf surveys a world, whose stewards are silent. Every peer shows the way to the cohort.
func statusOf(w *World) *survey.Status {
	v := w.Network.Verifier()
	routes, link := quorum.NewClient(v, 16, nil), w.Peers[0].Link()
	Must(routes.Learn(w.Route))
	link.Front = func(p *Peer, request wire.Message) wire.Message {
		if rpc.Is[*wire.Locate](request) {
			return &wire.Located{Route: w.Route}
		}
		return p.Serve(proof.Key{}, request)
	}
	return Must(survey.Surveyor{Verifier: v, Routes: routes}.Status(link))
}

// A whole cohort has left on slow lines. Each newcomer gets a block every 7 s, and the leavers serve everything.
// The newcomers' time to fill their seats runs out, so they report one another.
func TestNewcomersThatWaitForSlowLeaversDoNotMakeTheirNetworkDamaged(t *testing.T) {
	slow.Test(t)
	w, leavers := NewWorld(t)
	saved := w.Fill("large", 60, proof.MaxBlockBytes, leavers...)
	newcomers := w.Rotate()
	for _, p := range newcomers {
		p.Give(WithoutBytes(saved...)...)
	}
	mostAccused := 0
	for round := range 20 {
		for i, p := range newcomers {
			p.Give(saved[(8*i+round)%len(saved)])
		}
		w.Run(7*time.Second, Audit)
		now, s := w.Clock, statusOf(w)
		w.Clock = now // the time that the survey has waited for the stewards is not the peers'
		if s.State != survey.Degraded {
			t.Fatalf("after %d s, the verdict is %+v", 7*(round+1), s.Verdict)
		}
		mostAccused = max(mostAccused, s.ByCohort[0].Withholding)
	}
	if mostAccused < w.Genesis.Threshold {
		t.Errorf("only %d members were ever accused by more than f, so the test has not reached its case", mostAccused)
	}
}
