package comet

import (
	"errors"
	"os"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"lanternpost.org/lanternpost/internal/base/slow"
)

// Two stewards have precommitted and a third has prevoted. All three lose their logs, and the fourth never saw those votes.
func TestTheLedgerGoesOnAfterVotesThatNobodyHoldsAnyMore(t *testing.T) {
	slow.Test(t)
	q := loseLogsAfterVotes(t, 0, cmtproto.PrecommitType, cmtproto.PrecommitType, cmtproto.PrevoteType)
	if q.sync(3, 30*time.Second) != nil {
		t.Errorf("all four stewards have the ledger, and agree on no block:%v", q)
	}
}

func TestTheLedgerGoesOnWhicheverVotesWereLostWithTheLogs(t *testing.T) {
	slow.Test(t)
	const prevote, precommit = cmtproto.PrevoteType, cmtproto.PrecommitType
	for name, c := range map[string]struct {
		round int32
		votes []cmtproto.SignedMsgType
	}{
		"four prevotes":            {0, []cmtproto.SignedMsgType{prevote, prevote, prevote, prevote}},
		"three precommits":         {0, []cmtproto.SignedMsgType{precommit, precommit, precommit}},
		"one precommit":            {0, []cmtproto.SignedMsgType{precommit, prevote, prevote}},
		"votes of the later round": {1, []cmtproto.SignedMsgType{precommit, prevote, prevote}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if q := loseLogsAfterVotes(t, c.round, c.votes...); q.sync(3, 2*time.Minute) != nil {
				t.Errorf("no block is agreed:%v", q)
			}
		})
	}
}

// loseLogsAfterVotes restarts four stewards. The first few have the record of a vote on the next block, and an empty log.
func loseLogsAfterVotes(t *testing.T, round int32, votes ...cmtproto.SignedMsgType) *quartet {
	q := settle(t)
	for _, stop := range q.stop {
		stop()
	}
	next := q.engines[0].Load().Height() + 1
	for seat, kind := range votes {
		c := q.engines[seat].Load().Config
		signer, err := loadSigner(c)
		if err == nil {
			vote := signedVote(q.net, seat, kind, next, round).ToProto()
			err = errors.Join(signer.SignVote(chainID(q.net.Genesis), vote), os.Truncate(c.settings().Consensus.WalFile(), 0))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	for seat := range q.engines {
		q.start(seat, Config{Dir: q.engines[seat].Load().Dir})
	}
	return q
}
