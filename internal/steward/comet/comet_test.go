package comet

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/internal/wire/rpc/rpctest"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// Consensus itself is tested through package steward, on real connections.

func signedVote(net *prooftest.Network, seat int, kind cmtproto.SignedMsgType, height int64, round int32) *types.Vote {
	key, hash := privateKey(net.Stewards[seat]), make([]byte, 32)
	vote := &types.Vote{
		Type: kind, Height: height, Round: round, ValidatorAddress: key.PubKey().Address(), Timestamp: net.Now.Std(),
		BlockID: types.BlockID{Hash: hash, PartSetHeader: types.PartSetHeader{Total: 1, Hash: hash}},
	}
	vote.Signature, _ = key.Sign(types.VoteSignBytes(chainID(net.Genesis), vote.ToProto()))
	return vote
}

func voteEvidence(v *types.Vote) *wire.Progress {
	b, _ := v.ToProto().Marshal()
	return &wire.Progress{Vote: b}
}

func commitEvidence(net *prooftest.Network, height int64, seats ...int) *wire.Progress {
	commit := &types.Commit{Height: height}
	for _, seat := range seats {
		vote := signedVote(net, seat, cmtproto.PrecommitType, height, 0)
		commit.BlockID, commit.Signatures = vote.BlockID, append(commit.Signatures, vote.CommitSig())
	}
	b, _ := commit.ToProto().Marshal()
	return &wire.Progress{Commit: b}
}

func TestStewardAbstainsWhereverItMayHaveVotedAndOnlyThere(t *testing.T) {
	net := prooftest.New(3, 4)
	e := New(Config{Identity: net.Stewards[0], Verifier: net.Verifier()}, nil)
	last := &privval.FilePVLastSignState{Height: 7, Round: 1, Step: 2} // a prevote
	const prevote, precommit = cmtproto.PrevoteType, cmtproto.PrecommitType
	for _, c := range []struct {
		name  string
		shown *wire.Progress
		want  int64
	}{
		{"nothing", new(wire.Progress), 0},
		{"the vote that it remembers", voteEvidence(signedVote(net, 0, prevote, 7, 1)), 0},
		{"an earlier vote", voteEvidence(signedVote(net, 0, precommit, 7, 0)), 0},
		{"its next vote", voteEvidence(signedVote(net, 0, precommit, 7, 1)), 7},
		{"its vote on a later block", voteEvidence(signedVote(net, 0, prevote, 9, 0)), 9},
		{"another's vote", voteEvidence(signedVote(net, 1, prevote, 9, 0)), 0},
		{"a later decided block", commitEvidence(net, 9, 1, 2, 3), 9},
		{"a block with too few votes", commitEvidence(net, 9, 1, 2), 0},
		{"one vote three times", commitEvidence(net, 9, 1, 1, 1), 0},
	} {
		if got := e.forgottenUpTo(last, c.shown); got != c.want {
			t.Errorf("shown %s, it abstains up to %d, want %d", c.name, got, c.want)
		}
	}
}

func TestStewardAbstainsAfterTheLastCouncilsLastBlock(t *testing.T) {
	net := prooftest.New(3, 4)
	s := proof.Succession{From: 2, Stewards: slices.Clone(net.Genesis.Stewards)}
	s.Stewards[3].ID = prooftest.Secret("heir").Key()
	for i, steward := range net.Stewards[:3] {
		s.Retiring.Add(i, steward.Sign(s.Digest(net.Genesis.Network)))
	}
	e := New(Config{Identity: net.Stewards[0], Verifier: net.Verifier()}, nil)
	if err := e.Verifier.Follow([]proof.Succession{s}); err != nil {
		t.Fatal(err)
	}
	if got := e.forgottenUpTo(new(privval.FilePVLastSignState), commitEvidence(net, 9, 1, 2, 3)); got != 9 {
		t.Errorf("it abstains up to %d, want 9", got)
	}
}

