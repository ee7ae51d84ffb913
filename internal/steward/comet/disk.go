package comet

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/privval"
	cmtstate "github.com/cometbft/cometbft/proto/tendermint/state"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"
	"github.com/syndtr/goleveldb/leveldb"
	"github.com/syndtr/goleveldb/leveldb/opt"
)

// A disk is CometBFT's data, which we open for it so that we can look inside.
type disk struct {
	halter
	dir    string
	dbs    map[string]dbm.DB
	signer *privval.FilePV
	retain atomic.Int64 // blocks below this height may be pruned

	lostLock bool // it may have had a lock on the block of its last vote, and CometBFT would not know
}

// openDisk opens data that leads on from cp, and replaces data that does not.
// It calls fail if a later read finds damage.
func openDisk(c Config, cp *checkpoint, fail func(error)) (*disk, error) {
	d := &disk{dir: filepath.Join(c.Dir, config.DefaultDataDir)}
	d.fail = fail
	err := d.open(nil)
	if err == nil {
		err = d.verify(cp.Height)
	}
	if err == nil && !d.leadsOnFrom(cp.Height) {
		hasBlocks := d.blocks().Height() > 0
		if d.close(); hasBlocks {
			err = keepReplaced(c)
		}
		if err == nil {
			err = errors.Join(os.RemoveAll(d.dir), d.open(nil))
		}
		if err == nil && cp.Height > 0 {
			err = d.bootstrap(cp)
		}
	}
	if err == nil {
		d.signer, err = loadSigner(c)
	}
	if err == nil {
		d.lostLock, err = d.checkLock(c)
	}
	if err != nil {
		d.close()
		return nil, fmt.Errorf("open %s: %w", c.Dir, err)
	}
	return d, nil
}

func (d *disk) open(options *opt.Options) error {
	d.dbs = make(map[string]dbm.DB)
	for _, name := range []string{"blockstore", "state", "evidence"} {
		db, err := dbm.NewGoLevelDBWithOpts(name, d.dir, options)
		if err == nil {
			d.dbs[name] = lenientDB{db, &d.halter}
			err = readAll(db)
		}
		// An error from the system, such as a full disk, says nothing about the data.
		if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT && errno != syscall.EIO {
			return err
		} else if err != nil {
			return fmt.Errorf("%w: %s: %w", errDamaged, name, err)
		}
	}
	return nil
}

// readAll makes LevelDB test every checksum now. CometBFT panics on a read that fails later.
func readAll(db dbm.DB) error {
	all, err := db.Iterator(nil, nil)
	if err != nil {
		return err
	}
	defer all.Close()
	for all.Valid() {
		all.Next()
	}
	return all.Error()
}

// verify checks that nothing is missing from the blocks above a height. LevelDB takes
// a damaged record in its journal for a torn write, and drops it without a word.
func (d *disk) verify(above int64) (err error) {
	defer blameDisk(&err)
	blocks, states := d.blocks(), d.states()
	s, err := states.Load()
	if err != nil {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	last := blocks.Height()
	if last == 0 && s.LastBlockHeight <= above {
		return nil
	}
	if s.LastBlockHeight != last && s.LastBlockHeight != last-1 || blocks.LoadSeenCommit(last) == nil {
		return fmt.Errorf("%w: it has blocks up to %d, and the state after block %d", errDamaged, last, s.LastBlockHeight)
	}
	for height := max(blocks.Base(), above+1); height <= last; height++ {
		if _, err := states.LoadValidators(height); err != nil || blocks.LoadBlock(height) == nil {
			return fmt.Errorf("%w: part of block %d is missing", errDamaged, height)
		}
	}
	return nil
}

// blameDisk, when deferred, turns a panic into errDamaged. That is how CometBFT reports data that makes no sense.
func blameDisk(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("%w: %v", errDamaged, cause)
	}
}

