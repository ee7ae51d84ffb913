package comet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"lanternpost.org/lanternpost/internal/base/ports"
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
