package hot

import (
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// This file is how a member finds that a small block has more readers than it can answer, and which proxies it then names.

const (
	// proxiesPerBlock are the first peers of a block's ring. With [quorum.ProxyGap] that bounds what a member is asked, whatever the
	// crowd: 1,200 heads a second, or a seventh of 20 Mbit/s. On such lines the proxies can send 4 KB to 7,500 readers a second.
	proxiesPerBlock = 24
	// Readers are counted over countFor, which is about what a router queues. Proxies are named for throngLife after there were too many.
	countFor, throngLife = 50 * time.Millisecond, time.Second
	// Under leastThrong in that time, proxies would gather too few readers to spare the members much. Over mostThrong, a member's processor is the limit.
	leastThrong, mostThrong = 12, 100
	// A new reader takes readerBytes from each member, for its head and the charter. Two members also send it the block, and a proof of about proofBytes.
	readerBytes, proofBytes = 1600, 2000
	// An idle proxy may be dead. It is named once in idleOdds times as often as the others, which is enough for one that lives to be heard again.
	idleOdds = 32
	// maxThrongs is many times as many blocks as could each have more readers than a member's line carries.
	maxThrongs = 128
)

// A headcount is the readers who have come within countFor. One busy client counts once.
type headcount struct {
	since time.Time
	seen  [8]uint64 // a bit for the hash of each one's id
	count int
}

func (h *headcount) isOver(now time.Time) bool { return now.Sub(h.since) > countFor }

// renew begins another count if this one is over.
func (h *headcount) renew(now time.Time) {
	if h.isOver(now) {
		*h = headcount{since: now}
	}
}

// add returns the new count.
func (h *headcount) add(reader uint64) int {
	if word, bit := &h.seen[reader/64%uint64(len(h.seen))], uint64(1)<<(reader%64); *word&bit == 0 {
		*word, h.count = *word|bit, h.count+1
	}
	return h.count
}

func (n *Node) hash(id [32]byte) uint64 { return maphash.Comparable(n.seed, id) }

// A throng is the readers of one small block. Every read of any such block is counted, so that takes no allocation.
type throng struct {
	mu      sync.Mutex
	block   proof.BlockID
	readers headcount
	until   time.Time // when proxies are no longer named

	heard   [2]uint32 // the proxies that have asked since heardAt, and in the throngLife before
	heardAt time.Time
}

func (n *Node) throngOf(block proof.BlockID) *throng { return &n.throngs[n.hash(block)%maxThrongs] }

// count has add count some readers of a revision of some size, unless another block has the throng's place just now.
func (n *Node) count(block proof.BlockID, size uint32, add func(*throng, time.Time)) {
	t, now := n.throngOf(block), time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.block != block && (!t.readers.isOver(now) || now.Before(t.until)) {
		return
	}
	t.block = block
	t.readers.renew(now)
	if add(t, now); size > wire.MaxProxiedBytes {
		t.until = time.Time{}
	} else if t.readers.count >= leastThrong && t.readers.count >= n.bearable(size) {
		t.until = now.Add(throngLife)
	}
}

// bearable returns how many new readers of a small block a member can answer in countFor.
func (n *Node) bearable(size uint32) int {
	u := n.Uplink()
	if !hasQueue(u) { // a line that has had little to send has not shown what it can carry
		u.BytesPerSecond = max(u.BytesPerSecond, flow.UsualUplink)
	}
	each := readerBytes + 2*float64(proofBytes+size)/float64(n.CohortSize)
	return min(int(spareShare*float64(u.BytesPerSecond)*countFor.Seconds()/each), mostThrong)
}

// countReader counts one who has asked for a block's head.
func (n *Node) countReader(from proof.Key, block proof.BlockID, size uint32) {
	n.count(block, size, func(t *throng, _ time.Time) { t.readers.add(n.hash(from)) })
}

// Proxied is told of a head that the member has signed. It counts the readers behind the query, if that is from one of the block's proxies.
func (n *Node) Proxied(from proof.Key, q *wire.ProxyQuery, head *wire.Head) {
	place, _ := n.placeOf(from, q.Block)
	if place < 0 {
		return
	}
	n.count(q.Block, head.Size, func(t *throng, now time.Time) {
		if age := now.Sub(t.heardAt); age > 2*throngLife {
			t.heard, t.heardAt = [2]uint32{}, now
		} else if age > throngLife {
			t.heard, t.heardAt = [2]uint32{1: t.heard[0]}, now
		}
		t.heard[0] |= 1 << place
		t.readers.count += int(q.Readers)
	})
}

// placeOf returns a peer's place among a block's proxies, or -1. Strangers can ask about ever new blocks, and each ring
// takes up to a millisecond to work out, so it may decline to tell.
func (n *Node) placeOf(id proof.Key, block proof.BlockID) (place int, told bool) {
	if _, known := n.rings.Get(block); !known && !n.mayDrawRing(time.Now()) {
		n.Counters.Count(flow.OverRate)
		return -1, false
	}
	return indexOf(n.ring(block).proxies(), id), true
}

func (n *Node) mayDrawRing(now time.Time) bool {
	n.budgetsMu.Lock()
	defer n.budgetsMu.Unlock()
	n.draws.Rate, n.draws.Burst = maxRings, maxRings
	return n.draws.Take(now, 1)
}

// thronged reports whether a block's readers are to go to proxies, and which of those are idle.
func (n *Node) thronged(block proof.BlockID) (idle uint32, is bool) {
	t := n.throngOf(block)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.heard[1] != 0 { // or some have yet to be named
		idle = ^(t.heard[0] | t.heard[1])
	}
	return idle, !t.until.IsZero() && t.block == block && time.Now().Before(t.until)
}

// adviseProxies returns proxies for a block of which the node is a member, if it needs any.
func (n *Node) adviseProxies(block proof.BlockID) wire.Advice {
	idle, thronged := n.thronged(block)
	if !thronged {
		return wire.Advice{}
	}
	return wire.Advice{Proxies: n.nameProxies(block, idle), IdleProxies: idle}
}

// nameProxies draws some of a block's proxies. It takes no word that most are idle, or one liar could send a crowd to one proxy.
func (n *Node) nameProxies(block proof.BlockID, idle uint32) (named []proof.Contact) {
	proxies := n.ring(block).proxies()
	if idle &= 1<<len(proxies) - 1; 2*bits.OnesCount32(idle) > len(proxies) {
		idle = 0
	}
	for _, place := range rand.Perm(len(proxies)) {
		if len(named) < wire.MaxProxies && (idle>>place&1 == 0 || rand.IntN(idleOdds) == 0) {
			named = append(named, proxies[place])
		}
	}
	if len(named) > 0 {
		n.usedAt.Store(new(time.Now()))
		n.Counters.Count(flow.SentToProxies)
	}
	return named
}

// proxies returns none if there are fewer peers outside the cohort than in it.
func (r *ring) proxies() []proof.Contact {
	if len(r.caches) < len(r.members) {
		return nil
	}
	return r.caches[:min(len(r.caches), proxiesPerBlock)]
}
