package survey

import (
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// Churn is how fast the network has lost holders in the last week or two, and what that is expected to cost.
type Churn struct {
	Hours float64 `json:"hours_watched"`
	Rate  float64 `json:"seats_vacated_per_hour"` // a share of all seats
	// Loss is the revisions a year, of as many as there are now. It takes one member in a hundred for a liar that is never caught.
	Loss float64 `json:"expected_loss_per_year"`
	// Conclusive says that the ledger has seen enough for these figures to bear on the verdict.
	Conclusive bool `json:"conclusive"`
}

// churn returns nil if the stewards have measured nothing, as below level 7.
func (l *ledger) churn(g *proof.Genesis, revisions uint64) *Churn {
	watched := figure(l, func(r *wire.Ledger) int64 { return r.Status.Churn.Watched })
	if watched == 0 {
		return nil
	}
	return &Churn{
		Hours:      float64(watched) / 3600e3,
		Rate:       figure(l, func(r *wire.Ledger) float64 { return r.Status.Churn.Rate() }),
		Loss:       figure(l, func(r *wire.Ledger) float64 { return r.Status.Churn.LossAYear(g.CohortSize) }) * float64(revisions),
		Conclusive: figure(l, func(r *wire.Ledger) int { return count(r.Status.Churn.Conclusive()) }) > 0,
	}
}
