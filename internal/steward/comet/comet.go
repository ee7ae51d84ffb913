// Package comet orders a steward's transactions with CometBFT, run in process,
// and feeds them to a [Machine].
//
// It adds what CometBFT leaves to its user: bundling, a fair share of the blocks
// for each steward, a block time that neither goes stale nor steps with the wall
// clock, checkpoints and pruning, and a safe return from an old, empty or damaged
// disk. It knows nothing of what a transaction means.
//
// Its folder holds:
//
//	signed.json   the last vote that this steward signed
//	orphan.json   what that is renamed to if data/ no longer shows how the vote came about
//	shown         the highest commit that another steward has shown it at a start
//	checkpoints/  the two newest checkpoints
//	data/         CometBFT's blocks since the older of them, its state and its log
//	replaced/     the data/ that a fetched checkpoint last took the place of, with its checkpoints; it may be removed
//	damaged/      a data/ that was found damaged, if any was, and damaged.2/ and so on; each start takes back the longest that is whole after all
package comet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"

	"lanternpost.org/lanternpost/internal/base/mounts"
	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A Machine is the state that stewards replicate.
type Machine interface {
	// Apply carries out a block. After a restart it sees again, in order,
	// the blocks since the snapshot that it was given.
	Apply(Block) Outcome
	// Snapshot fixes the state as it is now. The function that it returns gives that state in pieces,
	// which are the same bytes at every steward. It is called once, while later blocks are applied.
	Snapshot() func() [][]byte
	// Restore replaces the state. An empty snapshot is the state at genesis.
	Restore(snapshot []byte) error
	// Contradicts reports whether the snapshot of a later block is from another history.
	Contradicts(snapshot []byte) bool

	// Behind reports whether the machine has been shown the outcome of a block
	// that it has yet to apply. A steward does not vote while that is so.
	Behind() bool
	// AwaitWitnesses gives those who could show that time to do so. It is called
	// before voting when most stewards have just started, perhaps all from backups.
	AwaitWitnesses(context.Context)
	// Attested reports whether so many of those have been heard that the silence of the rest hides nothing.
	Attested() bool
}

// A Block is transactions in their agreed order. There may be none, and a lying steward's may be junk.
type Block struct {
	// Time is the median of the stewards' running times when they voted for the
	// block, so whatever is in it existed by then. See [Engine.RunningTime].
	Time proof.Time
	Txs  [][]byte

	// Replayed is set for a block from the disk. Until Config.Checked is called, what comes of it may be the fruit of other rules.
	Replayed bool
}

// An Outcome is what came of a block.
type Outcome struct {
	Errs    []error       // for each transaction
	State   proof.Hash    // stewards who disagree on it halt rather than diverge
	Council proof.Council // who orders blocks from now on; nil for no change

	// LogBytes is how much log is worth a checkpoint, which grows with the state.
	// It also sets how fast each steward may add to the log.
	LogBytes int

	// Halt is set, and nothing else, if the machine cannot apply the block. [Engine.Run] then fails.
	Halt error
}

// Config describes one steward's part in consensus.
type Config struct {
	Dir      string
	Identity proof.Secret
	Listen   string          // host:port
	Verifier *proof.Verifier // for the genesis, and the council as it changes
	Caller   rpc.Caller      // to reach the other stewards' Handle
	Log      *slog.Logger

	Now func() time.Time // the wall clock

	// Found is set only if Identity has never served, and so may start a ledger
	// from nothing. It is called before the first block is applied, and must
	// durably make sure that it is never set again.
	Found func() error

	// Checked, if set, is called when the blocks on the disk have been replayed, and have had the outcomes on record.
	Checked func()

	// Without names stewards that are off for good, and whose answers this one is not to wait for. It lets the ledger go on after
	// a start at which one is missing. It is empty by default, because whatever only those have of the ledger is lost, and if one
	// of them is only cut off, the ledger can fork. See journal/one-history.md.
	Without []proof.Key

	// WithoutPeers lets the ledger go on after a cold start at which under half of the peers are heard, or there are none. It is off
	// because stewards who have all come back from backups would then begin a second history. See journal/one-history.md.
	WithoutPeers bool

	// CheckpointBytes, if not zero, overrides how much log there is between
	// checkpoints. It must be the same at every steward.
	// It lets a test reach checkpoints soon, a gain that was not measured. Only tests set it. See journal/ledger.md, which covers
	// checkpoints and not this field.
	CheckpointBytes int
}