// keepReplaced moves CometBFT's data to replaced/, in case the checkpoint that takes its place is from another history after all.
// Only the last is kept, so that a steward which often falls behind does not fill its disk.
func keepReplaced(c Config) error {
	aside := filepath.Join(c.Dir, "replaced")
	from, to := checkpointsIn(c.Dir), checkpointsIn(aside)
	if err := errors.Join(os.RemoveAll(aside), os.MkdirAll(string(to), 0o700)); err != nil {
		return err
	}
	if len(from.list()) > 0 { // the data leads on from the older one
		if err := os.CopyFS(string(to), os.DirFS(string(from))); err != nil {
			return err
		}
	}
	return os.Rename(filepath.Join(c.Dir, config.DefaultDataDir), filepath.Join(aside, config.DefaultDataDir))
}

func (d *disk) close() {
	for _, db := range d.dbs {
		db.Close() // what matters was synced; CometBFT may have closed it already
	}
}

func (d *disk) provide(ctx *config.DBContext) (dbm.DB, error) {
	if db := d.dbs[ctx.ID]; db != nil {
		return db, nil
	}
	return nil, fmt.Errorf("CometBFT wants the unexpected database %q", ctx.ID)
}

// blocks returns the block store as it is now. It does not see later blocks.
func (d *disk) blocks() *store.BlockStore { return store.NewBlockStore(d.dbs["blockstore"]) }

func (d *disk) states() state.Store { return state.NewStore(d.dbs["state"], state.StoreOptions{}) }

func (d *disk) leadsOnFrom(height int64) bool {
	blocks := d.blocks()
	return blocks.Base() <= height+1 && (height == 0 || blocks.Height() > height)
}

// describe fills in CometBFT's part of cp. It reports false during a replay,
// when CometBFT's own state is already further on.
func (d *disk) describe(cp *checkpoint) (bool, error) {
	s, err := d.states().Load()
	if err != nil || s.LastBlockHeight != cp.Height {
		return false, err
	}
	// These depend on a steward's own history, and the checkpoint must not.
	s.Version.Software = ""
	s.LastHeightValidatorsChanged, s.LastHeightConsensusParamsChanged = cp.Height+2, cp.Height+1
	cp.Consensus = s.Bytes()
	cp.Commit, err = d.blocks().LoadBlockCommit(cp.Height).ToProto().Marshal()
	return err == nil, err
}

// bootstrap makes empty data look as if it had just applied the block of cp.
func (d *disk) bootstrap(cp *checkpoint) error {
	var encoded cmtstate.State
	if err := encoded.Unmarshal(cp.Consensus); err != nil {
		return err
	}
	s, err := state.FromProto(&encoded)
	if err != nil {
		return err
	}
	commit, err := parseCommit(cp.Commit)
	if err != nil {
		return err
	}
	return errors.Join(
		d.states().Bootstrap(*s),
		d.states().SetOfflineStateSyncHeight(cp.Height),
		d.blocks().SaveSeenCommit(cp.Height, commit),
	)
}

// trimMessages removes all but the newest two of the files that CometBFT has filled with the messages of
// consensus. It would keep a gigabyte of them, and reads back only those since the last block that it decided.
// So call this only just after it has decided one.
func (d *disk) trimMessages() {
	d.checkLog() // each block renews the rations, and there may be many in a second
	dir := filepath.Join(d.dir, "cs.wal")
	files, _ := os.ReadDir(dir) // what stays costs only room
	var full []int
	for _, f := range files {
		number, err := strconv.Atoi(strings.TrimPrefix(f.Name(), "wal."))
		if err == nil {
			full = append(full, number)
		}
	}
	slices.Sort(full)
	for _, number := range full[:max(len(full)-2, 0)] {
		os.Remove(filepath.Join(dir, fmt.Sprintf("wal.%03d", number)))
	}
}

func parseCommit(b []byte) (*types.Commit, error) {
	var encoded cmtproto.Commit
	if err := encoded.Unmarshal(b); err != nil {
		return nil, err
	}
	return types.CommitFromProto(&encoded)
}

// A lenientDB looks empty once it is closed or found damaged. CometBFT does not wait
// for its gossip goroutines when it stops, and they panic on a failed read.
type lenientDB struct {
	dbm.DB
	*halter
}

func (db lenientDB) Get(key []byte) ([]byte, error) {
	value, err := db.DB.Get(key)
	if err != nil && !errors.Is(err, leveldb.ErrClosed) {
		db.fail(fmt.Errorf("%w: %w", errHalted, err))
	}
	return value, nil
}
