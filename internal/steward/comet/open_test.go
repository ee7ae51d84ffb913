package comet

import (
	"errors"
	"os"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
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

// Two stewards have precommitted and a third has prevoted. All three lose their logs, and the fourth never saw those votes.
func TestTheLedgerGoesOnAfterVotesThatNobodyHoldsAnyMore(t *testing.T) {
	slow.Test(t)
	if knownbug.OpenTimed(t, "stewards-660", "all four stewards have the ledger, and agree on no block") {
		return
	}
	q := settle(t)
	for _, stop := range q.stop {
		stop()
	}
	next := q.engines[0].Load().Height() + 1
	for seat, kind := range []cmtproto.SignedMsgType{cmtproto.PrecommitType, cmtproto.PrecommitType, cmtproto.PrevoteType} {
		c := q.engines[seat].Load().Config
		signer, err := loadSigner(c)
		if err == nil {
			vote := signedVote(q.net, seat, kind, next, 0).ToProto()
			err = errors.Join(signer.SignVote(chainID(q.net.Genesis), vote), os.Truncate(c.settings().Consensus.WalFile(), 0))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	for seat := range q.engines {
		q.start(seat, Config{Dir: q.engines[seat].Load().Dir})
	}
	if q.sync(3, 30*time.Second) != nil {
		t.Errorf("all four stewards have the ledger, and agree on no block:%v", q)
	}
}
