package steward_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
)

// The restored founders are told to go on without the peers, and so begin a second history.
// The council has grown to five, so one steward is intact. Only the second history is long enough to have a checkpoint.
func TestAWipedFounderTakesTheTrueHistoryFromOneIntactSteward(t *testing.T) {
	slow.Test(t)
	if knownbug.LimitTimed(t, "stewards-723", "it has taken the checkpoint of the second history") {
		return
	}
	n := newNetwork(t)
	founders := slices.Clone(n.stewards)
	n.start(founders...)
	restore := n.backUpAll(founders)
	n.register(founders[0])
	newcomer := n.newSteward()
	n.launch(newcomer)
	insist[*wire.Waiting](n, n.client, newcomer, new(wire.AskWaiting))
	n.must(n.handOver(append(slices.Clone(n.genesis.Stewards), newcomer.Steward), founders[:3]...))
	n.status(newcomer)
	n.stopAll()
	restore(founders...)
	n.outrun(founders, []*daemon{newcomer}, secondHistories["with a checkpoint"])
	n.giveUpHistory(founders[0])
	n.launchUntilItHasBlocks(founders[0])
	if kept, _ := os.ReadDir(filepath.Join(founders[0].config.Dir, "consensus", "checkpoints")); len(kept) > 0 {
		t.Error("it has taken the checkpoint of the second history")
	}
}
