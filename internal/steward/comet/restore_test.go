package comet

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/evidence"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	cmtsync "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtbits "github.com/cometbft/cometbft/proto/tendermint/libs/bits"
	protomem "github.com/cometbft/cometbft/proto/tendermint/mempool"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"lanternpost.org/lanternpost/internal/base/ports"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// A mortal machine can be told to sign nothing after its next prevote, as if its power had failed just then.
type mortal struct {
	scale
	engine       *Engine
	doomed, dead atomic.Bool
	listens      time.Duration // for witnesses
	witnessed    int64         // the block whose epoch they hold
	beforeStart  func(*Engine) // if set, is called once, when the first node has been made
	once         sync.Once
}

func (m *mortal) AwaitWitnesses(ctx context.Context) { sleep(ctx, m.listens) }

func (m *mortal) Behind() bool {
	if m.beforeStart != nil {
		m.once.Do(func() { m.beforeStart(m.engine) })
	}
	if m.doomed.Load() && m.engine.disk.signer.LastSignState.Step == stepOf(cmtproto.PrevoteType) {
		m.dead.Store(true)
	}
	return m.dead.Load() || m.engine.Height() < m.witnessed
}

// A quartet is four engines, or seven where a test says so, any of which can be stopped and started again.
type quartet struct {
	*testing.T
	net     *prooftest.Network
	engines []atomic.Pointer[Engine]
	stop    []func()

	listens   time.Duration // for witnesses, after a cold start
	witnessed int64         // the block whose epoch they hold
	deaf      []atomic.Bool // it answers no polls
	mayHalt   atomic.Bool
	halted    []atomic.Bool
	shown     atomic.Pointer[types.Vote] // if set, steward 0 holds this vote of whoever asks

	beforeStart func(*Engine) // see mortal
}

func newQuartet(t *testing.T, checkpointBytes int) *quartet {
	q := newCouncil(t, 4)
	for i := range q.engines {
		q.start(i, Config{Dir: t.TempDir(), Found: func() error { return nil }, CheckpointBytes: checkpointBytes})
	}
	return q
}

// newCouncil starts none of the stewards.
func newCouncil(t *testing.T, size int) *quartet {
	q, pool := &quartet{T: t, net: networkOf(size)}, new(ports.Pool)
	q.engines, q.stop = make([]atomic.Pointer[Engine], size), make([]func(), size)
	q.deaf, q.halted = make([]atomic.Bool, size), make([]atomic.Bool, size)
	t.Cleanup(pool.Release)
	for i := range q.engines {
		var err error
		if q.net.Genesis.Stewards[i].Consensus, err = pool.Take(); err != nil {
			t.Fatal(err)
		}
	}
	return q
}

// networkOf returns a network of at least four stewards.
func networkOf(stewards int) *prooftest.Network {
	net := prooftest.New(3, 4)
	for seat := len(net.Stewards); seat < stewards; seat++ {
		net.Stewards = append(net.Stewards, prooftest.Secret("steward %d", seat))
		net.Genesis.Stewards = append(net.Genesis.Stewards, proof.Steward{Contact: proof.Contact{ID: net.Stewards[seat].Key()}})
	}
	return net
}

func (q *quartet) start(seat int, c Config) {
	c.Identity, c.Listen, c.Verifier = q.net.Stewards[seat], cmp.Or(c.Listen, q.net.Genesis.Stewards[seat].Consensus), q.net.Verifier()
	ctx, cancel := context.WithCancel(context.Background())
	// A steward whose consensus has halted is stopped, since its next start could panic and end all the tests.
	halt := func(_ []string, a slog.Attr) slog.Attr {
		if err, ok := a.Value.Any().(error); ok && errors.Is(err, errHalted) {
			if q.halted[seat].Store(true); !q.mayHalt.Load() {
				q.Errorf("steward %d: %s", seat, strings.Split(err.Error(), " stack ")[0])
			}
			cancel()
		}
		return a
	}
	c.Caller, c.Now = quartetLine{q, c.Identity.Key()}, time.Now
	c.Log = slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{Level: slog.LevelError, ReplaceAttr: halt}))
	m := &mortal{listens: q.listens, witnessed: q.witnessed, beforeStart: q.beforeStart}
	e := New(c, m)
	m.engine = e
	q.engines[seat].Store(e)
	var running sync.WaitGroup
	running.Go(func() {
		if err := e.Run(ctx); err != nil {
			q.Error(err)
		}
	})
	q.stop[seat] = func() { cancel(); running.Wait() }
	q.Cleanup(q.stop[seat])
}

