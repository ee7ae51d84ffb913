package comet

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// restoreBehindAnEpoch stops all four stewards, and starts the last three from backups. Steward 0 has the
// whole ledger, which ends at the block that is returned, well after that of the last epoch.
func restoreBehindAnEpoch(t *testing.T) (q *quartet, end int64) {
	q = settle(t)
	var backups [4]string
	for seat := range q.engines {
		q.stop[seat]()
		backups[seat] = t.TempDir()
		if err := os.CopyFS(backups[seat], os.DirFS(q.engines[seat].Load().Dir)); err != nil {
			t.Fatal(err)
		}
	}
	epoch := q.engines[0].Load().Height() + 3
	for seat := range q.engines {
		q.start(seat, Config{Dir: q.engines[seat].Load().Dir})
	}
	for q.engines[0].Load().Height() < epoch+10 {
		if err := q.sync(0, time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	q.awaitIdle()
	for seat := range q.engines {
		q.stop[seat]()
	}
	q.witnessed = epoch
	for seat := 1; seat < 4; seat++ {
		q.start(seat, Config{Dir: backups[seat]})
	}
	return q, q.engines[0].Load().Height()
}

// lastSigned returns the block of a steward's last signature, as its disk has it.
func (q *quartet) lastSigned(seat int) int64 {
	signer, err := loadSigner(q.engines[seat].Load().Config)
	if err != nil {
		q.Fatal(err)
	}
	return signer.LastSignState.Height
}

// The steward with the whole ledger hands out its blocks, but for a while it does not say where they end.
func TestRestoredStewardsDoNotVoteAgainOnTheBlocksAfterTheLastEpoch(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q, end := restoreBehindAnEpoch(t)
	for seat := 1; seat < 4; seat++ {
		q.await(seat, func(*Engine) bool { return true })
	}
	q.deaf[0].Store(true)
	q.start(0, Config{Dir: q.engines[0].Load().Dir})
	for seat := 1; seat < 4; seat++ {
		q.await(seat, func(e *Engine) bool {
			if signed := q.lastSigned(seat); signed > q.witnessed {
				t.Fatalf("steward %d has voted on block %d, and has not been told that the ledger ends at %d", seat, signed, end)
			}
			return e.Height() >= end
		})
	}
	for seat := 1; seat < 4; seat++ { // nor does a power cut make them forget that
		q.stop[seat]()
	}
	for seat := 1; seat < 4; seat++ {
		q.start(seat, Config{Dir: q.engines[seat].Load().Dir})
	}
	for seat := 1; seat < 4; seat++ {
		if q.await(seat, func(*Engine) bool { return true }); !q.engines[seat].Load().doubts() {
			t.Errorf("after a restart, steward %d takes the end of its blocks for the end of the ledger", seat)
		}
	}
	q.deaf[0].Store(false)
	if q.sync(0, time.Minute) != nil {
		t.Errorf("no block is agreed:%v", q)
	}
}

// One of the three dies. The steward with the whole ledger holds a vote on the next block that another has forgotten.
func TestRestoredStewardsGoOnWithOneThatHasTheWholeLedger(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q, end := restoreBehindAnEpoch(t)
	for seat := 1; seat < 4; seat++ {
		q.await(seat, func(*Engine) bool { return true })
	}
	q.shown.Store(signedVote(q.net, 1, cmtproto.PrevoteType, end+1, 0))
	q.start(0, Config{Dir: q.engines[0].Load().Dir})
	q.stop[3]()
	if q.sync(0, time.Minute) != nil {
		t.Errorf("no block is agreed:%v", q)
	}
}

// Otherwise a later start of all the stewards, with one of them dead, would find all the rest stale.
func TestAStewardIsStaleOnlyUntilItsNextSignature(t *testing.T) {
	net := prooftest.New(3, 4)
	c := Config{Dir: t.TempDir(), Identity: net.Stewards[0], Verifier: net.Verifier(), Log: slog.New(slog.DiscardHandler)}
	if err := os.Mkdir(filepath.Join(c.Dir, "data"), 0o700); err != nil {
		t.Fatal(err)
	}
	doubts := func(c Config, witnessed int64) bool {
		m := &mortal{witnessed: witnessed}
		m.engine = New(c, m)
		m.engine.checkStanding()
		return m.engine.doubts()
	}
	if doubts(c, 0) || !doubts(c, 5) || !doubts(c, 0) {
		t.Error("it should be stale from when it is behind an epoch")
	}
	other := c
	if other.Identity = net.Stewards[1]; doubts(other, 0) {
		t.Error("a copy of its data makes another steward stale")
	}
	doubts(c, 5)
	signer, err := loadSigner(c)
	if err == nil {
		err = signer.SignVote(chainID(net.Genesis), signedVote(net, 0, cmtproto.PrevoteType, 9, 0).ToProto())
	}
	if err != nil || doubts(c, 0) {
		t.Errorf("it is stale though it has voted since: %v", err)
	}
}

func TestAStewardSitsOutABlockThatItWasShownBeforeConsensusStartedAgain(t *testing.T) {
	net := prooftest.New(3, 4)
	e := New(Config{Dir: t.TempDir(), Identity: net.Stewards[0], Verifier: net.Verifier(), Log: slog.New(slog.DiscardHandler)}, nil)
	e.noteCommits([]report{{Progress: commitEvidence(net, 9, 1, 2, 3)}, {Progress: commitEvidence(net, 1000, 1)}})
	if e.restrain(&privval.FilePVLastSignState{Height: 3}, false, nil); e.abstainsUpTo.Load() != 9 {
		t.Errorf("it sits out up to block %d, want 9", e.abstainsUpTo.Load())
	}
}

// To sit out the blocks before the one that it resumes must not take a steward back to that block's first round.
func TestAStewardThatResumesABlockDoesNotRepeatItsForgottenVote(t *testing.T) {
	net := prooftest.New(3, 4)
	e := New(Config{Dir: t.TempDir(), Identity: net.Stewards[0], Verifier: net.Verifier(), Log: slog.New(slog.DiscardHandler)}, nil)
	p := commitEvidence(net, 9, 0, 1, 2)
	p.Vote, p.Lock = voteEvidence(signedVote(net, 0, cmtproto.PrecommitType, 10, 2)).Vote, proof.Hash{1}
	reports := []report{{Progress: p}, {Progress: p}, {Progress: p}}
	e.stuckAt = 10
	e.noteCommits(reports)
	var last privval.FilePVLastSignState
	if e.restrain(&last, false, reports); last.Height != 10 || last.Round != 2 || last.Step != stepOf(cmtproto.PrecommitType) {
		t.Errorf("it goes on from %d/%d/%d, and has precommitted in round 2 of block 10", last.Height, last.Round, last.Step)
	}
}
