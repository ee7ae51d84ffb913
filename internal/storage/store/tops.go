package store

import (
	"sync"

	"lanternpost.org/lanternpost/proof"
)

// maxTops take about 6 MB, and are enough for every block of a usual peer.
const maxTops = 54_000

// tops answers for the newest revision of a block without the index. Six of a
// read's seven queries ask no more than that, mostly of blocks too cold for the
// cache of heads. It has no pointers, so the collector never looks inside.
type tops struct {
	mu    sync.Mutex
	known map[proof.BlockID]packedTop
}

// A packedTop is a Top with a proven revision and no pending one above it.
type packedTop struct {
	revision                          proof.Revision
	hash                              proof.Hash
	size                              uint32
	held, stamped, unanchored, forked bool
	durable                           bool // the proof has been seen to be synced
}

func (t *tops) get(block proof.BlockID) (Top, bool) {
	t.mu.Lock()
	p, ok := t.known[block]
	t.mu.Unlock()
	ref := proof.Ref{Block: block, Revision: p.revision, Hash: p.hash}
	return Top{Newest: Entry{ref, p.size, p.held, p.stamped, p.unanchored}, Forked: p.forked}, ok
}

// set remembers top if it can be packed, and otherwise forgets the block.
func (t *tops) set(block proof.BlockID, top Top) {
	t.mu.Lock()
	defer t.mu.Unlock()
	e := top.Newest
	if e.IsZero() || !top.Pending.IsZero() {
		delete(t.known, block)
		return
	}
	t.known[block] = packedTop{e.Revision, e.Hash, e.Size, e.Held, e.Stamped, e.Unanchored, top.Forked, false}
	if len(t.known) > maxTops {
		for anyOne := range t.known {
			delete(t.known, anyOne)
			break
		}
	}
}

// isDurable reports whether ref is its block's newest revision, and has been marked.
func (t *tops) isDurable(ref proof.Ref) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.known[ref.Block]
	return p.durable && p.hash == ref.Hash
}

// markDurable remembers that a revision's proof is synced, until its block next changes.
func (t *tops) markDurable(ref proof.Ref) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p, ok := t.known[ref.Block]; ok && p.hash == ref.Hash {
		p.durable = true
		t.known[ref.Block] = p
	}
}

func newTops() *tops { return &tops{known: make(map[proof.BlockID]packedTop)} }
