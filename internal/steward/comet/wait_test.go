package comet

import (
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestWhoseAnswersAStewardWaitsForAtItsStart(t *testing.T) {
	for name, c := range map[string]struct {
		others    string // v votes, s has just started, - is silent, x is silent and excused
		forgetful bool
		want      wire.Wait
	}{
		"all have just started":                     {"sss", true, wire.NoWait},
		"three have just started":                   {"ss-", false, wire.WaitForAll},
		"the one that votes may be lying":           {"vs-", false, wire.WaitForAll},
		"the fourth is excused":                     {"ssx", true, wire.NoWait},
		"it restarts while one is dead":             {"vv-", false, wire.NoWait},
		"it is restored while one is dead":          {"vv-", true, wire.WaitForgetful},
		"no excuse makes a quorum":                  {"vxx", false, wire.WaitForQuorum},
		"of seven, it is restored and one is dead":  {"vvvvv-", true, wire.NoWait},
		"of seven, it is restored and two are dead": {"vvvv--", true, wire.WaitForgetful},
		"of seven, two that vote may be lying":      {"vvsss-", false, wire.WaitForAll},
		"of seven, one of two is excused":           {"ssssx-", false, wire.WaitForAll},
	} {
		net := networkOf(len(c.others) + 1)
		e := New(Config{Identity: net.Stewards[0], Verifier: net.Verifier()}, nil)
		h := hearing{forgetful: c.forgetful, excusing: true}
		for i, other := range e.colleagues() {
			switch state := c.others[i]; state {
			case 'v', 's':
				h.reports = append(h.reports, report{other.Contact, &wire.Progress{Voting: state == 'v'}})
			case 'x':
				e.Without = append(e.Without, other.ID)
			}
		}
		h.quorum = len(h.reports)+1 >= net.Genesis.Stewards.Quorum()
		if got := e.mustWait(h); got != c.want {
			t.Errorf("%s: its wait is %d, want %d", name, got, c.want)
		}
	}
}

func TestOnlyItsOwnSignatureShowsAStewardThatItIsABackup(t *testing.T) {
	net := prooftest.New(3, 4)
	e := New(Config{Dir: t.TempDir(), Identity: net.Stewards[0], Verifier: net.Verifier()}, nil)
	last := &privval.FilePVLastSignState{Height: 7, Step: stepOf(cmtproto.PrecommitType)}
	for name, c := range map[string]struct {
		shown *wire.Progress
		want  bool
	}{
		"the block that it signed last":   {commitEvidence(net, 7, 0, 1, 2), false},
		"a later block, without its vote": {commitEvidence(net, 9, 1, 2, 3), false},
		"a later block, with its vote":    {commitEvidence(net, 9, 0, 1, 2), true},
		"its vote on the next block":      {voteEvidence(signedVote(net, 0, cmtproto.PrevoteType, 8, 0)), true},
	} {
		if got := e.hasForgotten(last, []report{{Progress: c.shown}}); got != c.want {
			t.Errorf("shown %s, that it has forgotten is %v", name, got)
		}
	}
}

// Those who answer may not have seen its votes on that block, and a liar may hold a commit that they are in.
func TestAForgetfulStewardSitsOutTheBlockAfterTheLastThatItIsShown(t *testing.T) {
	net := prooftest.New(3, 4)
	e := New(Config{Dir: t.TempDir(), Identity: net.Stewards[0], Verifier: net.Verifier(), Log: slog.New(slog.DiscardHandler)}, nil)
	reports := []report{{Progress: commitEvidence(net, 9, 1, 2, 3)}}
	e.noteCommits(reports)
	if e.restrain(new(privval.FilePVLastSignState), false, true, reports); e.abstainsUpTo.Load() != 10 {
		t.Errorf("it sits out up to block %d, want 10", e.abstainsUpTo.Load())
	}
}

func (q *quartet) ids(seats ...int) (ids []proof.Key) {
	for _, seat := range seats {
		ids = append(ids, q.net.Stewards[seat].Key())
	}
	return ids
}

// awaitWait waits until a steward says why it waits, and for whom.
func (q *quartet) awaitWait(seat int, why wire.Wait, missing ...int) {
	q.Helper()
	for start := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		w := q.engines[seat].Load().Waiting()
		if w.Wait == why && slices.Equal(w.Missing, q.ids(missing...)) {
			return
		} else if time.Since(start) > 30*time.Second {
			q.Fatalf("steward %d says %+v:%v", seat, w, q)
		}
	}
}

