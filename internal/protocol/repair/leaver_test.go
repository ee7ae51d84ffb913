package repair

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/proof"
)

// Every sweep meets a new term, as when members keep restarting, and so none can drop a copy on the receipts of the term before.
func TestNewTermsDoNotKeepRestartingALeaversWait(t *testing.T) {
	if knownbug.Open(t, "repair-702", "the wait has begun again") {
		return
	}
	const length = time.Hour
	var all graces
	now, waiting, restarts := time.Unix(0, 0), true, 0
	for term := range proof.Term(10 * maxPatience) {
		was := waiting
		if waiting = all.visit(proof.Prefix{}, now, length).patient(term+1, length); waiting && !was {
			restarts++
		}
		now = now.Add(length)
	}
	if restarts > 1 {
		t.Errorf("the wait has begun again %d times", restarts)
	}
}
