package comet

import (
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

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

// The liar has ten blocks made in the second between two checks of the log, and uses up a ration in each.
func TestALiarAddsOnlyOneRationToAFileOfTheLog(t *testing.T) {
	if knownbug.Open(t, "stewards-561", "between two checks of the log, it has added") {
		return
	}
	const blocks, partBytes = 10, int(types.BlockPartSizeBytes)
	var r rations
	began, logged := time.Now(), 0
	for height := range int64(blocks) {
		now := began.Add(logCheckPause * time.Duration(height) / blocks)
		for r.take("liar", partBytes, now, func() round { return round{height: height + 1} }) {
			logged += partBytes
		}
	}
	if logged > rationBytes {
		t.Errorf("between two checks of the log, it has added %d MiB", logged>>20)
	}
}
