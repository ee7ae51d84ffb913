package comet

import (
	"errors"
	"os"
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/proof"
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

// The first file is not yet full, and the liar carries the rest of its ration into the next block.
func TestALiarThatHoldsBackAddsOnlyOneRationToAFileOfTheLog(t *testing.T) {
	if knownbug.Open(t, "stewards-561", "MiB to one file") {
		return
	}
	floodLog(t, maxLogFileBytes-1<<20)
}

// Two stewards prevote, precommit and lose their logs. One of their prevotes makes a quorum for
// the block, and comes in time for one of the others, and too late for the second.
func TestTheLedgerGoesOnWhenTwoLogsAreLostAndTheOtherLocksDiffer(t *testing.T) {
	slow.Test(t)
	if knownbug.OpenTimed(t, "stewards-844", "all four stewards run, and agree on no block") {
		return
	}
	q := settle(t)
	rs := q.roundState(0)
	free := q.net.Genesis.Stewards.Seat(proof.Key(rs.Validators.Proposer.PubKey.Bytes()))
	locked, against, inFavour := (free+1)%4, (free+2)%4, (free+3)%4
	q.stop[against]()
	q.stop[inFavour]()
	if q.sync(free, 2*time.Second) == nil {
		t.Fatal("two stewards have decided a block")
	}
	voteAndLoseLog := func(seat int, block types.BlockID) *types.Vote {
		c, vote := q.engines[seat].Load().Config, signedVote(q.net, seat, cmtproto.PrevoteType, rs.Height, 0)
		vote.BlockID = block
		vote.ValidatorIndex, _ = rs.Validators.GetByAddress(vote.ValidatorAddress)
		signed, precommit := vote.ToProto(), vote.ToProto()
		precommit.Type, precommit.BlockID = cmtproto.PrecommitType, cmtproto.BlockID{}
		signer, err := loadSigner(c)
		if err == nil {
			chain := chainID(q.net.Genesis)
			err = errors.Join(signer.SignVote(chain, signed), signer.SignVote(chain, precommit), os.Truncate(c.settings().Consensus.WalFile(), 0))
		}
		if err != nil {
			t.Fatal(err)
		}
		vote.Timestamp, vote.Signature = signed.Timestamp, signed.Signature
		return vote
	}
	q.await(free, func(*Engine) bool {
		now := q.roundState(free)
		return now.Proposal != nil && lastVoteBy(now, q.net.Stewards[locked].Key()) != nil
	})
	q.stop[locked]()
	q.deliver(free, voteAndLoseLog(against, types.BlockID{}))
	q.await(free, func(*Engine) bool { return q.roundState(free).Step >= cstypes.RoundStepPrecommit })
	late := voteAndLoseLog(inFavour, q.roundState(free).Proposal.BlockID)
	for _, seat := range []int{locked, against, inFavour} {
		q.start(seat, Config{Dir: q.engines[seat].Load().Dir})
	}
	q.deliver(locked, late)
	if q.sync(free, 20*time.Second) != nil {
		t.Errorf("all four stewards run, and agree on no block:%v", q)
	}
}
