package peer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// openStore opens a peer's store, unless it holds the blocks of another network. The peer would
// serve proofs that nobody here accepts, and could be evicted for that.
func openStore(c *Config) (*store.Store, error) {
	s, err := store.Open(home.StorePath(c.Dir), store.Options{MaxBytes: c.MaxDiskBytes, Reached: readMark(c.Dir), Log: c.Log, KeepsSpare: true})
	if err != nil {
		return nil, err
	}
	if network, known := networkOf(s); known && network != c.Genesis.Network {
		return nil, errors.Join(fmt.Errorf("%w: %s holds blocks of the network %.8s, not of %.8s; move it away, or start with that network's genesis",
			home.ErrOtherNetwork, home.StorePath(c.Dir), network, c.Genesis.Network), s.Close())
	}
	return s, nil
}

// networkOf returns the network of the first proof that a store can read.
func networkOf(s *store.Store) (network proof.Hash, known bool) {
	entries, _ := s.Scan(proof.Prefix{}, proof.Ref{}, 16)
	for _, e := range entries {
		if p, err := s.Proposal(e.Ref); err == nil {
			return p.Network, true
		}
	}
	return network, false
}

// A diskWatch reports what the store has lost without any read failing. Repair
// mends such a loss within seconds, and nobody would learn that the disk is bad.
type diskWatch struct {
	*Peer
	storeID    []byte     // as last seen; it is kept outside the store, to outlive it
	mark       store.Mark // likewise
	recoveries uint64
	unwritable bool
}

func (p *Peer) watchDisk() *diskWatch {
	id, _ := os.ReadFile(home.StoreIDPath(p.config.Dir)) // none at the first start
	return &diskWatch{Peer: p, storeID: id}
}

func (w *diskWatch) look() {
	defer w.noteMark()
	defer w.saveFindings()
	if recoveries := w.store.Recoveries(); recoveries != w.recoveries {
		w.recoveries = recoveries
		w.report("its store had damaged contents, or a damaged index")
	}
	if was := w.unwritable; w.store.Unwritable() != was {
		if w.unwritable = !was; w.unwritable {
			w.report("its disk has free space, and takes no writes")
		}
	}
	id := w.store.ID()
	if bytes.Equal(id[:], w.storeID) {
		return
	}
	if w.storeID != nil {
		w.report("its store was emptied, replaced or rolled back, or has lost records")
		if err := noteFormerStore(w.config.Dir, w.config.Now()); err != nil {
			w.config.Log.Warn("the loss of the store is not noted", "err", err)
			w.storeID = id[:]
			return // the old id stays on file, so that a leave or the next start sees the loss
		}
	}
	w.storeID = id[:]
	if err := durable.WriteFile(home.StoreIDPath(w.config.Dir), w.storeID, 0o600); err != nil {
		w.config.Log.Warn("the store's id is not noted", "err", err)
	}
}

// noteMark needs no sync: an older mark is still true.
func (w *diskWatch) noteMark() {
	mark := w.store.Mark()
	if mark == w.mark || w.store.SavedID() != w.store.ID() { // the old mark must catch the old id, should that come back
		return
	}
	w.mark = mark
	f, err := os.OpenFile(home.MarkPath(w.config.Dir), os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		err = errors.Join(binary.Write(f, binary.BigEndian, mark), f.Close())
	}
	if err != nil {
		w.config.Log.Debug("the store's mark is not noted", "err", err)
	}
}

// readMark returns the mark that was last noted in a home, or zero.
func readMark(dir string) store.Mark {
	if file, _ := os.ReadFile(home.MarkPath(dir)); len(file) == 8 {
		return store.Mark(binary.BigEndian.Uint64(file))
	}
	return 0
}

func (w *diskWatch) report(detail string) {
	w.config.Log.Warn("finding", "kind", findings.Corruption, "detail", detail)
	w.findings.Report(w.config.Now(), findings.Finding{Kind: findings.Corruption, Peer: w.ID(), Detail: detail})
	w.saveFindings()
}

func (w *diskWatch) saveFindings() {
	if err := w.findings.Sync(); err != nil {
		w.config.Log.Warn("findings are not saved", "err", err)
	}
}
