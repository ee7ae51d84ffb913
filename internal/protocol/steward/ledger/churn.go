package ledger

import (
	"time"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// The ledger measures its churn for those who ask. No rule depends on it.

// churnMemory is the longest that it adds up. The sums are then halved, so older times count for ever less.
const churnMemory = int64(14 * 24 * time.Hour / time.Millisecond)

// watchChurn adds the time since the last block, in which nothing has changed.
func (s *State) watchChurn(elapsed proof.Time) {
	if s.Level() < record.Level7 || len(s.cohorts) == 0 {
		return
	}
	ch, ms := &s.churn, min(int64(elapsed), churnMemory/2)
	ch.Watched += ms
	ch.Seated += ms * int64(len(s.cohorts)*s.genesis.CohortSize)
	ch.Copying += ms * int64(s.copying)
	if ch.Watched > churnMemory {
		*ch = record.Churn{Watched: ch.Watched / 2, Seated: ch.Seated / 2, Vacancies: ch.Vacancies / 2, Vacant: ch.Vacant / 2, Copying: ch.Copying / 2}
	}
}

// noteVacancy counts a seat whose member begins to copy it from nothing. It has had no holder for so long.
func (s *State) noteVacancy(lasted proof.Duration) {
	if s.Level() >= record.Level7 {
		s.churn.Vacancies++
		s.churn.Vacant += min(lasted.Std().Milliseconds(), churnMemory)
	}
}