// An Engine is one steward's part in consensus.
type Engine struct {
	Config
	machine     Machine
	disks       mounts.Points // on the way to Dir
	checkpoints checkpoints
	saving      sync.Mutex // held while a checkpoint is written
	outbox      outbox
	clock       runningClock
	book        atomic.Pointer[book] // after the last block applied
	connFilter  connFilter
	nodeIDs     *recent.Map[proof.Key, p2p.ID]

	abstainsUpTo atomic.Int64 // the last block on which it may have cast votes that it has forgotten
	stuckAt      int64        // the last block that its abstention has held up; it belongs to Run
	owed         *types.Vote  // ends the last round of that block in which it had voted; it belongs to Run
	forgot       atomic.Int64 // as abstainsUpTo, but it stays if the steward goes on in that block
	shown        atomic.Int64 // the highest block whose commit it was shown before it voted

	skipped   atomic.Pointer[round]     // of the last forgotten or unlogged vote that it has gone on from
	following atomic.Pointer[following] // see follow.go

	// These are for the wait at a start; see wait.go.
	folder     fs.FileInfo  // Dir, when the data was last opened; it belongs to Run
	admitted   bool         // it has been through that wait, and has run since; it belongs to Run
	pollErr    error        // why the last poll lacked answers; it belongs to Run
	untested   atomic.Bool  // it has neither joined stewards who vote nor agreed with a quorum on a block
	foundShort atomic.Bool  // meanwhile an epoch has shown that the ledger goes on beyond shortAt, so it signs nothing
	shortAt    atomic.Int64 // its last block then
	unrecorded atomic.Bool  // it has neither a record of a vote nor the mark of an unused key
	standing   standing
	sources    sources

	tookBack      bool              // data that was set aside, which is done only once; it belongs to Run
	contradicting []wire.Checkpoint // the last few that were fetched and refused; it belongs to Run

	mu   sync.RWMutex
	disk *disk    // nil while the data is closed
	node *running // nil until consensus has started
}

// New returns an engine, which does nothing until it is run.
func New(c Config, m Machine) *Engine {
	e := &Engine{
		Config: c, machine: m, disks: mounts.Of(c.Dir), checkpoints: checkpointsIn(c.Dir),
		outbox:  outbox{wake: make(chan struct{}, 1), turns: make(map[proof.Key]int64)},
		nodeIDs: recent.New[proof.Key, p2p.ID](4 * proof.MaxSigners),
	}
	e.book.Store(&book{LogBytes: minLogBytes})
	e.distrustDisk()
	e.unrecorded.Store(c.Found == nil) // until it has read its disk
	return e
}

// Height returns the number of the last block applied.
func (e *Engine) Height() int64 { return e.book.Load().Height }

// A run of consensus that ends in one of these is followed by another.
var (
	errLeftBehind = errors.New("left behind")                    // the next starts from a checkpoint just fetched
	errPeersHeard = errors.New("the wait for the peers is over") // the next may sign
	errSetBack    = errors.New("the wall clock was set back")
	errNeeded     = errors.New("a block cannot be agreed without this steward") // the next may go on from its last vote
	errHalted     = errors.New("consensus halted")                              // the next checks the disk first
	errDropped    = errors.New("a fetched block was dropped while it was being checked")
	errDamaged    = errors.New("the consensus data is damaged")
)

// otherParent is how CometBFT halts when a quorum has decided a block that does not follow this steward's last.
const otherParent = "wrong Block.Header.LastBlockID"

