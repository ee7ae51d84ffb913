package peer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// openFolder is replaced by tests.
var openFolder = store.Open

// openStore opens a peer's store, unless it holds the blocks of another network. The peer would
// serve proofs that nobody here accepts, and could be evicted for that.
func openStore(c *Config, o store.Options) (*store.Store, error) {
	o.MaxBytes, o.Log, o.KeepsSpare = c.MaxDiskBytes, c.Log, true
	s, err := openFolder(home.StorePath(c.Dir), o)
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
	id := w.store.ID()
	if bytes.Equal(id[:], w.storeID) {
		return
	}
	if w.storeID != nil {
		w.report("its store was emptied, replaced or rolled back, or has lost records")
		ended := w.store.Beside()
		err := noteFormerStore(w.config.Dir, w.config.Now())
		if ended(); err != nil {
			w.config.Log.Warn("the loss of the store is not noted", "err", err)
			w.storeID = id[:]
			return // the old id stays on file, so that a leave or the next start sees the loss
		}
	}
	w.storeID = id[:]
	defer w.store.Beside()()
	if err := durable.WriteFile(home.StoreIDPath(w.config.Dir), w.storeID, 0o600); err != nil {
		w.config.Log.Warn("the store's id is not noted", "err", err)
	}
}

// watchHealth times the disk, and reports each way in which it begins to fail. It leaves the saving of findings to upkeep, since the disk may hang.
func (p *Peer) watchHealth(ctx context.Context) {
	for was := store.Sound; ; {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
		health := p.store.Watch()
		if health == store.Slow { // that is no fault
			continue
		}
		if health > was || health == store.Unwritable && was != health {
			p.reportDisk(health.String())
		}
		was = health
	}
}

func (p *Peer) reportDisk(detail string) {
	p.findings.Report(p.config.Now(), findings.Finding{Kind: findings.Corruption, Peer: p.ID(), Detail: detail})
	p.config.Log.Warn("finding", "kind", findings.Corruption, "detail", detail)
}

func (p *Peer) syncFindings() error {
	defer p.store.Beside()()
	return p.findings.Sync()
}

func (w *diskWatch) report(detail string) {
	w.reportDisk(detail)
	w.saveFindings()
}

func (w *diskWatch) saveFindings() {
	if err := w.syncFindings(); err != nil {
		w.config.Log.Warn("findings are not saved", "err", err)
	}
}
