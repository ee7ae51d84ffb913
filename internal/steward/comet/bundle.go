package comet

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"runtime"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const (
	// MaxTxBytes bounds a transaction.
	MaxTxBytes = 256 << 10

	maxBundleTxs      = 4096
	maxBundleBytes    = 2 * MaxTxBytes
	maxQueuedBytes    = 16 << 20
	maxMempoolBundles = 4096
	bundleInterval    = 10 * time.Millisecond
)

// A bundle is what CometBFT takes for one transaction. Its cost for each of
// those is far above ours, so a steward sends what it has gathered as one.
type bundle struct {
	Nonce [16]byte // makes it new, however old its transactions
	Txs   [][]byte
}

func (b *bundle) Code(c *codec.Coder) {
	c.Fixed(b.Nonce[:])
	codec.ListFunc(c, &b.Txs, maxBundleTxs, func(tx *[]byte) { c.Bytes(tx, MaxTxBytes) })
}

// checked is what Machine.Check made of a transaction.
type checked[T any] struct {
	tx  T
	err error
}

// check returns the transactions of an encoded bundle, verified on all cores.
func (e *Engine[T]) check(encoded []byte) ([]checked[T], error) {
	id := proof.Hash(sha256.Sum256(encoded))
	if txs, ok := e.checked.Get(id); ok {
		return txs, nil
	}
	var b bundle
	if err := codec.Decode(encoded, &b); err != nil {
		return nil, err
	}
	txs := make([]checked[T], len(b.Txs))
	var workers sync.WaitGroup
	for first, n := 0, min(runtime.GOMAXPROCS(0), len(txs)); first < n; first++ {
		workers.Go(func() {
			for i := first; i < len(txs); i += n {
				txs[i].tx, txs[i].err = e.machine.Check(b.Txs[i])
			}
		})
	}
	workers.Wait()
	e.checked.Put(id, txs)
	return txs, nil
}

// A parcel is a bundle of this steward's on its way, and who waits for it.
type parcel[T any] struct {
	bundle
	checked []checked[T]
	bytes   int
	done    chan struct{}
	errs    []error // for each transaction, once done; nil if the parcel was dropped
}

// An outbox holds parcels until they are applied.
type outbox[T any] struct {
	wake chan struct{}

	mu     sync.Mutex
	queue  []*parcel[T]
	queued int // bytes
	sent   map[proof.Hash]*parcel[T]
}

func newOutbox[T any]() outbox[T] {
	return outbox[T]{wake: make(chan struct{}, 1), sent: make(map[proof.Hash]*parcel[T])}
}

// open returns an unsent parcel with room for a transaction of the given size.
// The caller holds o.mu.
func (o *outbox[T]) open(size int) *parcel[T] {
	select {
	case o.wake <- struct{}{}:
	default:
	}
	if n := len(o.queue); n > 0 && len(o.queue[n-1].Txs) < maxBundleTxs && o.queue[n-1].bytes+size <= maxBundleBytes {
		return o.queue[n-1]
	}
	p := &parcel[T]{done: make(chan struct{})}
	o.queue = append(o.queue, p)
	return p
}

// finish releases those who wait for a bundle, if it is one of ours.
func (o *outbox[T]) finish(id proof.Hash, errs []error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if p := o.sent[id]; p != nil {
		delete(o.sent, id)
		p.errs = errs
		close(p.done)
	}
}

// A Receipt waits for a transaction to be applied, and returns the machine's
// error for it. After wire.ErrBusy it may be applied all the same.
type Receipt func(context.Context) error

var errUnconfirmed = fmt.Errorf("%w: the ledger has not confirmed the transaction yet", wire.ErrBusy)

// Submit queues an encoded transaction, along with what Machine.Check made of it.
func (e *Engine[T]) Submit(encoded []byte, tx T) (Receipt, error) {
	o := &e.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(encoded) > MaxTxBytes {
		return nil, fmt.Errorf("%w: transaction of %d bytes, limit %d", wire.ErrInvalid, len(encoded), MaxTxBytes)
	}
	if o.queued+len(encoded) > maxQueuedBytes {
		return nil, fmt.Errorf("%w: too many transactions wait for the ledger", wire.ErrBusy)
	}
	p := o.open(len(encoded))
	i := len(p.Txs)
	p.Txs, p.checked = append(p.Txs, encoded), append(p.checked, checked[T]{tx: tx})
	p.bytes += len(encoded)
	o.queued += len(encoded)
	return func(ctx context.Context) error {
		if err := p.wait(ctx); err != nil {
			return err
		}
		return p.errs[i]
	}, nil
}

// Sync has a block applied that was agreed after the call began. So on success
// the machine has seen all that any steward had applied by then, and a new time.
func (e *Engine[T]) Sync(ctx context.Context) error { return e.outbox.nudge().wait(ctx) }

// nudge makes sure that a parcel will be sent, if only an empty one.
func (o *outbox[T]) nudge() *parcel[T] {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.open(0)
}

func (p *parcel[T]) wait(ctx context.Context) error {
	select {
	case <-p.done:
		if p.errs != nil {
			return nil
		}
	case <-ctx.Done():
	}
	return errUnconfirmed
}

// send moves parcels from the outbox to CometBFT until ctx is done.
func (e *Engine[T]) send(ctx context.Context, node *running) {
	defer e.outbox.dropSent()
	// Until then the others, if they are starting too, would discard what we send.
	for node.ConsensusReactor().WaitSync() && sleep(ctx, 5*bundleInterval) {
	}
	patience := e.proposeTimeout()
	overdue := time.NewTimer(patience)
	defer overdue.Stop()
	for height := e.Height(); sleep(ctx, bundleInterval); {
		for _, p := range e.outbox.take() {
			encoded := codec.Encode(&p.bundle)
			id := proof.Hash(sha256.Sum256(encoded))
			e.outbox.track(id, p)
			e.checked.Put(id, p.checked)
			if node.offer(encoded) != nil {
				e.checked.Delete(id)
				e.outbox.finish(id, nil)
			}
			overdue.Reset(patience)
		}
		select {
		case <-ctx.Done():
		case <-e.outbox.wake:
		case <-overdue.C:
			// CometBFT gossips a bundle once, and a steward that was starting up
			// has discarded it. Without another, it would wait for work for ever.
			if e.outbox.awaiting() {
				if height == e.Height() {
					e.outbox.nudge()
				}
				overdue.Reset(patience)
			}
			height = e.Height()
		}
	}
}

// take seals and returns the unsent parcels.
func (o *outbox[T]) take() []*parcel[T] {
	o.mu.Lock()
	defer o.mu.Unlock()
	queue := o.queue
	o.queue, o.queued = nil, 0
	for _, p := range queue {
		rand.Read(p.Nonce[:])
	}
	return queue
}

func (o *outbox[T]) track(id proof.Hash, p *parcel[T]) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.sent[id] = p
}

func (o *outbox[T]) awaiting() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.sent) > 0
}

// dropSent gives up on parcels whose mempool is gone.
func (o *outbox[T]) dropSent() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, p := range o.sent {
		close(p.done)
	}
	clear(o.sent)
}

// sleep waits for d, and reports whether ctx is still live.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
