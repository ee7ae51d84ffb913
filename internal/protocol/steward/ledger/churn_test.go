package ledger

import (
	"math"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func TestTheLedgerMeasuresItsChurnAndForgetsItOnceThatHasEnded(t *testing.T) {
	slow.Test(t)
	n := newNetwork(t, 40, public)
	const hours = 30
	lost := 0
	for i := range 2 * hours {
		n.join("", 0)
		lost += len(n.Seats(n.nodes[i].id))
		n.kill(n.nodes[i])
		n.run(30*time.Minute - SilentAfter(&n.g.Timing))
		if churn := n.Status().Churn; i < 47 && churn.Conclusive() {
			t.Fatalf("it concludes within a day: %+v", churn)
		}
	}
	churn, want := n.Status().Churn, float64(lost)/float64(n.Status().Cohorts*n.g.CohortSize)/hours
	if wait := time.Duration(churn.Vacant/churn.Vacancies) * time.Millisecond; !churn.Conclusive() || math.Abs(churn.Rate()/want-1) > 0.05 ||
		wait < StandInAfter(&n.g.Timing) || wait > n.g.Timing.Silence.Std() {
		t.Errorf("%+v: %.3f an hour, and copying begins after %v", churn, churn.Rate(), wait)
	}
	n.run(30 * 24 * time.Hour)
	if churn := n.Status().Churn; churn.Conclusive() || churn.Rate() > want/20 {
		t.Errorf("after a quiet month: %+v", churn)
	}
}

func TestAFewDeathsAreNoEvidenceOfChurn(t *testing.T) {
	n := newNetwork(t, 20, public)
	for _, p := range n.nodes[:8] {
		n.kill(p)
		n.run(6 * time.Hour)
	}
	if churn := n.Status().Churn; churn.Vacancies == 0 || churn.Conclusive() {
		t.Errorf("%+v", churn)
	}
}

func TestAPeerCountsAsCopyingOnlyItsOwnSeatsAndOnlyWhileItIsLive(t *testing.T) {
	n := newNetwork(t, 40, public)
	p, everything := n.nodes[0], make([]proof.Prefix, record.MaxReady)
	known, _ := n.Peer(p.id)
	n.send(p.identity, &record.Behind{Enrolment: known.Enrolment, Number: 1, Seats: everything})
	seats := len(n.Seats(p.id))
	n.run(time.Hour)
	n.kill(p)
	n.run(time.Hour)
	if hours := float64(n.Status().Churn.Copying) / 3600e3; math.Abs(hours-float64(seats)) > 0.1 {
		t.Errorf("%.1f hours of copying, for %d seats", hours, seats)
	}
}
