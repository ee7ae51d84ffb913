package survey

import (
	"testing"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// heavyChurn has each seat fall vacant once an hour, and take half an hour to copy.
func heavyChurn(hours, vacancies int64) record.Churn {
	const hour = 3600e3
	return record.Churn{Watched: hours * hour, Vacancies: vacancies, Seated: vacancies * hour, Copying: vacancies * hour / 2}
}

func TestChurnBearsOnTheVerdictOnlyWithEvidenceAndNotOnOneStewardsWord(t *testing.T) {
	g := prooftest.New(5, 7).Genesis
	heavy, calm := heavyChurn(48, 1e6), heavyChurn(48, 1e6)
	calm.Seated *= 1000
	for name, c := range map[string]struct {
		most, one record.Churn
		size      int
		degraded  bool
	}{
		"heavy":                     {heavy, calm, 7, true},
		"heavy, with large cohorts": {heavy, heavy, proof.MaxSigners, false},
		"calm, but for one liar":    {calm, heavy, 7, false},
		"a short storm":             {heavyChurn(23, 1e6), heavy, 7, false},
		"a few deaths":              {heavyChurn(48, 100), heavy, 7, false},
	} {
		l := &ledger{council: g.Stewards}
		for _, churn := range []record.Churn{c.most, c.most, c.most, c.one} {
			l.replies = append(l.replies, &wire.Ledger{Status: record.Status{Churn: churn}})
		}
		g.CohortSize = c.size
		s := &Status{Cohorts: 1, Coverage: Coverage{Ledger: true}, Churn: l.churn(g, 1000)}
		if v := Judge(g, s); (v.State == Degraded) != c.degraded || s.Churn.Loss <= 0 {
			t.Errorf("%s: %+v, for %+v", name, v, s.Churn)
		}
	}
}
