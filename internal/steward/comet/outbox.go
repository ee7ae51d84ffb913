package comet

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// An entry is one caller's wait for a block.
type entry struct {
	tx     []byte // nil if any new block will do
	sender proof.Key
	turn   int64 // see outbox
	done   chan struct{}
	err    error // once done
}

func (n *entry) cost() int {
	if n.tx == nil {
		return 0
	}
	return len(n.tx) + txFrameBytes
}

// A sentBundle is a bundle of this steward's on its way.
type sentBundle struct {
	bundle
	entries []*entry
	sealed  time.Time
}

// An outbox holds entries until they are applied. Its queue is a fair queue by bytes, since
// anyone who is admitted can hand in transactions, and must not use up this steward's allowance.
// An entry's turn is its cost after that of its sender's last, or of the last entry sent.
type outbox struct {
	wake chan struct{}

	mu      sync.Mutex
	queue   []*entry            // in order of turn
	turn    int64               // of the last entry sent
	turns   map[proof.Key]int64 // of each sender's last entry in the queue
	queued  int                 // bytes
	flying  *sentBundle         // sent, and not yet in a block
	ordered *sentBundle         // in the last block, and so applied in the next

	haltedSince time.Time // when the disk first stopped consensus; zero once there has been a block after haltedAt
	haltedAt    int64
}

// A Future waits for a transaction to be applied, and returns the machine's
// error for it. After wire.ErrBusy it may be applied all the same.
type Future func(context.Context) error

var (
	errUnconfirmed = fmt.Errorf("%w: the ledger has not confirmed the transaction yet", wire.ErrBusy)
	errFull        = fmt.Errorf("%w: too many transactions wait for the ledger", wire.ErrBusy)
)

// Submit queues an encoded transaction. If the queue is full, whoever has most in it is turned away.
func (e *Engine) Submit(sender proof.Key, tx []byte) (Future, error) {
	if len(tx) > MaxTxBytes {
		return nil, fmt.Errorf("%w: transaction of %d bytes, limit %d", wire.ErrInvalid, len(tx), MaxTxBytes)
	}
	n := &entry{tx: tx, sender: sender, done: make(chan struct{})}
	if !e.outbox.add(n, e.book.Load().LogBytes/2) {
		return nil, errFull
	}
	return func(ctx context.Context) error {
		select {
		case <-n.done:
			return n.err
		case <-ctx.Done():
			return errUnconfirmed
		}
	}, nil
}

// add queues n, and then drops the last entries until the queue is within a limit. It reports whether n has stayed.
func (o *outbox) add(n *entry, limitBytes int) (stayed bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	defer o.rouse()
	n.turn = max(o.turn, o.turns[n.sender]) + int64(n.cost())
	o.turns[n.sender] = n.turn
	at := sort.Search(len(o.queue), func(i int) bool { return o.queue[i].turn > n.turn })
	o.queue, o.queued = slices.Insert(o.queue, at, n), o.queued+n.cost()
	for o.queued > limitBytes {
		last := o.queue[len(o.queue)-1]
		o.queue, o.queued = o.queue[:len(o.queue)-1], o.queued-last.cost()
		o.turns[last.sender] = last.turn - int64(last.cost())
		last.err = errFull
		close(last.done)
	}
	return at < len(o.queue)
}

// Sync has a block applied that was agreed after the call began. So on success
// the machine has seen all that any steward had applied by then, and a new time.
func (e *Engine) Sync(ctx context.Context) error {
	future, err := e.Submit(proof.Key{}, nil)
	if err != nil {
		return err
	}
	return future(ctx)
}

// Overdue returns how long this steward's oldest bundle has waited to be applied,
// or how long its disk has kept it from applying a block, in which time it sends no bundle.
func (e *Engine) Overdue() time.Duration {
	o := &e.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.haltedSince.IsZero() {
		return time.Since(o.haltedSince)
	}
	for _, p := range []*sentBundle{o.ordered, o.flying} {
		if p != nil {
			return time.Since(p.sealed)
		}
	}
	return 0
}

// Halted reports whether the disk has stopped consensus, and no block has been applied since.
func (e *Engine) Halted() bool {
	o := &e.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	return !o.haltedSince.IsZero()
}

