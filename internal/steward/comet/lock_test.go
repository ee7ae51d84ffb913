package comet

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// For a few seconds three stewards cannot write CometBFT's log. Those that say so and halt are started again.
func TestTheLedgerGoesOnAfterStewardsCouldNotWriteTheirLogs(t *testing.T) {
	slow.Test(t)
	q := newQuartet(t, 0)
	must := func(errs ...error) {
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	for seat := range q.engines {
		must(q.sync(seat, time.Minute))
	}
	q.awaitIdle()
	q.mayHalt.Store(true)
	logOf := func(seat int) string { return filepath.Join(q.engines[seat].Load().Dir, "data", "cs.wal", "wal") }
	for seat := 1; seat < 4; seat++ {
		must(os.Rename(logOf(seat), logOf(seat)+"-kept"), os.Mkdir(logOf(seat), 0o700))
	}
	time.Sleep(2 * time.Second) // CometBFT opens the file anew every second
	if q.sync(0, 5*time.Second) == nil {
		t.Fatal("a block was decided by stewards that could not write")
	}
	for seat := 1; seat < 4; seat++ {
		must(os.Remove(logOf(seat)), os.Rename(logOf(seat)+"-kept", logOf(seat)))
	}
	for start := time.Now(); q.sync(0, 2*time.Second) != nil; {
		if time.Since(start) > time.Minute {
			t.Fatal("all four are running on disks that work, and no block is agreed")
		}
		for seat := range q.engines {
			if q.halted[seat].Swap(false) {
				q.stop[seat]()
				q.start(seat, Config{Dir: q.engines[seat].Load().Dir})
			}
		}
	}
}

// Steward 2 has precommitted to a block, which steward 3 may have decided before it was cut off.
// It keeps the record of that vote, and loses what would tell CometBFT of its lock.
func TestAStewardThatLostItsLockSitsOutHoweverOftenItStarts(t *testing.T) {
	slow.Test(t)
	for name, lose := range map[string]func(Config) error{
		"data": setAside,
		"log":  func(c Config) error { return os.Remove(c.settings().Consensus.WalFile()) },
		"a bit of the log": func(c Config) error {
			log, err := os.ReadFile(c.settings().Consensus.WalFile())
			damaged := []byte{1, 2, 3, 4, 0, 0, 0, 1, 5} // a checksum, a length and a message
			return errors.Join(err, os.WriteFile(c.settings().Consensus.WalFile(), append(log, append(damaged, damaged...)...), 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			q := settle(t)
			q.stop[3]()
			q.stop[2]()
			c, next := q.engines[2].Load().Config, q.engines[0].Load().Height()+1
			signer, err := loadSigner(c)
			if err == nil {
				err = errors.Join(signer.SignVote(chainID(q.net.Genesis), signedVote(q.net, 2, cmtproto.PrecommitType, next, 0).ToProto()), lose(c))
			}
			if err != nil {
				t.Fatal(err)
			}
			for start := range 2 {
				q.start(2, Config{Dir: c.Dir})
				q.await(2, func(e *Engine) bool { return e.Height() == next-1 })
				if !q.engines[2].Load().sitsOut() {
					t.Fatalf("after %d starts it votes without its lock", start+1)
				}
				q.stop[2]()
			}
		})
	}
}

func TestAStewardSitsOutTheLastBlockThatAnyoneShowsIt(t *testing.T) {
	net := prooftest.New(3, 4)
	behind, ahead := report{Progress: commitEvidence(net, 8, 0, 1, 2)}, report{Progress: commitEvidence(net, 9, 0, 1, 2)}
	both := report{Progress: &wire.Progress{Commit: ahead.Commit, Vote: voteEvidence(signedVote(net, 0, cmtproto.PrevoteType, 3, 0)).Vote}}
	for name, c := range map[string]struct {
		last    privval.FilePVLastSignState
		reports []report
		want    int64
	}{
		"one that lags answers first":          {reports: []report{behind, ahead}, want: 9},
		"one that lags answers last":           {reports: []report{ahead, behind}, want: 9},
		"an old vote comes with the block":     {reports: []report{both}, want: 9},
		"its backup ends before its precommit": {privval.FilePVLastSignState{Height: 9, Step: 2}, []report{ahead}, 9},
		"it remembers its precommit":           {privval.FilePVLastSignState{Height: 9, Step: 3}, []report{ahead}, 0},
		"the block was decided without it":     {privval.FilePVLastSignState{Height: 9, Step: 2}, []report{{Progress: commitEvidence(net, 9, 1, 2, 3)}}, 0},
	} {
		e := New(Config{Identity: net.Stewards[0], Verifier: net.Verifier(), Log: slog.New(slog.DiscardHandler)}, nil)
		if e.restrain(&c.last, false, false, c.reports); e.abstainsUpTo.Load() != c.want {
			t.Errorf("%s: it sits out up to block %d, want %d", name, e.abstainsUpTo.Load(), c.want)
		}
	}
}

// CometBFT lists the folder of its log every five seconds.
func TestAStewardThatCannotListItsLogSaysSoAndDoesNotCrash(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q := settle(t)
	time.Sleep(3 * time.Second) // until the log has been flushed, or that would fail first
	q.mayHalt.Store(true)
	dir := q.engines[3].Load().Dir
	log := filepath.Join(dir, "data", "cs.wal")
	if err := os.Rename(log, log+"-kept"); err != nil {
		t.Fatal(err)
	}
	for start := time.Now(); !q.halted[3].Load(); time.Sleep(100 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("it has said nothing")
		}
	}
	q.stop[3]()
	if err := os.Rename(log+"-kept", log); err != nil {
		t.Fatal(err)
	}
	q.start(3, Config{Dir: dir})
	q.stop[2]()
	if q.sync(3, time.Minute) != nil {
		t.Errorf("it does not vote again:%v", q)
	}
}

// One steward is dead. Another prevotes, stops, and loses its log. It has no lock to lose, but it is
// not let prevote again, and has all three prevotes from the others before it gets that far.
func TestAStewardThatIsSentBackItsOwnPrevoteGoesOn(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q := settle(t)
	rs := q.roundState(0)
	dead := q.net.Genesis.Stewards.Seat(proof.Key(rs.Validators.Proposer.PubKey.Bytes()))
	back, kept := (dead+1)%4, (dead+2)%4
	q.stop[dead]()
	q.stop[back]()
	c, prevote := q.engines[back].Load().Config, signedVote(q.net, back, cmtproto.PrevoteType, rs.Height, 0)
	q.deliver(kept, prevote)
	if q.sync(kept, 2*time.Second) == nil {
		t.Fatal("two stewards have decided a block")
	}
	signer, err := loadSigner(c)
	if err == nil {
		err = errors.Join(signer.SignVote(chainID(q.net.Genesis), prevote.ToProto()), os.Remove(c.settings().Consensus.WalFile()))
	}
	if err != nil {
		t.Fatal(err)
	}
	q.start(back, Config{Dir: c.Dir})
	if q.sync(kept, time.Minute) != nil {
		t.Errorf("no block is agreed:%v", q)
	}
}

// A steward is killed just after it has saved a block, before its log says so. It is stopped again in the middle of the next.
func TestAStewardThatIsKilledTwiceKeepsItsLock(t *testing.T) {
	slow.Test(t)
	cut := func(log string, last int64) { cutLogBefore(t, log, consensus.EndHeightMessage{Height: last}) }
	restartWithALock(t, cut, func(string) bool { return true })
}

// The beginning of the block is in one file of the log, and the lock in the next.
func TestAStewardKeepsItsLockWhenItsLogIsRotated(t *testing.T) {
	slow.Test(t)
	fill := func(log string, _ int64) {
		file, err := os.ReadFile(log)
		if err == nil {
			first := file[:8+binary.BigEndian.Uint32(file[4:])] // a checksum, a length and a message
			err = os.WriteFile(log, append(bytes.Repeat(first, maxLogFileBytes/len(first)), file...), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	restartWithALock(t, fill, func(log string) bool {
		_, err := os.Stat(log + ".000")
		return err == nil
	})
}

// CometBFT mends a torn end by copying its log up to the first flaw, which may be long before the lock.
func TestATornEndCostsNoLockThoughAnOldPartOfTheLogIsDamaged(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q := settle(t)
	proposer, block := q.nextBlock()
	seat, other, away := (proposer+1)%4, (proposer+2)%4, (proposer+3)%4
	q.stop[away]()
	q.engines[other].Load().machine.(*mortal).doomed.Store(true)
	encoded, _ := block.Marshal()
	q.propose(proposer, seat, block, encoded, true)
	q.propose(proposer, other, block, encoded, true)
	q.await(seat, func(*Engine) bool { return q.roundState(seat).LockedBlock != nil })
	q.stop[seat]()
	q.stop[other]()
	c := q.engines[seat].Load().Config
	log := c.settings().Consensus.WalFile()
	file, err := os.ReadFile(log)
	if err == nil {
		file[0] ^= 1 // in the first message's checksum
		err = os.WriteFile(log, append(file, file[:10]...), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	record, err := loadSigner(c)
	if err != nil {
		t.Fatal(err)
	}
	for _, i := range []int{other, away, seat} {
		q.start(i, Config{Dir: q.engines[i].Load().Dir, Without: q.ids(proposer)})
	}
	q.await(seat, func(*Engine) bool { return true })
	q.stop[seat]()
	if whole, err := logLeadsTo(log, &record.LastSignState); !whole {
		t.Errorf("it has gone on with a log that lacks its lock (%v)", err)
	}
}

// A steward has precommitted to a block. Its log then ends early, or seems to.
func TestALogThatEndsBeforeALockIsNotTakenForATornOne(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q := settle(t)
	proposer, block := q.nextBlock()
	seat, other := (proposer+1)%4, (proposer+2)%4
	q.stop[(proposer+3)%4]()
	q.engines[other].Load().machine.(*mortal).doomed.Store(true)
	encoded, _ := block.Marshal()
	q.propose(proposer, seat, block, encoded, true)
	q.propose(proposer, other, block, encoded, true)
	c := q.engines[seat].Load().Config
	q.await(seat, func(*Engine) bool {
		return q.roundState(seat).Votes.Precommits(0).GetByAddress(publicKey(c.Identity.Key()).Address()) != nil
	})
	q.stop[seat]()
	record, err := loadSigner(c)
	if err != nil {
		t.Fatal(err)
	}
	file, err := os.ReadFile(c.settings().Consensus.WalFile())
	if err != nil {
		t.Fatal(err)
	}
	prevote, precommit := ownVoteAt(t, file, block.Header.Height, cmtproto.PrevoteType), ownVoteAt(t, file, block.Header.Height, cmtproto.PrecommitType)
	overlong := slices.Clone(file)
	overlong[prevote+5] ^= 1 // in its length, which then reaches beyond the end
	for name, c := range map[string]struct {
		file  []byte
		whole bool
	}{
		"it ends before the prevote":             {file[:prevote], false},
		"it ends within the prevote":             {file[:prevote+20], false},
		"the prevote's length is damaged":        {overlong, false},
		"the power failed before the precommit":  {file[:precommit], true},
		"the power failed within the precommit":  {file[:precommit+20], true},
		"the power failed after it, in the next": {append(slices.Clone(file), file[:10]...), true},
	} {
		log := filepath.Join(t.TempDir(), "wal")
		if err := os.WriteFile(log, c.file, 0o600); err != nil {
			t.Fatal(err)
		}
		if whole, err := logLeadsTo(log, &record.LastSignState); err != nil || whole != c.whole {
			t.Errorf("%s: that the log has the lock is %v (%v)", name, whole, err)
		}
	}
}

// ownVoteAt returns where a steward's first vote of a kind on a block is in its log.
func ownVoteAt(t *testing.T, file []byte, height int64, kind cmtproto.SignedMsgType) int {
	for rest := bytes.NewReader(file); ; {
		at := len(file) - rest.Len()
		m, err := consensus.NewWALDecoder(rest).Decode()
		if err != nil {
			t.Fatal(err)
		}
		encoded, _ := consensus.WALToProto(m.Msg)
		if logged := encoded.GetMsgInfo(); logged != nil && logged.PeerID == "" {
			if vote := logged.Msg.GetVote().GetVote(); vote.GetHeight() == height && vote.GetType() == kind {
				return at
			}
		}
	}
}

// The log is rotated in the middle of block 1, and the steward restarts before it has logged a whole message more.
func TestALogThatIsRotatedInTheFirstBlockIsReplayed(t *testing.T) {
	lock := types.EventDataRoundState{Height: 1, Step: "what led to a lock"}
	for _, newest := range [][]byte{nil, {1, 2, 3}} {
		var older bytes.Buffer
		path := filepath.Join(t.TempDir(), "wal")
		err := errors.Join(writeMessage(&older, consensus.EndHeightMessage{}), writeMessage(&older, lock))
		if err = errors.Join(err, os.WriteFile(path+".000", older.Bytes(), 0o600), os.WriteFile(path, newest, 0o600), beginLog(path, 0)); err != nil {
			t.Fatal(err)
		}
		log, err := consensus.NewWAL(path)
		if err == nil {
			err = log.Start()
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { log.Stop(); log.Wait() })
		rest, found, err := log.SearchForEndHeight(0, &consensus.WALSearchOptions{IgnoreDataCorruptionErrors: true})
		if !found {
			t.Fatal("the block's beginning is not found:", err)
		}
		if m, err := consensus.NewWALDecoder(rest).Decode(); err != nil || m.Msg != lock {
			t.Errorf("with %d bytes in the newest file, the replay begins with %v (%v)", len(newest), m, err)
		}
		rest.Close()
	}
}

// restartWithALock alters a stopped steward's log. Once that is ready, the steward locks on a block that is not decided, and restarts.
func restartWithALock(t *testing.T, alter func(log string, last int64), ready func(log string) bool) {
	t.Parallel()
	q := settle(t)
	proposer, block := q.nextBlock()
	seat, other, away := (proposer+1)%4, (proposer+2)%4, (proposer+3)%4
	q.stop[seat]()
	c := q.engines[seat].Load().Config
	log := c.settings().Consensus.WalFile()
	alter(log, block.Header.Height-1)
	q.start(seat, Config{Dir: c.Dir})
	q.await(seat, func(*Engine) bool { return ready(log) })

	q.stop[away]()
	q.engines[other].Load().machine.(*mortal).doomed.Store(true)
	encoded, _ := block.Marshal()
	q.propose(proposer, seat, block, encoded, true)
	q.propose(proposer, other, block, encoded, true)
	q.await(seat, func(*Engine) bool { return q.roundState(seat).LockedBlock != nil })
	q.stop[seat]()
	q.stop[other]()
	for _, i := range []int{other, away, seat} {
		q.start(i, Config{Dir: q.engines[i].Load().Dir, Without: q.ids(proposer)})
	}
	q.await(seat, func(*Engine) bool { return true })
	if _, err := os.Stat(filepath.Join(c.Dir, orphanFile)); err == nil {
		t.Errorf("no disk was damaged, and it has lost its lock:%v", q)
	}
	if q.sync(seat, time.Minute) != nil {
		t.Errorf("no block is agreed:%v", q)
	}
}

// cutLogBefore removes a message from CometBFT's log, and all that follow.
func cutLogBefore(t *testing.T, path string, message consensus.WALMessage) {
	file, err := os.ReadFile(path)
	for rest := bytes.NewReader(file); err == nil; {
		at := len(file) - rest.Len()
		var m *consensus.TimedWALMessage
		if m, err = consensus.NewWALDecoder(rest).Decode(); err == nil && m.Msg == message {
			err = os.Truncate(path, int64(at))
			break
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}
