package transport

import (
	"sync"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A load is what some calls hold: handlers, and the bytes of requests and unsent replies.
type load struct{ calls, bytes int }

func (a load) plus(b load) load  { return load{a.calls + b.calls, a.bytes + b.bytes} }
func (a load) minus(b load) load { return load{a.calls - b.calls, a.bytes - b.bytes} }

// limits bounds what a node serves at once in each class. One sender gets half
// at most, so half is also as much as a caller queues for one destination.
var limits = [wire.Classes]load{
	wire.Read:    {calls: 8192, bytes: 64 << 20},
	wire.Write:   {calls: 4096, bytes: 192 << 20},
	wire.Control: {calls: 16384, bytes: 64 << 20},
	wire.Repair:  {calls: 1024, bytes: 32 << 20},
}

// A budget shares one class's limit among senders. A sender may hold no more
// than it leaves free, so the greedy are refused first and a newcomer finds room.
// All the identities at one public site count as one sender: see p2p.AccountOf.
type budget struct {
	mu   sync.Mutex
	free load
	held map[proof.Key]load
}

func newBudget(limit load) *budget {
	return &budget{free: limit, held: make(map[proof.Key]load)}
}

// take charges l to sender, if there is room.
func (b *budget) take(sender proof.Key, l load) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	held, free := b.held[sender].plus(l), b.free.minus(l)
	if l.calls > 0 && held.calls > free.calls || held.bytes > free.bytes {
		return false
	}
	b.held[sender], b.free = held, free
	return true
}

// give returns what take charged.
func (b *budget) give(sender proof.Key, l load) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.free = b.free.plus(l)
	if held := b.held[sender].minus(l); held == (load{}) {
		delete(b.held, sender)
	} else {
		b.held[sender] = held
	}
}

func (b *budget) left() load {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.free
}
