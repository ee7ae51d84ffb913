package steward

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/horizon"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

const (
	foldsPerRound = 3       // ledger entries that a steward makes in a Timing.Stamp, at most
	maxFoldRoots  = 1 << 15 // so a fold adds at most 15 hashes to a stamp
)

// A stampBatcher folds many peers' roots into one entry of the ledger.
type stampBatcher struct {
	interval time.Duration
	senders  *flow.RateLimit
	opened   signal

	mu      sync.Mutex
	open    *fold // taking roots; nil if none have come
	lastDue time.Time
	tickets *recent.Map[proof.Hash, ticket] // by a peer's root

	sent     proof.Hash   // the root of the last fold that went to the ledger
	recorded *leafInEpoch // where the ledger has put that
}

type leafInEpoch struct {
	path     proof.Path
	epoch    proof.Term
	horizons horizon.Edition
}

// A fold is the roots that go into the ledger together.
type fold struct {
	roots []proof.Hash
	due   time.Time

	// Set together, once the ledger has answered.
	tree     proof.Tree
	anchor   *proof.Anchor
	horizons horizon.Edition
	failed   bool
}

type ticket struct {
	fold  *fold
	index int
}

func newStampBatcher(t *proof.Timing) stampBatcher {
	return stampBatcher{
		interval: t.Stamp.Std() / foldsPerRound,
		senders:  flow.NewRateLimit(t.Stamp.Std()/wire.StampsPerRound, wire.StampsPerRound),
		tickets:  recent.New[proof.Hash, ticket](8 * maxFoldRoots),
	}
}

func (s *steward) stamp(from proof.Key, m *wire.Stamp) (*wire.Stamped, error) {
	if !s.isPeer(from) {
		return nil, errNotAPeer
	}
	b := &s.stamps
	b.mu.Lock()
	defer b.mu.Unlock()
	t, ok := b.tickets.Get(m.Root)
	if !ok || t.fold.failed {
		if !b.senders.Take(time.Now(), from) {
			return nil, errTooOften
		}
		var err error
		if t, err = b.take(m.Root); err != nil {
			return nil, err
		}
	}
	if f := t.fold; f.anchor != nil {
		return &wire.Stamped{Stamp: &proof.Stamp{Path: f.tree.Path(t.index), Anchor: *f.anchor}, Horizons: f.horizons.Prove(m.Blocks)}, nil
	}
	return &wire.Stamped{Wait: max(time.Until(t.fold.due), 0) + s.timing.Heartbeat.Std()/4 + b.stagger(m.Root)}, nil
}

// stagger spreads a fold's peers over half the time until the next. Otherwise they would all
// come back together, and most members of most cohorts would be busy storing stamps at once.
func (b *stampBatcher) stagger(root proof.Hash) time.Duration {
	return b.interval / 2 * time.Duration(binary.BigEndian.Uint16(root[:])) >> 16
}

// take adds root to the open fold. The caller holds d.mu.
func (b *stampBatcher) take(root proof.Hash) (ticket, error) {
	if b.open == nil {
		b.lastDue = time.Now().Add(max(time.Until(b.lastDue.Add(b.interval)), 0))
		b.open = &fold{due: b.lastDue}
		b.opened.raise()
	}
	if len(b.open.roots) == maxFoldRoots {
		return ticket{}, fmt.Errorf("%w: too many roots wait for a stamp", wire.ErrBusy)
	}
	t := ticket{b.open, len(b.open.roots)}
	b.open.roots = append(b.open.roots, root)
	b.tickets.Put(root, t)
	return t, nil
}

// takeDue returns the open fold if it is due, and otherwise how long to wait.
func (b *stampBatcher) takeDue() (*fold, time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f := b.open
	if f == nil {
		return nil, forever
	}
	if wait := time.Until(f.due); wait > 0 {
		return nil, wait
	}
	b.open = nil
	return f, 0
}

func (s *steward) foldStamps() {
	b := &s.stamps
	for s.ctx.Err() == nil {
		opened := b.opened.next()
		f, wait := b.takeDue()
		if f == nil {
			s.await(opened, wait)
			continue
		}
		tree := proof.NewTree(f.roots)
		anchor, horizons, err := s.anchor(tree.Root())
		if err != nil {
			s.Log.Debug("stamp", "roots", len(f.roots), "err", err)
		} else {
			s.metrics.stamps.Add(float64(len(f.roots)))
		}
		b.mu.Lock()
		f.tree, f.anchor, f.horizons, f.failed = tree, anchor, horizons, err != nil
		b.mu.Unlock()
	}
}

// submit has a root recorded, one at a time. It goes by the epochs and not by the fate of
// its transaction, which is refused as a repeat if a liar has put a copy in the ledger first.
func (b *stampBatcher) submit(root proof.Hash, attest func(record.Body) error) (*leafInEpoch, error) {
	b.mu.Lock()
	b.sent, b.recorded = root, nil
	b.mu.Unlock()
	err := attest(&record.Stamps{Root: root})
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.recorded == nil {
		return nil, cmp.Or(err, errors.New("no epoch has the root"))
	}
	return b.recorded, nil
}

// note looks for the root that was sent among those of a block.
func (b *stampBatcher) note(o *ledger.Outcome) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, stamp := range o.Stamps {
		if stamp.Root == b.sent {
			b.recorded = &leafInEpoch{stamp.Path, o.Epoch.Number, o.Horizons}
		}
	}
}

// anchor puts root in an epoch, and also returns that epoch's horizons.
func (s *steward) anchor(root proof.Hash) (*proof.Anchor, horizon.Edition, error) {
	leaf, err := s.stamps.submit(root, s.attest)
	if err != nil {
		return nil, horizon.Edition{}, err
	}
	epoch, err := s.signedEpoch(leaf.epoch)
	if err != nil {
		return nil, horizon.Edition{}, err
	}
	return &proof.Anchor{Path: leaf.path, Epoch: epoch}, leaf.horizons, nil
}
