package comet

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/types"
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

// The liar has ten blocks made in the second between two timed checks of the log, and uses up a ration in each.
func TestALiarAddsOnlyOneRationToAFileOfTheLog(t *testing.T) {
	floodLog(t, math.MaxInt64)
}

// floodLog has the liar stop at so many bytes in the first block, and send all that it may in the others.
func floodLog(t *testing.T, firstBytes int64) {
	const blocks, partBytes = 10, int(types.BlockPartSizeBytes)
	d := &disk{dir: t.TempDir()}
	d.fail = func(err error) { t.Error(err) }
	path := filepath.Join(d.dir, "cs.wal", "wal")
	log, err := openLog(path)
	if err != nil {
		t.Fatal(err)
	}
	defer log.Group().Head.Close()
	d.log.Store(log.Group())
	var r rations
	began := time.Now()
	for height := range int64(blocks) {
		now := began.Add(logCheckPause * time.Duration(height) / blocks)
		size, err := log.Group().Head.Size() // which makes the file
		if err != nil {
			t.Fatal(err)
		}
		for (height > 0 || size < firstBytes) && r.take("liar", partBytes, now, func() round { return round{height: height + 1} }) {
			size += int64(partBytes)
		}
		if err := os.Truncate(path, size); err != nil { // only the size counts
			t.Fatal(err)
		}
		if total := log.Group().ReadGroupInfo().TotalSize; size == 0 || size > rationBytes || total > 3*rationBytes {
			t.Fatalf("by block %d it has added %d MiB to one file, and %d MiB to all", height+1, size>>20, total>>20)
		}
		d.trimMessages()
	}
}