// Run takes part in consensus until ctx is done or the disk fails. While that is only full or unmounted, or takes no writes, it waits.
func (e *Engine) Run(ctx context.Context) error {
	var warned time.Time
	// Each remedy is tried once at a height. If it does not help, an operator is needed.
	for haltedAt, damagedAt := int64(-1), int64(-1); ; {
		err := e.runOnce(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, mounts.ErrUnmounted) || e.disks.Check() != nil:
			e.distrustDisk()
			e.noteHalt()
			e.standing.wait(wire.WaitForRoom, nil)
			e.Log.Error("this steward takes no part until its disk is back", "dir", e.Dir, "err", cmp.Or(e.disks.Check(), err))
			for sleep(ctx, roomPause) && e.disks.Check() != nil {
			}
		case DiskFull(err): // which says nothing about the data
			e.noteHalt()
			e.standing.wait(wire.WaitForRoom, nil)
			AwaitRoom(ctx, e.Dir, e.Log)
		case errors.Is(err, errHalted) && tryRoom(e.Dir) != nil:
			e.noteHalt()
			e.standing.wait(wire.WaitForRoom, nil)
			e.Log.Error("the disk takes no writes; this steward takes no part until it does", "dir", e.Dir, "err", err)
			for sleep(ctx, roomPause) && e.disks.Check() == nil && tryRoom(e.Dir) != nil {
			}
		case errors.Is(err, errHalted) && strings.Contains(err.Error(), otherParent):
			e.noteHalt()
			e.standing.wait(wire.WaitForked, nil)
			e.Log.Error("this steward "+council.Explain(e.Waiting()), "block", e.Height())
			<-ctx.Done()
			return nil
		case errors.Is(err, errLeftBehind), errors.Is(err, errPeersHeard):
		case errors.Is(err, errDropped):
			e.Log.Warn("restarting consensus", "err", err)
		case errors.Is(err, errShort):
			e.Log.Warn("this steward's ledger is older than an epoch that others hold; it asks the other stewards again where the ledger ends")
		case errors.Is(err, errSetBack):
			e.Log.Warn("restarting consensus, which may be waiting for a time that the wall clock has been set back from")
		case errors.Is(err, errNeeded):
			e.Log.Warn("the others cannot agree on a block that this steward sits out; it votes again if they show that this is safe", "block", e.stuckAt)
		case errors.Is(err, errHalted) && e.Height() != haltedAt:
			haltedAt = e.Height()
			e.Log.Error("restarting consensus", "err", err)
		case errors.Is(err, errDamaged) && e.mayBeWhole(ctx, err):
			if time.Since(warned) > warnEvery {
				warned = time.Now()
				e.Log.Error("the disk fails; this steward keeps its data, and takes no part until it can open that", "dir", e.Dir, "err", err)
			}
			e.noteHalt()
			e.standing.wait(wire.WaitForRoom, nil)
			sleep(ctx, roomPause)
		case errors.Is(err, errDamaged) && e.Height() != damagedAt:
			damagedAt = e.Height()
			e.Log.Error("setting damaged data aside; the other stewards will supply the ledger", "dir", e.Dir, "err", err)
			if err := setAside(e.Config); err != nil {
				return err
			}
		default:
			return err
		}
	}
}

func (e *Engine) runOnce(parent context.Context) (err error) {
	ctx, fail := context.WithCancelCause(parent)
	defer fail(nil)
	if err := e.disks.Check(); err != nil {
		return err
	}
	go e.watchDisks(ctx, fail)
	defer func() {
		if cause := context.Cause(ctx); errors.Is(cause, mounts.ErrUnmounted) {
			err = cause // and not what a step made of being cut short
		}
	}()

	app := &application{Engine: e}
	d, err := app.open(fail)
	if err != nil {
		return err
	}
	defer d.close()
	e.noteFolder()
	defer app.saves.Wait()
	e.attach(d, nil)
	defer e.attach(nil, nil)

	if e.foundShort.Load() {
		e.admitted = false
	}
	link := rpc.NewLink(ctx, e.Caller)
	reports, cold, err := e.rejoin(link, d)
	if err != nil {
		return err
	}
	node, err := e.replay(ctx, d, app, fail, !cold && e.shown.Load() > d.blocks().Height())
	if errors.Is(err, ErrOtherRules) && cold {
		sleep(ctx, 8*e.proposeTimeout()) // the others need its answers to get as far, and to find out about their own programs
	}
	if err != nil {
		return err
	}
	if app.checked = true; e.Checked != nil {
		e.Checked()
	}
	// Only now does the machine hold all of this steward's history, which a checkpoint must not contradict.
	if err = e.fetchCheckpoint(link, reports, e.Height()); err == nil && cold {
		e.machine.AwaitWitnesses(ctx)
		err = e.awaitPeers(link, node)
	}
	if err != nil {
		return errors.Join(err, node.EventBus().Stop(), node.ProxyApp().Stop()) // the parts that run before the node is started
	}
	app.replayed.Store(true)
	e.behind() // before it can pass for one that votes
	d.syncing.Store(node.ConsensusReactor().WaitSync())
	if err := node.Start(); err != nil {
		return fmt.Errorf("start consensus on %s: %w", e.Listen, err)
	}
	defer node.stop()

	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { node.keepConnected(ctx) })
	tasks.Go(func() { d.limitLog(ctx) })
	if node.signer.mute { // to the others it is still starting
		fail(cmp.Or(e.awaitPeers(link, node), errPeersHeard))
		return context.Cause(ctx)
	}
	e.attach(d, node)
	tasks.Go(func() { e.send(ctx, node) })
	tasks.Go(func() { node.endStuckRounds(ctx, fail) })
	tasks.Go(func() {
		if err := e.watchForEpochs(rpc.NewLink(ctx, e.Caller)); err != nil {
			fail(err)
		}
	})
	fail(e.watchForLag(link, d, node))
	return context.Cause(ctx)
}

func (e *Engine) attach(d *disk, node *running) {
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
