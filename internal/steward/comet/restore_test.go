package comet

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// "To restore one, put its identity.key in an empty folder, and start it." One of the other three votes twice.
func TestAStewardCanBeRestoredWhileAnotherVotesTwice(t *testing.T) {
	slow.Test(t)
	const checkpointBytes = 10 * blockOverheadBytes
	for _, lying := range []bool{false, true} {
		t.Run(fmt.Sprint("lying=", lying), func(t *testing.T) {
			q := newQuartet(t, checkpointBytes)
			if err := q.sync(0, time.Minute); err != nil {
				t.Fatal(err)
			}
			if lying {
				q.lie(0, q.voteTwice)
			}
			for q.engines[1].Load().Height() < 35 {
				if err := q.sync(1, time.Minute); err != nil {
					t.Fatal(err)
				}
			}
			q.stop[3]()
			q.start(3, Config{Dir: t.TempDir(), CheckpointBytes: checkpointBytes})
			if q.sync(3, 40*time.Second) != nil {
				t.Errorf("after 40 s the restored steward is at block %d, and the others at %d", q.engines[3].Load().Height(), q.engines[1].Load().Height())
			}
		})
	}
}

// Two stewards of four lose their folders in the middle of a block, and are restored from their keys. The others never stop.
func TestTheLedgerGoesOnWhenTwoStewardsAreRestoredAtOnce(t *testing.T) {
	slow.Test(t)
	q := newQuartet(t, 0)
	for seat := range q.engines {
		if err := q.sync(seat, time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	q.awaitIdle()
	for _, seat := range []int{2, 3} {
		q.engines[seat].Load().machine.(*mortal).doomed.Store(true)
	}
	if q.sync(0, 2*time.Second) == nil {
		t.Fatal("two stewards have decided a block")
	}
	q.stop[2]()
	q.stop[3]()
	q.start(2, Config{Dir: t.TempDir()})
	q.start(3, Config{Dir: t.TempDir()})
	if q.sync(0, 40*time.Second) != nil {
		t.Errorf("40 s later all four are running, at blocks %d, %d, %d and %d, and no block is agreed",
			q.engines[0].Load().Height(), q.engines[1].Load().Height(), q.engines[2].Load().Height(), q.engines[3].Load().Height())
	}
}

func TestTheLedgerGoesOnWhenADeadStewardReturnsToARestoredOne(t *testing.T) {
	slow.Test(t)
	q := restoreWhileAnotherIsDead(t)
	time.Sleep(2 * time.Second)
	q.start(3, Config{Dir: q.engines[3].Load().Dir})
	if q.sync(0, time.Minute) != nil {
		t.Errorf("a minute later all are running, and no block is agreed after %d", q.engines[0].Load().Height())
	}
}

// One steward of seven is dead. Another loses its folder after it has voted on the block that the rest are deciding.
func TestTheLedgerGoesOnWhenAStewardIsRestoredWhileAnotherIsDead(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q := newCouncil(t, 7)
	for seat := range q.engines {
		q.start(seat, Config{Dir: t.TempDir(), Found: func() error { return nil }})
	}
	for seat := range q.engines {
		if err := q.sync(seat, time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	q.awaitIdle()
	q.stop[6]()
	q.stop[4]() // only to hold the block open
	q.engines[5].Load().machine.(*mortal).doomed.Store(true)
	if q.sync(0, 2*time.Second) == nil {
		t.Fatal("four stewards have decided a block")
	}
	q.stop[5]()
	q.start(5, Config{Dir: t.TempDir()})
	q.start(4, Config{Dir: q.engines[4].Load().Dir})
	if q.sync(0, time.Minute) != nil || q.sync(5, time.Minute) != nil {
		t.Fatalf("no block is agreed:%v", q)
	}
	q.stop[4]()
	if q.sync(0, time.Minute) != nil {
		t.Errorf("the restored steward does not vote:%v", q)
	}
}

// Of four, that is one too many, so it takes an operator's word that the dead one has decided nothing.
func TestWithoutEndsARestoredStewardsWaitForADeadOne(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q := restoreWhileAnotherIsDead(t)
	q.awaitWait(2, wire.WaitForgetful, 3)
	q.stop[2]()
	q.start(2, Config{Dir: q.engines[2].Load().Dir, Without: q.ids(3)})
	if q.sync(0, time.Minute) != nil {
		t.Errorf("no block is agreed:%v", q)
	}
}

func restoreWhileAnotherIsDead(t *testing.T) *quartet {
	q := newQuartet(t, 0)
	for seat := range q.engines {
		if err := q.sync(seat, time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	q.awaitIdle()
	q.stop[3]()
	q.engines[2].Load().machine.(*mortal).doomed.Store(true)
	if q.sync(0, 2*time.Second) == nil {
		t.Fatal("two stewards have decided a block")
	}
	q.stop[2]()
	q.start(2, Config{Dir: t.TempDir()})
	return q
}

func TestARestoredStewardAndALiarDoNotDecideABlockAgain(t *testing.T) {
	slow.Test(t)
	tryToDecideTwice(t, true)
}

func TestARestoredStewardAndALiarDoNotDecideAgainWhatTheThirdNeverSaw(t *testing.T) {
	slow.Test(t)
	tryToDecideTwice(t, false)
}

// Steward 0 is cut off while the others decide a block, perhaps after it has seen steward 2 vote on that.
// Then 3 is cut off in its turn, 2 loses its folder, and 1 lies: it says that it has decided nothing.
func tryToDecideTwice(t *testing.T, seen bool) {
	t.Parallel()
	q := newQuartet(t, 0)
	for seat := range q.engines {
		if err := q.sync(seat, time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	q.awaitIdle()
	dir := func(seat int) string { return q.engines[seat].Load().Dir }
	q.stop[0]()
	q.stop[1]()
	before, pretended := q.engines[0].Load().Height(), t.TempDir()
	if err := os.CopyFS(pretended, os.DirFS(dir(1))); err != nil {
		t.Fatal(err)
	}
	q.start(1, Config{Dir: dir(1)})
	if err := q.sync(3, time.Minute); err != nil {
		t.Fatal(err)
	}
	decided := q.engines[3].Load().Height()
	for seat := 1; seat < 4; seat++ {
		q.stop[seat]()
	}

	q.start(0, Config{Dir: dir(0)})
	if seen {
		last := signedVote(q.net, 2, cmtproto.PrecommitType, before+1, 0)
		q.shown.Store(last)
		q.deliver(0, signedVote(q.net, 2, cmtproto.PrevoteType, before+1, 0), last)
	}
	q.start(1, Config{Dir: pretended})
	q.start(2, Config{Dir: t.TempDir()})
	if q.sync(0, 30*time.Second) == nil {
		t.Errorf("steward 3 has blocks %d to %d, and steward 0 has agreed on others, up to %d", before+1, decided, q.engines[0].Load().Height())
	}
}

// Two stewards lose their folders in a round that brings no agreement, since one of them was to propose.
func TestTheLedgerGoesOnWhenTwoStewardsAreRestoredInARoundThatFails(t *testing.T) {
	slow.Test(t)
	loseTwoInARoundThatFails(t, func(Config, *types.Vote) string { return t.TempDir() })
}

// As above, but they keep the record of their last vote, and only their data is set aside.
func TestTheLedgerGoesOnWhenTwoStewardsSetTheirDataAsideInARoundThatFails(t *testing.T) {
	slow.Test(t)
	loseTwoInARoundThatFails(t, func(c Config, prevote *types.Vote) string {
		signer, err := loadSigner(c)
		if err == nil {
			err = errors.Join(signer.SignVote(chainID(c.Verifier.Genesis()), prevote.ToProto()), setAside(c))
		}
		if err != nil {
			t.Fatal(err)
		}
		return c.Dir
	})
}

// Remains returns the folder that is left to a steward after its last vote.
func loseTwoInARoundThatFails(t *testing.T, remains func(Config, *types.Vote) string) {
	q := newQuartet(t, 0)
	for seat := range q.engines {
		if err := q.sync(seat, time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	q.awaitIdle()
	rs := q.roundState(0)
	proposer := q.net.Genesis.Stewards.Seat(proof.Key(rs.Validators.Proposer.PubKey.Bytes()))
	lost, kept, next := []int{proposer, (proposer + 1) % 4}, (proposer+2)%4, rs.Height
	for _, seat := range lost {
		q.stop[seat]()
		q.deliver(kept, signedVote(q.net, seat, cmtproto.PrevoteType, next, 0))
	}
	if q.sync(kept, 2*time.Second) == nil {
		t.Fatal("two stewards have decided a block")
	}
	for _, seat := range lost {
		q.start(seat, Config{Dir: remains(q.engines[seat].Load().Config, signedVote(q.net, seat, cmtproto.PrevoteType, next, 0))})
	}
	if q.sync(kept, 40*time.Second) != nil {
		t.Errorf("40 s later all four are running, and block %d is not agreed:%v", next, q)
	}
}

func TestAStewardVotesAgainOnlyIfNoDecisionCanBeHiddenFromIt(t *testing.T) {
	net := prooftest.New(3, 4)
	e := New(Config{Identity: net.Stewards[0], Verifier: net.Verifier()}, nil)
	holding := func(round int32, step cstypes.RoundStepType, lockedRound int32) report {
		rs := &cstypes.RoundState{Height: 7, Round: round, Step: step, LockedRound: lockedRound}
		return report{Progress: &wire.Progress{Voting: true, Lock: lockAfter(rs, &types.Vote{Height: 7, Round: 1})}}
	}
	locked, free, early := holding(1, cstypes.RoundStepPrecommit, 1), holding(2, cstypes.RoundStepPrevote, -1), holding(1, cstypes.RoundStepPrevote, -1)
	unaware := report{Progress: &wire.Progress{Voting: true, Lock: lockAfter(&cstypes.RoundState{Height: 7, Round: 1, Step: cstypes.RoundStepPrevote, LockedRound: -1}, nil)}}
	e.stuckAt = 7
	alike := report{Progress: &wire.Progress{SitsOut: true, Forgot: 7}}
	forgetful, starting := report{Progress: &wire.Progress{SitsOut: true}}, report{Progress: new(wire.Progress)}
	for name, c := range map[string]struct {
		reports []report
		want    bool
	}{
		"all who remember have one lock":              {[]report{locked, locked, forgetful}, true},
		"nobody has a lock":                           {[]report{free, free, free}, true},
		"one that does not answer may have decided":   {[]report{free, free}, false},
		"one has a lock, and a liar may have decided": {[]report{locked, free, free}, false},
		"they may yet lock in the forgotten round":    {[]report{early, early, forgetful}, false},
		"one has not seen the vote, and may yet lock": {[]report{free, free, unaware}, false},
		"two have forgotten, and one does not answer": {[]report{free, forgetful}, false},
		"one has yet to read its own lock":            {[]report{free, free, starting}, false},
		"one more has forgotten this very block":      {[]report{locked, free, alike}, false},
		"three have, so no rule could stop a liar":    {[]report{locked, alike, alike}, true},
		"three have, and the fourth does not answer":  {[]report{alike, alike}, false},
		"two lag, and the third may be lying":         {[]report{free, forgetful, forgetful}, false},
	} {
		if got := e.mayResume(c.reports); got != c.want {
			t.Errorf("%s: voting again is %v", name, got)
		}
	}
}
