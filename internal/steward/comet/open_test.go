package comet

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/base/slow"
)

func TestFourStewardsGoOnWhenOneIsRestoredWhileAnotherIsDead(t *testing.T) {
	slow.Test(t)
	if knownbug.LimitTimed(t, "stewards-560", "three stewards of four run, and agree on no block") {
		return
	}
	if q := restoreWhileAnotherIsDead(t); q.sync(0, 20*time.Second) != nil {
		t.Error("three stewards of four run, and agree on no block")
	}
}

// The first file is not yet full, and the liar carries the rest of its ration into the next block.
func TestALiarThatHoldsBackAddsOnlyOneRationToAFileOfTheLog(t *testing.T) {
	if knownbug.Open(t, "stewards-561", "MiB to one file") {
		return
	}
	floodLog(t, maxLogFileBytes-1<<20)
}
