package comet

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestAStewardRemembersAfterARestartWhereItWasShownTheLedgerToEnd(t *testing.T) {
	net := prooftest.New(3, 4)
	with, without := commitEvidence(net, 9, 0, 1, 2), commitEvidence(net, 9, 1, 2, 3)
	prevote, precommit := stepOf(cmtproto.PrevoteType), stepOf(cmtproto.PrecommitType)
	for name, c := range map[string]struct {
		shown  *wire.Progress
		height int64 // of its last signature
		step   int8
		then   func(file string) error
		want   int64
	}{
		"it has only its key":                    {shown: with, want: 9},
		"it has a backup":                        {shown: with, height: 3, step: precommit, want: 9},
		"the backup is from the last block":      {shown: with, height: 9, step: prevote, want: 9},
		"it may be needed for the last block":    {shown: without, height: 3, step: precommit, want: 8},
		"it remembers its vote":                  {shown: with, height: 9, step: precommit},
		"it has voted since":                     {shown: with, height: 10, step: prevote},
		"a liar names a far block":               {shown: commitEvidence(net, 1000, 1), want: 1},
		"an operator has given up on the blocks": {shown: with, then: os.Remove},
		"the file is damaged":                    {shown: with, then: func(file string) error { return os.Truncate(file, 100) }},
	} {
		config := Config{Dir: t.TempDir(), Identity: net.Stewards[0], Verifier: net.Verifier(), Log: slog.New(slog.DiscardHandler)}
		New(config, nil).noteCommits([]report{{Progress: c.shown}})
		New(config, nil).noteCommits([]report{{Progress: commitEvidence(net, 2, 1, 2, 3)}}) // by others who were restored
		if c.then != nil {
			if err := c.then(filepath.Join(config.Dir, "shown")); err != nil {
				t.Fatal(err)
			}
		}
		e := New(config, nil)
		if e.restrain(&privval.FilePVLastSignState{Height: c.height, Step: c.step}, false, false, nil); e.abstainsUpTo.Load() != c.want {
			t.Errorf("%s: it sits out up to block %d, want %d", name, e.abstainsUpTo.Load(), c.want)
		}
	}
}

func TestAStewardThatCannotSaveACommitStillSitsOutItsBlock(t *testing.T) {
	net := prooftest.New(3, 4)
	e := New(Config{Dir: filepath.Join(os.DevNull, "consensus"), Identity: net.Stewards[0], Verifier: net.Verifier(), Log: slog.New(slog.DiscardHandler)}, nil)
	e.noteCommits([]report{{Progress: commitEvidence(net, 9, 1, 2, 3)}})
	if e.restrain(new(privval.FilePVLastSignState), false, false, nil); e.abstainsUpTo.Load() != 9 {
		t.Errorf("it sits out up to block %d, want 9", e.abstainsUpTo.Load())
	}
}

func TestAStewardSitsOutABlockThatItWasShownBeforeConsensusStartedAgain(t *testing.T) {
	net := prooftest.New(3, 4)
	e := New(Config{Dir: t.TempDir(), Identity: net.Stewards[0], Verifier: net.Verifier(), Log: slog.New(slog.DiscardHandler)}, nil)
	e.noteCommits([]report{{Progress: commitEvidence(net, 9, 1, 2, 3)}, {Progress: commitEvidence(net, 1000, 1)}})
	if e.restrain(&privval.FilePVLastSignState{Height: 3}, false, false, nil); e.abstainsUpTo.Load() != 9 {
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
	if e.restrain(&last, false, false, reports); last.Height != 10 || last.Round != 2 || last.Step != stepOf(cmtproto.PrecommitType) {
		t.Errorf("it goes on from %d/%d/%d, and has precommitted in round 2 of block 10", last.Height, last.Round, last.Step)
	}
}