// backUpAndGoOn backs up all four stewards, has them agree on a dozen more blocks, and stops them.
// It returns the backups, their last block, and the last block of all.
func backUpAndGoOn(t *testing.T) (q *quartet, backups [4]string, backedUp, end int64) {
	q = settle(t)
	for seat := range q.engines {
		q.stop[seat]()
		backups[seat] = t.TempDir()
		if err := os.CopyFS(backups[seat], os.DirFS(q.engines[seat].Load().Dir)); err != nil {
			t.Fatal(err)
		}
	}
	backedUp = q.engines[0].Load().Height()
	for seat := range q.engines {
		q.start(seat, Config{Dir: q.engines[seat].Load().Dir})
	}
	for q.engines[0].Load().Height() < backedUp+12 {
		if err := q.sync(0, time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	q.awaitIdle()
	for seat := range q.engines {
		q.stop[seat]()
	}
	return q, backups, backedUp, q.engines[0].Load().Height()
}

// lastSigned returns the block of a steward's last signature, as its disk has it.
func (q *quartet) lastSigned(seat int) int64 {
	signer, err := loadSigner(q.engines[seat].Load().Config)
	if err != nil {
		q.Fatal(err)
	}
	return signer.LastSignState.Height
}

// goOnOnlyAfter wants the ledger to go on, and nobody to vote meanwhile on a block that the backups lacked.
func (q *quartet) goOnOnlyAfter(backedUp, end int64) {
	q.Helper()
	done := make(chan error)
	go func() { done <- q.sync(0, time.Minute) }()
	for failed := false; ; time.Sleep(time.Millisecond) {
		for seat := 1; seat < 4 && !failed; seat++ {
			if signed := q.lastSigned(seat); backedUp < signed && signed <= end {
				failed = true
				q.Errorf("steward %d has voted on block %d, and the ledger ended at %d", seat, signed, end)
			}
		}
		select {
		case err := <-done:
			if err != nil {
				q.Errorf("no block is agreed:%v", q)
			}
			return
		default:
		}
	}
}

// No epoch gives them away. The fourth holds a vote on the next block that one of them has forgotten.
func TestThreeBackupsWaitForTheFourthSteward(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q, backups, backedUp, end := backUpAndGoOn(t)
	for seat := 1; seat < 4; seat++ {
		q.start(seat, Config{Dir: backups[seat]})
	}
	if q.sync(1, 5*time.Second) == nil {
		t.Fatalf("steward 0 has blocks up to %d, and the others have agreed on another block %d", end, backedUp+1)
	}
	q.awaitWait(1, wire.WaitForAll, 0)
	q.shown.Store(signedVote(q.net, 1, cmtproto.PrevoteType, end+1, 0))
	q.start(0, Config{Dir: q.engines[0].Load().Dir})
	q.deliver(0, q.shown.Load())
	q.goOnOnlyAfter(backedUp, end)
}

// All four are backups, which only an epoch shows. Then one gets its whole folder back, and hands out its blocks.
func TestRestoredStewardsDoNotVoteAgainOnTheBlocksAfterTheLastEpoch(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q, backups, backedUp, end := backUpAndGoOn(t)
	whole := q.engines[0].Load().Dir
	q.witnessed = backedUp + 3
	for seat := range q.engines {
		q.start(seat, Config{Dir: backups[seat]})
	}
	for seat := range q.engines {
		q.awaitWait(seat, wire.WaitForLedger)
	}
	q.stop[0]()
	q.deaf[0].Store(true) // so for a while it does not say where its blocks end
	q.start(0, Config{Dir: whole})
	if q.sync(1, 3*time.Second) == nil {
		t.Fatal("a block is agreed, and nobody has said where the ledger ends")
	}
	for seat := 1; seat < 4; seat++ { // nor does a power cut make them forget that
		q.stop[seat]()
	}
	for seat := 1; seat < 4; seat++ {
		q.start(seat, Config{Dir: backups[seat]})
	}
	q.awaitWait(1, wire.WaitForAll, 0)
	q.deaf[0].Store(false)
	q.goOnOnlyAfter(backedUp, end)
}

// One of the three that were restored is dead. The one with the whole ledger holds a vote on the next block that another has forgotten.
func TestRestoredStewardsGoOnWithOneThatHasTheWholeLedger(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q, backups, backedUp, end := backUpAndGoOn(t)
	q.witnessed, backups[0] = backedUp+3, q.engines[0].Load().Dir
	q.shown.Store(signedVote(q.net, 1, cmtproto.PrevoteType, end+1, 0))
	for seat := range 3 {
		q.start(seat, Config{Dir: backups[seat], Without: q.ids(3)})
	}
	q.deliver(0, q.shown.Load())
	if q.sync(0, time.Minute) != nil {
		t.Errorf("no block is agreed:%v", q)
	}
	if without := q.engines[1].Load().WentWithout(); !slices.Equal(without, q.ids(3)) {
		t.Errorf("it says that it went without %v", without)
	}
}

// A copy of a folder that was made before the first block can found a ledger too.
func TestFoundersWhoStartOneAfterAnotherWaitForTheLast(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q := newCouncil(t, 4)
	found := func(seat int) { q.start(seat, Config{Dir: t.TempDir(), Found: func() error { return nil }}) }
	found(0)
	q.awaitWait(0, wire.WaitForQuorum, 1, 2, 3)
	found(1)
	found(2)
	q.awaitWait(0, wire.WaitForAll, 3)
	found(3)
	if q.sync(3, time.Minute) != nil {
		t.Errorf("no block is agreed:%v", q)
	}
}

// Two stewards' precommits have come from a second history, so nobody holds the prevotes before them.
func TestTheLedgerGoesOnAfterForgottenPrecommitsWithoutPrevotes(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for number := range int32(2) {
		q := settle(t)
		for seat := 1; seat < 4; seat++ {
			q.stop[seat]()
		}
		next := q.engines[0].Load().Height() + 1
		if q.sync(0, time.Second) == nil { // which begins the round
			t.Fatal("one steward has decided a block")
		}
		q.deliver(0, signedVote(q.net, 2, cmtproto.PrecommitType, next, number), signedVote(q.net, 3, cmtproto.PrecommitType, next, number))
		q.await(0, func(*Engine) bool {
			return lastVoteBy(q.roundState(0), q.net.Stewards[3].Key()) != nil
		})
		for seat := 1; seat < 4; seat++ {
			q.start(seat, Config{Dir: t.TempDir()})
		}
		if q.sync(0, 2*time.Minute) != nil {
			t.Fatalf("after precommits in round %d, no block is agreed:%v", number, q)
		}
	}
}