func TestDamagedCheckpointGivesWayToTheOneBefore(t *testing.T) {
	dir := checkpointsIn(t.TempDir())
	for height := range int64(3) {
		if err := dir.save(&checkpoint{position: position{book: book{Height: 9 + height}}, Snapshot: []byte("ledger")}); err != nil {
			t.Fatal(err)
		}
	}
	kept := dir.list()
	if len(kept) != 2 || kept[0].Height != 11 {
		t.Fatalf("kept %+v, want blocks 11 and 10", kept)
	}
	if err := os.Truncate(dir.path(kept[0]), 20); err != nil {
		t.Fatal(err)
	}
	if cp, err := dir.newest(slog.New(slog.DiscardHandler)); err != nil || cp.Height != 10 {
		t.Errorf("got %+v, %v; want block 10", cp, err)
	}
}

// Without a checkpoint the blocks after it lead on from nothing, and are removed.
func TestCheckpointsThatCannotBeListedCostNoBlocks(t *testing.T) {
	net := prooftest.New(3, 4)
	e := New(Config{Dir: t.TempDir(), Identity: net.Stewards[0], Verifier: net.Verifier(), Log: slog.New(slog.DiscardHandler)}, new(mortal))
	if err := os.WriteFile(string(e.checkpoints), nil, 0o600); err != nil { // any error but its absence will do
		t.Fatal(err)
	}
	if d, err := (&application{Engine: e}).open(func(error) {}); err == nil {
		d.close()
		t.Error("it has gone back to genesis")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(codec.Encode(&bundle{unsignedBundle: unsignedBundle{Txs: [][]byte{{1}, {2, 3}}}}))
	f.Add(codec.Encode(&checkpoint{position: position{book: book{Height: 5}, Held: []*bundle{{}}}, Snapshot: []byte{2}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, v := range []codec.Value{new(bundle), new(checkpoint)} {
			if codec.Decode(b, v) == nil && !bytes.Equal(codec.Encode(v), b) {
				t.Errorf("%T has two encodings", v)
			}
		}
	})
}

func FuzzProgress(f *testing.F) {
	net := prooftest.New(3, 4)
	e := New(Config{Identity: proof.NewSecret(), Verifier: net.Verifier()}, nil)
	f.Add(voteEvidence(signedVote(net, 1, cmtproto.PrevoteType, 9, 0)).Vote, commitEvidence(net, 9, 1, 2).Commit)
	f.Fuzz(func(t *testing.T, vote, commit []byte) {
		if height := e.forgottenUpTo(new(privval.FilePVLastSignState), &wire.Progress{Vote: vote, Commit: commit}); height != 0 {
			t.Errorf("silenced up to block %d without the keys", height)
		}
	})
}

func TestOnlyTheOldestFilesOfMessagesAreRemoved(t *testing.T) {
	dir := t.TempDir()
	head := config.DefaultConfig().SetRoot(dir).Consensus.WalFile()
	if err := os.MkdirAll(filepath.Dir(head), 0o700); err != nil {
		t.Fatal(err)
	}
	stays := map[string]bool{"": true, ".CORRUPTED": true, ".007": false, ".998": false, ".999": true, ".1000": true}
	for suffix := range stays {
		if err := os.WriteFile(head+suffix, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	(&disk{dir: filepath.Join(dir, config.DefaultDataDir)}).trimMessages()
	for suffix, want := range stays {
		if _, err := os.Stat(head + suffix); (err == nil) != want {
			t.Errorf("wal%s: %v", suffix, err)
		}
	}
}

// A restored steward polls the council that it knows. One of that has retired, and one that serves on lies with it.
func TestARetiredStewardVouchesForNoCheckpoint(t *testing.T) {
	net := prooftest.New(3, 4)
	s := proof.Succession{From: 2, Stewards: slices.Clone(net.Genesis.Stewards)}
	s.Stewards[3].ID = prooftest.Secret("heir").Key()
	for i, steward := range net.Stewards[:3] {
		s.Retiring.Add(i, steward.Sign(s.Digest(net.Genesis.Network)))
	}
	forged := []byte("a forged ledger")
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		switch {
		case net.Genesis.Stewards.Seat(to.ID) == 1:
			return &wire.Progress{Successions: []proof.Succession{s}}, 2 * time.Millisecond
		case rpc.Is[*wire.FetchCheckpoint](request):
			return &wire.Bytes{Bytes: forged}, 0
		}
		return &wire.Progress{Checkpoints: []wire.Checkpoint{{Height: 9, Hash: sha256.Sum256(forged), Bytes: int64(len(forged))}}}, time.Millisecond
	})
	e := New(Config{Dir: t.TempDir(), Identity: net.Stewards[0], Verifier: net.Verifier(), Log: slog.New(slog.DiscardHandler)}, nil)
	reports, _ := e.poll(link, true)
	if err := e.fetchCheckpoint(link, reports, 0); err != nil || len(e.checkpoints.list()) > 0 {
		t.Errorf("it has taken the forged checkpoint: %v", err)
	}
}

// A read error that passes looks like damage, so what was set aside before may be the only whole ledger.
func TestDataThatWasSetAsideIsNeverDeleted(t *testing.T) {
	c := Config{Dir: t.TempDir()}
	for _, name := range []string{"first", "second", "third"} {
		if err := errors.Join(os.MkdirAll(filepath.Join(c.Dir, "data", name), 0o700), setAside(c)); err != nil {
			t.Fatal(err)
		}
	}
	if kept, _ := filepath.Glob(filepath.Join(c.Dir, "damaged*", "*")); len(kept) != 3 {
		t.Errorf("of three, only these are kept: %q", kept)
	}
}

// The liar answers polls first. It sends its pieces so slowly that the others have dropped the checkpoint by the last.
func TestALiarCannotKeepARestoredStewardFromEveryCheckpoint(t *testing.T) {
	net, file := prooftest.New(3, 4), []byte("a ledger")
	var dropped bool
	link := rpctest.NewLink(net.Now.Std(), time.Hour, func(to proof.Contact, request wire.Message) (wire.Message, time.Duration) {
		seat := net.Genesis.Stewards.Seat(to.ID)
		if !rpc.Is[*wire.FetchCheckpoint](request) {
			dropped = false
			return &wire.Progress{Checkpoints: []wire.Checkpoint{{Height: 9, Hash: sha256.Sum256(file), Bytes: int64(len(file))}}}, time.Duration(seat) * time.Millisecond
		}
		if dropped = dropped || seat == 1; dropped {
			return wire.Fail(wire.ErrMissing), 0
		}
		return &wire.Bytes{Bytes: file}, 0
	})
	e := New(Config{Dir: t.TempDir(), Identity: net.Stewards[0], Verifier: net.Verifier(), Log: slog.New(slog.DiscardHandler)}, nil)
	for range 40 {
		if reports, _ := e.poll(link, true); errors.Is(e.fetchCheckpoint(link, reports, 0), errLeftBehind) {
			return
		}
	}
	t.Error("it has asked the liar first every time")
}

// It would start on an empty ledger, and look for a checkpoint only much later, while the council of two needed its vote.
func TestANewcomerToACouncilOfOneWaitsToBeLetIn(t *testing.T) {
	net := prooftest.New(3, 4)
	net.Genesis.Stewards = net.Genesis.Stewards[:1]
	link := rpctest.NewLink(net.Now.Std(), time.Minute, func(proof.Contact, wire.Message) (wire.Message, time.Duration) {
		return wire.Fail(wire.ErrForbidden), 0
	})
	for seat, want := range []bool{true, false} {
		if _, enough := New(Config{Identity: net.Stewards[seat], Verifier: net.Verifier()}, nil).poll(link, true); enough != want {
			t.Errorf("steward %d has heard enough: %v", seat, enough)
		}
	}
}
