package comet

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/base/slow"
)

func TestFourStewardsGoOnWhenOneIsRestoredWhileAnotherIsDead(t *testing.T) {
	slow.Test(t)
	if knownbug.OpenTimed(t, "stewards-560", "three stewards of four run, and agree on no block") {
		return
	}
	if q := restoreWhileAnotherIsDead(t); q.sync(0, 20*time.Second) != nil {
		t.Error("three stewards of four run, and agree on no block")
	}
}
