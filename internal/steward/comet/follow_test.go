package comet

import (
	"errors"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestTheLedgerGoesOnWhenTwoLogsAreLostAndTheOtherLocksDiffer(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	forgetWhileLocksDiffer(settle(t), nil, 20*time.Second)
}

// That is how a power cut in the middle of a block can leave them, once stewards are restored.
func TestTheLedgerGoesOnWhenTwoAreRestoredAndTheOtherLocksDiffer(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q := settle(t)
	var backups []string
	for seat, stop := range q.stop {
		stop()
		dir := q.engines[seat].Load().Dir
		if backups = append(backups, t.TempDir()); os.CopyFS(backups[seat], os.DirFS(dir)) != nil {
			t.Fatal("no backup")
		}
		q.start(seat, Config{Dir: dir})
		q.await(seat, func(*Engine) bool { return true })
	}
	if q.sync(0, time.Minute) != nil {
		t.Fatalf("no block is agreed:%v", q)
	}
	q.awaitIdle()
	forgetWhileLocksDiffer(q, backups, time.Minute)
}

// Two stewards prevote and precommit, and then lose their logs or come back from backups. One of their
// prevotes makes a quorum for the block, and comes in time for one of the others, and too late for the second.
func forgetWhileLocksDiffer(q *quartet, backups []string, patience time.Duration) {
	rs := q.roundState(0)
	free := q.net.Genesis.Stewards.Seat(proof.Key(rs.Validators.Proposer.PubKey.Bytes()))
	locked, against, inFavour := (free+1)%4, (free+2)%4, (free+3)%4
	// A backup is given away by its vote: the one against on this block, and the one in favour on the last.
	if !q.engines[inFavour].Load().forgottenIn(new(privval.FilePVLastSignState), q.engines[free].Load().disk.blocks().LoadSeenCommit(rs.Height-1)) {
		against, inFavour = inFavour, against
	}
	q.stop[against]()
	q.stop[inFavour]()
	if q.sync(free, 2*time.Second) == nil {
		q.Fatal("two stewards have decided a block")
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
			q.Fatal(err)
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
		dir := q.engines[seat].Load().Dir
		if backups != nil && seat != locked {
			dir = backups[seat]
		}
		q.start(seat, Config{Dir: dir})
	}
	q.deliver(locked, late)
	if q.sync(free, patience) != nil {
		q.Errorf("all four stewards run, and agree on no block:%v", q)
	}
}

func TestAStewardFollowsOnlyIfAllWhoCouldHoldALockAreItsLeaders(t *testing.T) {
	net := prooftest.New(3, 4)
	e := New(Config{Identity: net.Stewards[0], Verifier: net.Verifier()}, nil)
	e.stuckAt = 7
	voting, starting, out, follows := wire.Progress{Voting: true, Forgot: 3}, wire.Progress{}, wire.Progress{SitsOut: true, Forgot: 7}, wire.Progress{Voting: true, Forgot: 7}
	for name, c := range map[string]struct {
		said    []wire.Progress
		leaders int // the first so many
	}{
		"all remember":                   {[]wire.Progress{voting, voting, voting}, 3},
		"another sits out":               {[]wire.Progress{voting, voting, out}, 2},
		"another has gone on already":    {[]wire.Progress{voting, voting, follows}, 2},
		"one does not answer":            {[]wire.Progress{voting, voting}, 0},
		"one has yet to read its record": {[]wire.Progress{voting, voting, starting}, 0},
		"the only leader could be lying": {[]wire.Progress{voting, out, out}, 0},
	} {
		var reports []report
		var want []proof.Key
		for i := range c.said {
			other := net.Genesis.Stewards[i+1]
			reports, want = append(reports, report{other.Contact, &c.said[i]}), append(want, other.ID)
		}
		if got := e.leadersAmong(reports); !slices.Equal(got, want[:c.leaders]) {
			t.Errorf("%s: it follows %v", name, got)
		}
	}
}

// One leader may be locked on a block that was decided, and the other may lie.
func TestAFollowerHelpsNoQuorumThatALeaderIsNotIn(t *testing.T) {
	net := prooftest.New(3, 4)
	engine := func(seat int) *Engine {
		return New(Config{Identity: net.Stewards[seat], Verifier: net.Verifier()}, nil)
	}
	e, chain, leaders := engine(0), chainID(net.Genesis), []proof.Key{net.Stewards[1].Key(), net.Stewards[2].Key()}
	e.following.Store(&following{7, leaders})
	own := signedVote(net, 0, cmtproto.PrevoteType, 7, 0)
	if err := (&signer{engine: e}).SignVote(chain, own.ToProto()); !errors.Is(err, errFollows) {
		t.Errorf("a prevote of CometBFT's own choice gives: %v", err)
	}
	if filler := e.blankVote(cmtproto.PrevoteType, own).BlockID; filler.IsZero() || filler.Equals(engine(3).withheld()) {
		t.Errorf("in a round that it has skipped it prevotes for %v, which others may too", filler)
	}
	state, _ := diskOf(t, net.Genesis.Stewards).states().Load()
	decided, other, none := own.BlockID, engine(2).withheld(), types.BlockID{}
	for _, c := range []struct {
		cast       []types.BlockID // by stewards 1, 2 and 3
		lock, want types.BlockID
		due        bool
	}{
		{[]types.BlockID{decided}, none, none, false},
		{[]types.BlockID{decided, decided, other}, none, decided, true},
		{[]types.BlockID{decided, other, other}, none, e.withheld(), true},
		{[]types.BlockID{decided, none, none}, none, e.withheld(), true},
		{[]types.BlockID{none, none}, none, none, true},
		// Two followers and the liar have decided a block, and the honest leader has missed that.
		{[]types.BlockID{other, other}, decided, e.withheld(), true},
		{[]types.BlockID{none, none}, decided, e.withheld(), true},
		{[]types.BlockID{decided, decided}, decided, decided, true},
	} {
		prevotes := types.NewVoteSet(chain, 7, 0, cmtproto.PrevoteType, state.Validators)
		for i, block := range c.cast {
			vote := signedVote(net, i+1, cmtproto.PrevoteType, 7, 0)
			vote.BlockID = block
			vote.ValidatorIndex, _ = state.Validators.GetByAddress(vote.ValidatorAddress)
			vote.Signature, _ = privateKey(net.Stewards[i+1]).Sign(types.VoteSignBytes(chain, vote.ToProto()))
			if _, err := prevotes.AddVote(vote); err != nil {
				t.Fatal(err)
			}
		}
		if got, due := e.choice(prevotes, leaders, c.lock.Hash); due != c.due || !got.Equals(c.want) {
			t.Errorf("after %v, and locked on %v, it prevotes for %v: %v", c.cast, c.lock, got, due)
		}
	}
}

// A liar can keep the block undecided until the follower restarts. By then that has a record of its votes, and a log that leads to it.
func TestAFollowerThatRestartsDoesNotVoteFreely(t *testing.T) {
	net := prooftest.New(3, 4)
	c := Config{Identity: net.Stewards[0], Verifier: net.Verifier(), Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
	var reports []report
	for i, other := range net.Genesis.Stewards[1:] {
		reports = append(reports, report{other.Contact, &wire.Progress{Voting: true, Lock: proof.Hash{1, byte(i)}}})
	}
	e := New(c, nil)
	e.stuckAt = 7
	if e.restrain(&privval.FilePVLastSignState{Height: 7}, true, false, reports); e.leadersAt(7) == nil || e.abstainsUpTo.Load() != 0 {
		t.Fatal("it does not follow")
	}
	for voted, want := range map[int64]int64{7: 7, 8: 0} {
		e = New(c, nil)
		if e.restrain(&privval.FilePVLastSignState{Height: voted, Round: 2}, false, false, reports); e.abstainsUpTo.Load() != want {
			t.Errorf("after a vote on block %d and a restart it sits out up to %d, want %d", voted, e.abstainsUpTo.Load(), want)
		}
	}
}
