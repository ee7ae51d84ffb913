package comet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/libs/autofile"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/state"

	"lanternpost.org/lanternpost/internal/base/system"
	"lanternpost.org/lanternpost/internal/wire/rpc"
)

// CometBFT panics whenever it cannot write. It recovers from that while it decides blocks, but not
// while it fetches old ones or replays its log. This file makes those end the run, and not the program.

// A halter ends one run of consensus.
type halter struct {
	fail    func(error)
	syncing atomic.Bool // only the goroutine that fetches old blocks writes now

	rounds  *consensus.State
	logPath string
	log     atomic.Pointer[autofile.Group] // of the messages of consensus, once that has started

	checking sync.Mutex // held by checkLog
}

// check passes on the outcome of a write. But if that would make CometBFT panic
// where nothing recovers, it ends the run and the calling goroutine instead.
func (h *halter) check(err error) error {
	if err != nil && h.syncing.Load() {
		h.fail(fmt.Errorf("%w: %w", errHalted, err))
		runtime.Goexit()
	}
	return err
}

func (db lenientDB) Set(key, value []byte) error     { return db.check(db.DB.Set(key, value)) }
func (db lenientDB) SetSync(key, value []byte) error { return db.check(db.DB.SetSync(key, value)) }
func (db lenientDB) NewBatch() dbm.Batch             { return checkedBatch{db.DB.NewBatch(), db.halter} }

type checkedBatch struct {
	dbm.Batch
	*halter
}

func (b checkedBatch) Write() error     { return b.check(b.Batch.Write()) }
func (b checkedBatch) WriteSync() error { return b.check(b.Batch.WriteSync()) }

// A guardedReactor is CometBFT's consensus, except that a failure to start ends the run.
type guardedReactor struct {
	*consensus.Reactor
	*halter
	broken  atomic.Bool
	rations rations
}

// guard is a node.Option.
func (h *halter) guard(n *node.Node) {
	node.CustomReactors(map[string]p2p.Reactor{"CONSENSUS": &guardedReactor{Reactor: n.ConsensusReactor(), halter: h}})(n)
}

func (r *guardedReactor) Start() error {
	r.attempt(!r.WaitSync(), r.rounds.GetLastHeight(), r.Reactor.Start)
	return nil // so that the node is stopped in the usual way, and frees its port
}

func (r *guardedReactor) SwitchToConsensus(s state.State, skipWAL bool) {
	r.syncing.Store(false)
	r.attempt(true, s.LastBlockHeight, func() error {
		r.Reactor.SwitchToConsensus(s, skipWAL)
		return nil
	})
}

// attempt calls start, which begins consensus itself after a block, unless old blocks are to be fetched first.
func (r *guardedReactor) attempt(begins bool, after int64, start func() error) {
	halt := func(cause any) {
		r.broken.Store(true)
		r.fail(fmt.Errorf("%w: %.300v", errHalted, fmt.Sprint(cause))) // CometBFT appends its whole state
	}
	defer func() {
		if cause := recover(); cause != nil {
			halt(cause)
		}
	}()
	if begins {
		err := beginLog(r.logPath, after)
		if err == nil {
			err = startLog(r.rounds, r.logPath)
		}
		if err != nil {
			halt(err)
			return
		}
		defer r.adoptLog(r.rounds) // CometBFT opens it anew if it finds it damaged
	}
	if err := start(); err != nil {
		halt(err)
	}
}

func (r *guardedReactor) Stop() error {
	if !r.broken.Load() {
		return r.Reactor.Stop()
	}
	go func() { _ = r.Reactor.Stop() }() // in the end it waits for a goroutine that never began
	return nil
}

// mayBeWhole reports whether data that failed to open with err is to be kept, and tried again. An I/O error may pass, and may
// hit all stewards at once. So it counts as damage only on a disk that works otherwise, and while an honest steward has the ledger.
func (e *Engine) mayBeWhole(ctx context.Context, err error) bool {
	if !strings.Contains(err.Error(), syscall.EIO.Error()) {
		return false
	}
	if failed, ok := errors.AsType[*fs.PathError](err); ok && (failed.Op == "write" || failed.Op == "sync") || tryRoom(e.Dir) != nil {
		return true
	}
	reports, _ := e.poll(rpc.NewLink(ctx, e.Caller), true)
	holders := 0
	for _, r := range reports {
		// After a cold start the others vote only once this steward answers, so a commit must do.
		if r.Voting || e.shownBy(r) > 0 {
			holders++
		}
	}
	return holders <= e.Verifier.Council().Faults()
}

// watchDisks ends a run whose disk is unmounted. Its open files may still work, but its paths lead elsewhere.
func (e *Engine) watchDisks(ctx context.Context, fail func(error)) {
	for sleep(ctx, roomPause) {
		if err := e.disks.Check(); err != nil {
			fail(err)
		}
	}
}

// DiskFull reports whether err comes of a full disk. CometBFT passes most errors on as text.
func DiskFull(err error) bool {
	return err != nil && slices.ContainsFunc(system.FullErrors, func(full error) bool { return strings.Contains(err.Error(), full.Error()) })
}

const (
	roomBytes = 2 * maxBundleBytes // enough for a few blocks
	roomPause = time.Second
)

// AwaitRoom says that the disk of a folder is full, and returns once it is not, or ctx is done.
func AwaitRoom(ctx context.Context, dir string, log *slog.Logger) {
	for tries := 0; ; tries++ {
		if tries%60 == 0 {
			log.Error("the disk is full; this steward takes no part until there is room", "dir", dir)
		}
		if !sleep(ctx, roomPause) || !DiskFull(tryRoom(dir)) {
			return
		}
	}
}

// HasRoom reports whether the disk of a folder could take a few blocks.
func HasRoom(dir string) bool { return tryRoom(dir) == nil }

func tryRoom(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	path := filepath.Join(dir, "room")
	return errors.Join(os.WriteFile(path, make([]byte, roomBytes), 0o600), os.Remove(path))
}
