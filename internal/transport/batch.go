package transport

import (
	"net/netip"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// Six in seven of a read's calls are queries for heads, and nearly all of their
// cost is that of a packet. So queries that follow closely on one still
// unanswered wait for each other, and share a packet. A lone query never waits.

const (
	// gatherFor is the longest that a query waits for company.
	gatherFor = 3 * time.Millisecond
	// headBytes is room for most heads.
	headBytes = 64
)

// A batcher gathers the queries for heads that are bound for one node.
type batcher struct {
	node *Node
	to   proof.Contact

	mu      sync.Mutex
	addr    netip.AddrPort
	flight  uint64    // counts the calls made
	until   time.Time // when to stop waiting for the last of them; zero once it has ended
	waiting []outgoing
	timer   *time.Timer
}

func (b *batcher) ask(addr netip.AddrPort, r outgoing) {
	now := time.Now()
	b.mu.Lock()
	b.addr, b.waiting = addr, append(b.waiting, r)
	if wait := b.until.Sub(now); wait > 0 && len(b.waiting) < wire.MaxBatch {
		if len(b.waiting) == 1 {
			b.wakeAfter(wait)
		}
		b.mu.Unlock()
		return
	}
	b.sendAndUnlock(now)
}

func (b *batcher) wakeAfter(wait time.Duration) {
	if b.timer != nil {
		b.timer.Reset(wait)
		return
	}
	b.timer = time.AfterFunc(wait, func() {
		b.mu.Lock()
		b.sendAndUnlock(time.Now())
	})
}

// landed sends the queries that were waiting for a call, if it was the last.
func (b *batcher) landed(flight uint64) {
	b.mu.Lock()
	if flight != b.flight {
		b.mu.Unlock()
		return
	}
	b.until = time.Time{}
	b.sendAndUnlock(time.Now())
}

func (b *batcher) sendAndUnlock(now time.Time) {
	riders := b.waiting
	if len(riders) == 0 {
		b.mu.Unlock()
		return
	}
	if b.timer != nil {
		b.timer.Stop()
	}
	b.flight++
	b.waiting, b.until = nil, now.Add(gatherFor)
	flight, addr := b.flight, b.addr
	b.mu.Unlock()

	batch := pack(riders)
	batch.done = func(reply wire.Message, err error) {
		b.landed(flight)
		unpack(riders, reply, err)
	}
	b.node.call(b.to, addr, batch)
}

// pack returns one call for the queries of all the riders.
func pack(riders []outgoing) outgoing {
	o := riders[0]
	if len(riders) == 1 {
		return o
	}
	batch := &wire.Batch{Queries: make([]wire.Query, len(riders))}
	for i, r := range riders {
		batch.Queries[i], o.timeout = *r.request.(*wire.Query), min(o.timeout, r.timeout)
	}
	o.request, o.watcher = batch, func(since time.Time, _ int) {
		for _, r := range riders {
			if r.watcher != nil {
				r.watcher(since, 0)
			}
		}
	}
	return o
}

// unpack gives each rider its reply. Anything but a whole BatchReply is the outcome for all.
func unpack(riders []outgoing, reply wire.Message, err error) {
	batched, _ := reply.(*wire.BatchReply)
	for i, r := range riders {
		if batched != nil && len(batched.Replies) == len(riders) {
			r.done(decodeReply(batched.Replies[i], nil))
		} else {
			r.done(reply, err)
		}
	}
}

// handleBatch answers each query as if it had come alone.
func (n *Node) handleBatch(from proof.Key, batch *wire.Batch, warned bool) wire.Message {
	replies := make([][]byte, len(batch.Queries))
	answer := func(i int) {
		replies[i] = wire.Append(make([]byte, 0, headBytes), n.handle(from, wire.Read, &batch.Queries[i], nil, warned))
	}
	// Those that may wait for the disk do so side by side.
	var slow sync.WaitGroup
	for i := range replies {
		if n.answersInline(batch) {
			answer(i)
			continue
		}
		slow.Go(func() { answer(i) })
	}
	slow.Wait()
	return &wire.BatchReply{Replies: replies}
}