func (q *quartet) sync(seat int, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for q.engines[seat].Load().Sync(ctx) != nil {
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

type quartetLine struct {
	*quartet
	from proof.Key
}

func (l quartetLine) Go(to proof.Contact, request wire.Message, _ time.Duration, done func(wire.Message, error)) {
	go func() {
		seat := l.net.Genesis.Stewards.Seat(to.ID)
		if e := l.engines[seat].Load(); e != nil && !l.deaf[seat].Load() {
			reply := e.Handle(l.from, request)
			if p, ok := reply.(*wire.Progress); ok && e == l.engines[0].Load() && l.shown.Load() != nil {
				p.Vote = voteEvidence(l.shown.Load()).Vote
			}
			done(reply, nil)
		} else {
			done(wire.Fail(wire.ErrBusy), nil)
		}
	}()
}

// lie calls f again and again with a steward's node, until the test ends.
func (q *quartet) lie(seat int, f func(*running)) {
	e := q.engines[seat].Load()
	ctx, cancel := context.WithCancel(context.Background())
	var lying sync.WaitGroup
	q.Cleanup(func() { cancel(); lying.Wait() })
	lying.Go(func() {
		for sleep(ctx, 2*time.Millisecond) {
			e.mu.RLock()
			node := e.node
			e.mu.RUnlock()
			if node != nil {
				f(node)
			}
		}
	})
}

// twoVotes returns different prevotes by one steward. The round should be one that is never reached.
func (q *quartet) twoVotes(n *running, height int64, round int32) (votes [2]*types.Vote) {
	key := privateKey(n.engine.Identity)
	index, _ := n.rounds.GetRoundState().Validators.GetByAddress(key.PubKey().Address())
	for i, hash := range []proof.Hash{{1}, {2}} {
		votes[i] = &types.Vote{
			Type: cmtproto.PrevoteType, Height: height, Round: round, ValidatorAddress: key.PubKey().Address(), ValidatorIndex: index,
			Timestamp: q.net.Now.Std().UTC(), BlockID: types.BlockID{Hash: hash[:], PartSetHeader: types.PartSetHeader{Total: 1, Hash: hash[:]}},
		}
		votes[i].Signature, _ = key.Sign(types.VoteSignBytes(chainID(q.net.Genesis), votes[i].ToProto()))
	}
	return votes
}

// voteTwice sends the others two such votes at the present height.
func (q *quartet) voteTwice(n *running) {
	for _, vote := range q.twoVotes(n, n.rounds.GetRoundState().Height, 100) {
		n.Switch().TryBroadcast(p2p.Envelope{ChannelID: consensus.VoteChannel, Message: &cmtcons.Vote{Vote: vote.ToProto()}})
	}
}

// One steward shows two of the others, and not the third, evidence against itself that is about to expire.
func TestOneStewardCannotHaltAnotherWithOldEvidence(t *testing.T) {
	slow.Test(t)
	q := newQuartet(t, 0)
	for seat := range q.engines {
		if err := q.sync(seat, time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	q.lie(0, q.voteTwice)
	q.lie(0, func(n *running) {
		rs := n.rounds.GetRoundState()
		if rs.ProposalBlock == nil || rs.Step > cstypes.RoundStepPrevoteWait { // so that it is just too late for this block
			return
		}
		votes := q.twoVotes(n, rs.Height-2, 101)
		old, _ := types.NewDuplicateVoteEvidence(votes[0], votes[1], n.BlockStore().LoadBlockMeta(rs.Height-2).Header.Time, rs.Validators)
		encoded, _ := types.EvidenceToProto(old)
		if n.EvidencePool().AddEvidence(old) != nil {
			return
		}
		for _, to := range q.net.Stewards[1:3] {
			if peer := n.Switch().Peers().Get(n.engine.nodeID(to.Key())); peer != nil {
				peer.TrySend(p2p.Envelope{ChannelID: evidence.EvidenceChannel, Message: &cmtproto.EvidenceList{Evidence: []cmtproto.Evidence{*encoded}}})
			}
		}
	})
	for i := 0; i < 10 && !t.Failed(); i++ {
		time.Sleep(1500 * time.Millisecond) // evidence lasts a second
		if err := q.sync(1, time.Minute); err != nil {
			t.Fatal(err)
		}
	}
}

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

func (q *quartet) roundState(seat int) *cstypes.RoundState {
	e := q.engines[seat].Load()
	e.mu.RLock()
	defer e.mu.RUnlock()
	return e.node.rounds.GetRoundState()
}

// String says where each steward stands.
func (q *quartet) String() (s string) {
	for seat := range q.engines {
		e := q.engines[seat].Load()
		s += fmt.Sprintf("\nsteward %d has block %d and sits out %d", seat, e.Height(), e.abstainsUpTo.Load())
		e.mu.RLock()
		if n := e.node; n != nil {
			rs := n.rounds.GetRoundState()
			s += fmt.Sprintf(", with %d connections, %d bundles, fetching %v, at %d/%d/%v, locked in round %d, prevotes %v, precommits %v",
				n.Switch().Peers().Size(), n.Mempool().Size(), n.ConsensusReactor().WaitSync(), rs.Height, rs.Round, rs.Step, rs.LockedRound,
				rs.Votes.Prevotes(rs.Round).BitArray(), rs.Votes.Precommits(rs.Round).BitArray())
		}
		e.mu.RUnlock()
	}
	return s
}

// deliver has a steward receive votes of the first round, as soon as it is deciding their block.
func (q *quartet) deliver(seat int, votes ...*types.Vote) {
	q.lie(seat, func(n *running) {
		if rs := n.rounds.GetRoundState(); len(votes) > 0 && rs.Height == votes[0].Height && rs.Step >= cstypes.RoundStepPrevote {
			for _, vote := range votes {
				vote = vote.Copy()
				vote.ValidatorIndex, _ = rs.Validators.GetByAddress(vote.ValidatorAddress)
				_, _ = n.rounds.AddVote(vote, "")
			}
			votes = nil
		}
	})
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

// settle returns a quartet that has agreed on some blocks, and is now idle.
func settle(t *testing.T) *quartet {
	q := newQuartet(t, 0)
	for seat := range q.engines {
		if err := q.sync(seat, time.Minute); err != nil {
			t.Fatal(err)
		}
	}
	q.awaitIdle()
	return q
}

// awaitIdle waits for a second, and for as long after as a slow disk keeps any steward from waiting with the others for the next block.
func (q *quartet) awaitIdle() {
	q.Helper()
	time.Sleep(time.Second)
	for seat := range q.engines {
		q.await(seat, func(*Engine) bool { return true })
	}
	q.await(0, func(e *Engine) bool {
		next := e.Height() + 1
		for seat := range q.engines {
			if rs := q.roundState(seat); rs.Height != next || rs.Step != cstypes.RoundStepNewRound {
				return false
			}
		}
		return true
	})
}

// await waits until a steward's consensus runs, and then until it is done.
func (q *quartet) await(seat int, done func(*Engine) bool) {
	q.Helper()
	e := q.engines[seat].Load()
	for start := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		e.mu.RLock()
		running := e.node != nil && !e.node.ConsensusReactor().WaitSync()
		e.mu.RUnlock()
		if running && done(e) {
			return
		} else if time.Since(start) > time.Minute {
			q.Fatalf("steward %d has not got that far:%v", seat, q)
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

// A mouth speaks on all of CometBFT's channels, and hears nothing.
type mouth struct {
	p2p.BaseReactor
	channels []*p2p.ChannelDescriptor
	says     func() []p2p.Envelope
}

func (m *mouth) GetChannels() []*p2p.ChannelDescriptor { return m.channels }

func (m *mouth) AddPeer(to p2p.Peer) {
	for _, e := range m.says() {
		to.TrySend(e)
	}
}

// usurp replaces a steward by one that casts no vote, and tells the others again and again what says returns.
func (q *quartet) usurp(seat int, says func() []p2p.Envelope) {
	e, m := q.engines[seat].Load(), &mouth{says: says}
	m.BaseReactor = *p2p.NewBaseReactor("Mouth", m)
	e.mu.RLock()
	info := e.node.NodeInfo()
	for _, name := range []string{"MEMPOOL", "BLOCKSYNC", "CONSENSUS", "EVIDENCE", "STATESYNC"} {
		r, _ := e.node.Switch().Reactor(name)
		m.channels = append(m.channels, r.GetChannels()...)
	}
	e.mu.RUnlock()
	q.stop[seat]()

	key, settings := p2p.NodeKey{PrivKey: privateKey(e.linkSecret())}, e.settings().P2P
	transport := p2p.NewMultiplexTransport(info, key, p2p.MConnConfig(settings))
	sw := p2p.NewSwitch(settings, transport)
	sw.AddReactor("MOUTH", m)
	sw.SetNodeInfo(info)
	sw.SetNodeKey(&key)
	addr, err := info.NetAddress()
	if err == nil {
		err = transport.Listen(*addr)
	}
	if err == nil {
		err = sw.Start()
	}
	if err != nil {
		q.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var lying sync.WaitGroup
	q.Cleanup(func() { cancel(); lying.Wait(); sw.Stop(); transport.Close() })
	lying.Go(func() {
		for sleep(ctx, 20*time.Millisecond) {
			for i := range q.engines {
				q.engines[i].Load().Handle(e.Identity.Key(), &wire.AskProgress{Link: e.linkKey()})
			}
			for _, peer := range sw.Peers().Copy() {
				m.AddPeer(peer)
			}
		}
	})
}

// The liar does not vote, so all the others must, and one of them has to come back first.
func TestOneStewardsLiesDoNotStopTheLedger(t *testing.T) {
	slow.Test(t)
	hash := proof.Hash{1}
	huge := types.BlockID{Hash: hash[:], PartSetHeader: types.PartSetHeader{Total: math.MaxUint32, Hash: hash[:]}}
	for name, lies := range map[string]func(q *quartet, next int64) []p2p.Envelope{
		"it has far more blocks": func(*quartet, int64) []p2p.Envelope {
			return []p2p.Envelope{{ChannelID: blocksync.BlocksyncChannel, Message: &cmtsync.StatusResponse{Base: 1, Height: 1 << 40}}}
		},
		"it has only far later blocks": func(*quartet, int64) []p2p.Envelope {
			return []p2p.Envelope{{ChannelID: blocksync.BlocksyncChannel, Message: &cmtsync.StatusResponse{Base: 1 << 39, Height: 1 << 40}}}
		},
		"it proposes a huge block": func(q *quartet, next int64) (lies []p2p.Envelope) {
			for round := range int32(4) {
				p := types.NewProposal(next, round, -1, huge).ToProto()
				p.Signature, _ = privateKey(q.net.Stewards[0]).Sign(types.ProposalSignBytes(chainID(q.net.Genesis), p))
				lies = append(lies, p2p.Envelope{ChannelID: consensus.DataChannel, Message: &cmtcons.Proposal{Proposal: *p}})
			}
			return lies
		},
		"it is in the last round": func(_ *quartet, next int64) []p2p.Envelope {
			return []p2p.Envelope{
				{ChannelID: consensus.StateChannel, Message: &cmtcons.NewRoundStep{Height: next, Round: math.MaxInt32, Step: 8, LastCommitRound: math.MaxInt32}},
				{ChannelID: consensus.StateChannel, Message: &cmtcons.HasVote{Height: next, Round: math.MaxInt32, Type: cmtproto.PrevoteType, Index: math.MaxInt32}},
				{ChannelID: consensus.StateChannel, Message: &cmtcons.VoteSetMaj23{Height: next, Type: cmtproto.PrecommitType, BlockID: huge.ToProto()}},
			}
		},
		"it lags, with too few bits": func(*quartet, int64) []p2p.Envelope {
			return []p2p.Envelope{
				{ChannelID: consensus.StateChannel, Message: &cmtcons.NewRoundStep{Height: 2, Step: 8}},
				{ChannelID: consensus.StateChannel, Message: &cmtcons.NewValidBlock{
					Height: 2, IsCommit: true, BlockPartSetHeader: cmtproto.PartSetHeader{Total: 100, Hash: hash[:]}, BlockParts: &cmtbits.BitArray{Bits: 100},
				}},
			}
		},
		"it sends junk, and bundles that are old or too big": func(q *quartet, next int64) []p2p.Envelope {
			liar := q.net.Stewards[0]
			txs := [][]byte{{0xff}, junk(q.net, liar, 0, 100), junk(q.net, liar, next, 1000), junk(q.net, liar, next, maxBundleBytes+1)}
			return []p2p.Envelope{{ChannelID: mempool.MempoolChannel, Message: &protomem.Txs{Txs: txs}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			q := settle(t)
			q.usurp(0, func() []p2p.Envelope { return lies(q, q.engines[1].Load().Height()+1) })
			q.stop[3]()
			q.start(3, Config{Dir: q.engines[3].Load().Dir})
			for range 3 {
				if q.sync(3, 30*time.Second) != nil {
					t.Fatalf("no block is agreed:%v", q)
				}
			}
		})
	}
}

// CometBFT logs every part of a block that it is sent, before it looks at it.
func TestOneStewardCannotFillTheLogsOfTheOthers(t *testing.T) {
	slow.Test(t)
	const plenty = 10 * maxBlockBytes
	q := settle(t)
	part, _ := types.NewPartSetFromData(make([]byte, types.BlockPartSizeBytes), types.BlockPartSizeBytes).GetPart(0).ToProto()
	junk := p2p.Envelope{ChannelID: consensus.DataChannel, Message: &cmtcons.BlockPart{Height: 1, Part: *part}}
	q.usurp(0, func() []p2p.Envelope { return slices.Repeat([]p2p.Envelope{junk}, 30) })
	for end := time.Now().Add(8 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		var size int64
		files, _ := filepath.Glob(q.engines[1].Load().settings().Consensus.WalFile() + "*")
		for _, file := range files {
			if info, err := os.Stat(file); err == nil {
				size += info.Size()
			}
		}
		if size > plenty {
			t.Fatalf("the log has %d MiB", size>>20)
		}
	}
	for range 3 {
		if q.sync(3, 30*time.Second) != nil {
			t.Fatalf("no block is agreed:%v", q)
		}
	}
}

func TestARationIsRefusedOnlyAfterAWholeOneInOneRound(t *testing.T) {
	var r rations
	now, in := time.Now(), round{1, 0}
	take := func(from p2p.ID, bytes int, want bool) {
		t.Helper()
		if r.take(from, bytes, now, func() round { return in }) != want {
			t.Fatalf("%s sends %d bytes in round %v: want %v", from, bytes, in, want)
		}
	}
	take("a", rationBytes-1, true)
	in.number++
	take("a", rationBytes, true)
	take("a", 1, false)
	take("b", rationBytes, true)
	in = round{2, 0}
	take("a", rationBytes, true)
	take("a", 1, false)
	now = now.Add(rationLife)
	take("a", 1, true)
}

// Two stewards are away, so a round with a large block stands still. One of the others sends it again and again, as it does whenever its line breaks.
func TestAStewardOnALineThatKeepsBreakingStaysWithinItsRation(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q := settle(t)
	proposer, block := q.nextBlock()
	from, to := (proposer+1)%4, (proposer+2)%4
	q.stop[(proposer+3)%4]()
	q.propose(proposer, to, block, append(padded(block), bytes.Repeat([]byte{15 << 3, 1}, maxBlockBytes/8)...), false)
	sender, receiver := q.engines[from].Load(), q.engines[to].Load()
	q.await(to, func(*Engine) bool {
		parts := q.roundState(to).ProposalBlockParts
		return parts != nil && parts.BitArray().IsFull()
	})
	reactor, _ := receiver.node.Switch().Reactor("CONSENSUS")
	guard, id := reactor.(*guardedReactor), receiver.nodeID(sender.Identity.Key())
	left := func() int {
		guard.rations.mu.Lock()
		defer guard.rations.mu.Unlock()
		return guard.rations.of[id].left
	}
	before, parts := left(), q.roundState(to).ProposalBlockParts
	// Each stands for a new connection, on which the sender has not yet heard which parts the receiver has.
	for range 8 {
		var peer p2p.Peer
		q.await(to, func(*Engine) bool { peer = receiver.node.Switch().Peers().Get(id); return peer != nil })
		for i := range int(parts.Total()) {
			part, _ := parts.GetPart(i).ToProto()
			guard.Receive(p2p.Envelope{Src: peer, ChannelID: consensus.DataChannel, Message: &cmtcons.BlockPart{Height: block.Header.Height, Part: *part}})
		}
	}
	if spent := before - left(); spent >= maxBlockBytes/4 {
		t.Errorf("sending the block again has cost %d KiB of the ration", spent>>10)
	}
}

// nextBlock stops the steward whose turn it is to propose, and returns its seat and a block that it could have made.
func (q *quartet) nextBlock() (int, *cmtproto.Block) {
	proposer := q.roundState(0).Validators.Proposer
	seat := q.net.Genesis.Stewards.Seat(proof.Key(proposer.PubKey.Bytes()))
	d := q.engines[seat].Load().disk
	s, err := d.states().Load()
	if err != nil {
		q.Fatal(err)
	}
	block, err := s.MakeBlock(s.LastBlockHeight+1, nil, d.blocks().LoadSeenCommit(s.LastBlockHeight), nil, proposer.Address)
	if err != nil {
		q.Fatal(err)
	}
	q.stop[seat]()
	encoded, _ := block.ToProto()
	return seat, encoded
}

// propose shows a steward a block in the given bytes, with the proposer's votes for those if it is to vote.
func (q *quartet) propose(from, to int, block *cmtproto.Block, encoded []byte, votes bool) {
	key, chain, rounds := privateKey(q.net.Stewards[from]), chainID(q.net.Genesis), q.engines[to].Load().node.rounds
	header, _ := types.HeaderFromProto(&block.Header)
	parts := types.NewPartSetFromData(encoded, types.BlockPartSizeBytes)
	id := types.BlockID{Hash: header.Hash(), PartSetHeader: parts.Header()}
	proposal := types.NewProposal(header.Height, 0, -1, id)
	proposal.Signature, _ = key.Sign(types.ProposalSignBytes(chain, proposal.ToProto()))
	_ = rounds.SetProposalAndBlock(proposal, nil, parts, "liar") // they are only queued
	for _, kind := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
		vote := &types.Vote{Type: kind, Height: header.Height, BlockID: id, Timestamp: header.Time.Add(time.Second), ValidatorAddress: key.PubKey().Address()}
		vote.ValidatorIndex, _ = rounds.GetRoundState().Validators.GetByAddress(vote.ValidatorAddress)
		vote.Signature, _ = key.Sign(types.VoteSignBytes(chain, vote.ToProto()))
		if votes {
			_, _ = rounds.AddVote(vote, "liar")
		}
	}
}

// padded returns a block with a field that nobody reads, and that its hash does not cover.
func padded(block *cmtproto.Block) []byte {
	encoded, _ := block.Marshal()
	return append(encoded, 15<<3, 1)
}

// The proposer has a block decided by two others. It shows the third other bytes with the same hash, and never votes again.
func TestAProposerCannotHaltAStewardWithATwinOfItsBlock(t *testing.T) {
	slow.Test(t)
	for name, twin := range map[string]func(*cmtproto.Block) []byte{
		"padded": padded,
		"with another round in its commit": func(block *cmtproto.Block) []byte {
			block.LastCommit.Round++
			encoded, _ := block.Marshal()
			return encoded
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			q := settle(t)
			liar, block := q.nextBlock()
			victim := (liar + 1) % 4
			encoded, _ := block.Marshal()
			q.propose(liar, victim, block, twin(block), false)
			q.propose(liar, (liar+2)%4, block, encoded, true)
			q.propose(liar, (liar+3)%4, block, encoded, true)
			if q.sync(victim, 30*time.Second) != nil {
				t.Errorf("no block is agreed:%v", q)
			}
		})
	}
}

// Whoever fetches an old block encodes it anew, and checks the votes against those bytes.
func TestAProposerCannotHaveABlockDecidedThatNobodyCanFetch(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	q := settle(t)
	away, block := q.nextBlock()
	for i := 1; i < 4; i++ {
		q.propose(away, (away+i)%4, block, padded(block), true)
	}
	for range 3 {
		if q.sync((away+1)%4, time.Minute) != nil {
			t.Fatalf("no block is agreed:%v", q)
		}
	}
	q.start(away, Config{Dir: q.engines[away].Load().Dir})
	if q.sync(away, 30*time.Second) != nil {
		t.Errorf("one that was away does not catch up:%v", q)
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
