package comet

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestNothingIsSignedUnlessTheFolderOfItsRecordIsSynced(t *testing.T) {
	net := prooftest.New(3, 4)
	m := new(mortal)
	m.engine = New(Config{Dir: t.TempDir(), Identity: net.Stewards[0], Verifier: net.Verifier(), Log: slog.New(slog.DiscardHandler)}, m)
	record, err := loadSigner(m.engine.Config)
	if err != nil {
		t.Fatal(err)
	}
	var block, synced int64
	var diskErr, halted error
	s := &signer{FilePV: record, engine: m.engine, fail: func(err error) { halted = err }, syncDir: func(dir string) error {
		synced, _ = LastVoted(dir, net.Stewards[0].Key())
		return diskErr
	}}
	for _, diskErr = range []error{nil, syscall.EIO} {
		for what, sign := range map[string]func() error{
			"proposal": func() error {
				return s.SignProposal(chainID(net.Genesis), &cmtproto.Proposal{Type: cmtproto.ProposalType, Height: block})
			},
			"vote": func() error {
				return s.SignVote(chainID(net.Genesis), &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: block})
			},
		} {
			block, halted = block+1, nil
			if err := sign(); !errors.Is(err, diskErr) || !errors.Is(halted, diskErr) || synced != block {
				t.Errorf("with %v from the disk, a %s on block %d gives %v, halts with %v, and syncs the record of block %d", diskErr, what, block, err, halted, synced)
			}
		}
	}
}

func TestRunningTimeIgnoresTheWallClockAndStaysNearTheBlocks(t *testing.T) {
	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	const s, year = time.Second, 365 * 24 * time.Hour
	c := new(runningClock)
	for _, v := range []struct {
		what                   string
		restart                bool
		height                 int64
		block, now, wall, want time.Duration
	}{
		{"the founders start from their wall clocks", false, 1, -year, 0, 0, 0},
		{"the wall clock is set back", false, 2, 0, 10 * s, -year, 10 * s},
		{"and forward", false, 3, 10 * s, 20 * s, year, 20 * s},
		{"after a restart it goes on from the block", true, 4, 20 * s, 100 * s, year, 20*s + time.Millisecond},
		{"it catches up with stewards who kept running", false, 5, 100 * s, 101 * s, year, 100*s + time.Millisecond},
		{"a long wait", false, 6, 100*s + time.Millisecond, 501 * s, 0, 500*s + time.Millisecond},
		{"it falls in with a majority that restarted meanwhile", false, 7, 101 * s, 502 * s, 0, 102 * s},
	} {
		if v.restart {
			c = new(runningClock)
		}
		if got := c.vote(v.height, start.Add(v.block), start.Add(v.now), start.Add(v.wall)).Sub(start); got != v.want {
			t.Errorf("%s: it votes at %v, want %v", v.what, got, v.want)
		}
	}
}
