// Package comet orders a steward's transactions with CometBFT, run in process,
// and feeds them to a [Machine].
//
// It adds what CometBFT leaves to its user: bundling, a block time that does not
// go stale while there are no blocks, checkpoints and pruning, and a safe return
// from an old or empty disk. It knows nothing of what a transaction means.
//
// Its folder holds:
//
//	signed.json   the last vote that this steward signed
//	checkpoints/  the two newest checkpoints
//	data/         CometBFT's blocks since the older of them, its state and its log
package comet

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A Machine is the state that stewards replicate. T is a checked transaction.
type Machine[T any] interface {
	// Check parses a transaction and verifies its signatures. It is called
	// concurrently, and must give the same answer at every steward and time.
	Check(tx []byte) (T, error)
	// Apply carries out a block. After a restart it sees again, in order,
	// the blocks since the snapshot that it was given.
	Apply(Block[T]) Outcome
	// Snapshot returns the state, in the same bytes at every steward.
	Snapshot() []byte
	// Restore replaces the state. An empty snapshot is the state at genesis.
	Restore(snapshot []byte) error
}

// A Block is transactions in their agreed order. There may be none.
type Block[T any] struct {
	// Time is the median of stewards' clocks when they voted for the block,
	// so whatever is in it existed by then.
	Time proof.Time
	Txs  []T
}

// An Outcome is what came of a block.
type Outcome struct {
	Errs    []error       // for each transaction
	State   proof.Hash    // stewards who disagree on it halt rather than diverge
	Council proof.Council // who orders blocks from now on; nil for no change
}

// Config describes one steward's part in consensus.
type Config struct {
	Dir      string
	Identity proof.Secret
	Listen   string          // host:port
	Verifier *proof.Verifier // for the genesis, and the council as it changes
	Caller   rpc.Caller      // to reach the other stewards' Handle
	Log      *slog.Logger

	// CheckpointBytes is how much log there is between checkpoints. It must be
	// the same at every steward. Zero means 32 MiB.
	CheckpointBytes uint64
}

// An Engine is one steward's part in consensus.
type Engine[T any] struct {
	Config
	machine     Machine[T]
	checkpoints checkpoints
	outbox      outbox[T]
	checked     *recent.Map[proof.Hash, []checked[T]] // by bundle, so that signatures are verified once
	height      atomic.Int64

	mu   sync.RWMutex
	disk *disk    // nil while the data is closed
	node *running // nil until consensus has started
}

// New returns an engine, which does nothing until it is run.
func New[T any](c Config, m Machine[T]) *Engine[T] {
	if c.CheckpointBytes == 0 {
		c.CheckpointBytes = 32 << 20
	}
	return &Engine[T]{
		Config: c, machine: m, checkpoints: checkpointsIn(c.Dir), outbox: newOutbox[T](),
		checked: recent.New[proof.Hash, []checked[T]](2 * maxMempoolBundles),
	}
}

// Height returns the number of the last block applied.
func (e *Engine[T]) Height() int64 { return e.height.Load() }

// errLeftBehind ends a run of consensus so that the next starts from a checkpoint just fetched.
var errLeftBehind = errors.New("left behind")

// Run takes part in consensus until ctx is done or the disk fails.
func (e *Engine[T]) Run(ctx context.Context) error {
	for {
		err := e.runOnce(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if !errors.Is(err, errLeftBehind) {
			return err
		}
	}
}

func (e *Engine[T]) runOnce(parent context.Context) error {
	ctx, fail := context.WithCancelCause(parent)
	defer fail(nil)

	app := &application[T]{Engine: e}
	d, err := app.open()
	if err != nil {
		return err
	}
	defer d.close()
	e.attach(d, nil)
	defer e.attach(nil, nil)

	link := rpc.NewLink(ctx, e.Caller)
	if err := e.rejoin(link, d); err != nil {
		return err
	}
	node, err := startNode(ctx, e.Config, d, app, fail)
	if err != nil {
		return err
	}
	defer node.stop()
	e.attach(d, node)

	var tasks sync.WaitGroup
	tasks.Go(func() { node.keepConnected(ctx) })
	tasks.Go(func() { e.send(ctx, node) })
	fail(e.watchForLag(link, node))
	tasks.Wait()
	return context.Cause(ctx)
}

func (e *Engine[T]) attach(d *disk, node *running) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.disk, e.node = d, node
}

// pace returns the given share of a heartbeat, within limits. A network with
// short heartbeats is a near one whose users are waiting.
func (c *Config) pace(share int, least, most time.Duration) time.Duration {
	return min(max(c.Verifier.Genesis().Timing.Heartbeat.Std()/time.Duration(share), least), most)
}

// proposeTimeout is what a dead steward costs each time its turn comes.
func (c *Config) proposeTimeout() time.Duration {
	return c.pace(4, 250*time.Millisecond, 3*time.Second)
}
