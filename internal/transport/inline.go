package transport

import (
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
)

// A query usually takes less time to answer than to hand to another goroutine,
// so the goroutine that reads requests answers it. But a slow disk or uplink
// would then hold up all the requests behind it.

const (
	// slowQuery is longer than any query takes that waits for nothing.
	slowQuery = time.Millisecond
	// A slow query that follows luckyRun quick ones has only lost its processor. Handing
	// the next ones over would add to the work just when the machine has too much.
	luckyRun = 16
	// A query that has waited inlineBacklog to be read has others behind it, so it goes through the fair queue.
	inlineBacklog = 5 * time.Millisecond
)

// A shortcut is open to one kind of query, except for a while after a slow one.
type shortcut struct {
	// penalty is how many times its own duration a slow query closes the shortcut for.
	penalty     time.Duration
	closedUntil atomic.Int64 // a time.Duration since the node started
	quick       atomic.Int64 // queries since the last slow one
}

// A query for a head seldom reads the disk, and one for a copy always may.
const headPenalty, copyPenalty = 4, 32

// wantsHead reports whether request is a query with a short reply, or a batch of those.
func wantsHead(request wire.Message) bool {
	switch m := request.(type) {
	case *wire.Query:
		return !m.WithProof
	case *wire.Batch:
		return true
	}
	return false
}

// shortcutFor returns nil if request is not a query.
func (n *Node) shortcutFor(request wire.Message) *shortcut {
	if wantsHead(request) {
		return &n.heads
	} else if _, ok := request.(*wire.Query); ok {
		return &n.copies
	}
	return nil
}

// answersInline reports whether to answer request on the goroutine that reads requests.
func (n *Node) answersInline(request wire.Message) bool {
	s := n.shortcutFor(request)
	return s != nil && time.Since(n.started) > time.Duration(s.closedUntil.Load())
}

// timeQuery takes note of a query that was handled from began until now.
func (n *Node) timeQuery(s *shortcut, began time.Duration) {
	now := time.Since(n.started)
	if now-began <= slowQuery {
		s.quick.Add(1)
		return
	}
	run := s.quick.Swap(0)
	if run < luckyRun {
		s.closedUntil.Store(max(s.closedUntil.Load(), int64(now+s.penalty*(now-began))))
	}
}
