package comet

import (
	"path/filepath"
	"testing"

	"github.com/cometbft/cometbft/consensus"
	cmtlog "github.com/cometbft/cometbft/libs/log"
)

// Those checks panic if the disk is full or cannot list the folder. The first comes after five seconds, and a replay can take longer.
func TestCometBFTMakesNoCheckOfItsLogDuringAReplay(t *testing.T) {
	rounds, path := new(consensus.State), filepath.Join(t.TempDir(), "wal")
	rounds.Logger = cmtlog.NewNopLogger()
	r := guardedReactor{halter: &halter{fail: func(err error) { t.Error(err) }, rounds: rounds, logPath: path}}
	r.attempt(true, 1, func() error {
		if files := logOf(rounds); files == nil || files.HeadSizeLimit() != 0 || files.TotalSizeLimit() != 0 {
			t.Fatal("CometBFT would replay a log that has its own limits")
		}
		return nil
	})
	log := *privateField[consensus.WAL](rounds, "wal")
	if err := log.Stop(); err != nil {
		t.Fatal(err)
	}
	log.Wait()
}
