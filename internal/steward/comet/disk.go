package comet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/config"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/privval"
	cmtstate "github.com/cometbft/cometbft/proto/tendermint/state"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"
	"github.com/syndtr/goleveldb/leveldb"
)

// A disk is CometBFT's data, which we open for it so that we can look inside.
type disk struct {
	dir    string
	dbs    map[string]dbm.DB
	signer *privval.FilePV
	retain int64 // blocks below this height may be pruned
}

// openDisk opens data that leads on from cp, and replaces data that does not.
func openDisk(c Config, cp *checkpoint) (*disk, error) {
	d := &disk{dir: filepath.Join(c.Dir, config.DefaultDataDir)}
	err := d.open()
	if err == nil && !d.leadsOnFrom(cp.Height) {
		d.close()
		err = errors.Join(os.RemoveAll(d.dir), d.open())
		if err == nil && cp.Height > 0 {
			err = d.bootstrap(cp)
		}
	}
	if err == nil {
		d.signer, err = loadSigner(c)
	}
	if err != nil {
		d.close()
		return nil, fmt.Errorf("open %s: %w; if it is damaged, remove it and it will be fetched from the other stewards", c.Dir, err)
	}
	return d, nil
}

func (d *disk) open() error {
	d.dbs = make(map[string]dbm.DB)
	for _, name := range []string{"blockstore", "state", "evidence"} {
		db, err := dbm.NewGoLevelDB(name, d.dir)
		if err != nil {
			return err
		}
		d.dbs[name] = lenientDB{db}
	}
	return nil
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

// loadSigner returns a signer that remembers its last vote on disk, but not its key.
func loadSigner(c Config) (*privval.FilePV, error) {
	path := filepath.Join(c.Dir, "signed.json")
	signer := privval.NewFilePV(privateKey(c.Identity), "", path)
	file, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return signer, nil
	} else if err != nil {
		return nil, err
	}
	return signer, cmtjson.Unmarshal(file, &signer.LastSignState)
}

// A lenientDB looks empty once it is closed. CometBFT does not wait for its
// gossip goroutines when it stops, and they panic on a failed read.
type lenientDB struct{ dbm.DB }

func (db lenientDB) Get(key []byte) ([]byte, error) {
	value, err := db.DB.Get(key)
	if errors.Is(err, leveldb.ErrClosed) {
		return nil, nil
	}
	return value, err
}