// noteHalt says that the disk has stopped consensus. Only a new block ends that, since a disk may have room for a probe and no more.
func (e *Engine) noteHalt() {
	o := &e.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.haltedSince.IsZero() {
		o.haltedSince, o.haltedAt = time.Now(), e.Height()
	}
}

func (o *outbox) rouse() {
	select {
	case o.wake <- struct{}{}:
	default:
	}
}

// send moves entries from the outbox to CometBFT, one bundle at a time, until ctx is done.
func (e *Engine) send(ctx context.Context, node *running) {
	defer e.outbox.giveUp()
	// Until then the others, if they are starting too, would discard what we send.
	for node.ConsensusReactor().WaitSync() && sleep(ctx, e.proposeTimeout()/5) {
	}
	var encoded []byte
	overdue := time.NewTimer(e.proposeTimeout())
	defer overdue.Stop()
	for {
		if p := e.seal(); p != nil {
			p.Signature = e.Identity.Sign(p.digest(e.network()))
			encoded = codec.Encode(&p.bundle)
			node.offer(encoded)
			overdue.Reset(e.proposeTimeout())
		}
		select {
		case <-ctx.Done():
			return
		case <-e.outbox.wake:
		case <-overdue.C:
			// CometBFT gossips a bundle once, and a steward that was starting up or
			// far behind has discarded it. Without another copy it would wait for ever.
			if e.outbox.inFlight() {
				node.offer(encoded)
				node.broadcast(encoded)
				overdue.Reset(e.proposeTimeout())
			}
		}
	}
}

// seal returns the next bundle to send, if there is need and room for one.
func (e *Engine) seal() *sentBundle {
	o := &e.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	book := e.book.Load()
	mine := book.account(e.Identity.Key())
	if mine == nil || o.flying != nil || len(o.queue) == 0 {
		return nil
	}
	p := &sentBundle{sealed: time.Now()}
	p.Author, p.After = mine.Steward, mine.Last
	rand.Read(p.Nonce[:])
	for room := book.allowance(mine); len(o.queue) > 0 && o.queue[0].cost() <= room && len(p.Txs) < maxBundleTxs; {
		n := o.queue[0]
		o.queue, o.queued, room = o.queue[1:], o.queued-n.cost(), room-n.cost()
		p.entries, o.turn = append(p.entries, n), max(o.turn, n.turn)
		if n.tx != nil {
			p.Txs = append(p.Txs, n.tx)
		}
	}
	maps.DeleteFunc(o.turns, func(_ proof.Key, turn int64) bool { return turn <= o.turn })
	o.flying = p
	return p
}

func (o *outbox) inFlight() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.flying != nil
}

// publish makes the book after a block current, given the bundles in that block.
func (e *Engine) publish(k book, bundles []*bundle) {
	o := &e.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	defer o.rouse()
	e.book.Store(&k)
	if k.Height > o.haltedAt {
		o.haltedSince = time.Time{}
	}
	p := o.flying
	if mine := k.account(e.Identity.Key()); p == nil || mine != nil && mine.Last == p.After {
		return
	}
	o.flying = nil
	if slices.ContainsFunc(bundles, p.is) {
		o.ordered = p
		return
	}
	// Its place went to a bundle from before this steward restarted.
	o.queue, o.queued = append(p.entries, o.queue...), o.queued+p.cost()
}

func (p *sentBundle) is(b *bundle) bool { return b.Author == p.Author && b.Nonce == p.Nonce }

// finish releases those who wait for a bundle that has been applied, if it is ours.
func (o *outbox) finish(b *bundle, errs []error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.ordered == nil || !o.ordered.is(b) {
		return
	}
	for _, n := range o.ordered.entries {
		if n.tx != nil {
			n.err, errs = errs[0], errs[1:]
		}
		close(n.done)
	}
	o.ordered = nil
}

// giveUp releases those who wait for bundles whose mempool is gone.
func (o *outbox) giveUp() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, p := range []*sentBundle{o.ordered, o.flying} {
		for i := 0; p != nil && i < len(p.entries); i++ {
			p.entries[i].err = errUnconfirmed
			close(p.entries[i].done)
		}
	}
	o.ordered, o.flying = nil, nil
}

func (e *Engine) network() proof.Hash { return e.Verifier.Genesis().Network }

// sleep waits for d, and reports whether ctx is still live.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
