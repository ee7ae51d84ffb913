package flow

import (
	"math"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
)

const (
	// slowLine is the bytes a second of 1 Mbit/s, the slowest line that we promise to serve.
	// A hold earns nothing by moving faster, so a burst does not pay for a stall.
	slowLine = 125_000
	// speedMemory is long enough for a transfer to ride out a few lost round trips.
	speedMemory = 2 * time.Second
	// A hold's score is how many times slower than a slow line it moves. Its account adds strikeScore for each
	// hold that it has lately abandoned, which is twice the score of a slow line shared by a cohort's seven
	// transfers, and wholePoolScore in proportion to what it holds, which is about one for a block.
	strikeScore    = 16
	wholePoolScore = 64
	// A hold that has been silent for ten seconds is over stalled times slower than a slow line.
	stalled = 148
	// Each eviction compares evictionSample holds, which bounds the time that it takes. A prime stride spreads them over all ages.
	evictionSample = 32
	sampleStride   = 1_000_003
)

// A Pool shares out something that callers can hold for a while, such as memory or connections.
//
// No timeout can tell a slow line from a caller who stalls on purpose, so a pool has none.
// Anybody may hold anything for as long as there is room. When there is not, the worst hold
// is evicted, judged by how slowly it moves and by how its account has behaved. A new claim is
// presumed to move as fast as a slow line, and is refused only if nothing in the pool is worse.
// So a crowd that stalls evicts itself, and each eviction marks one of its accounts.
//
// No account may hold more than it leaves free, and known accounts have a capacity of their own.
// A Pool is safe for concurrent use.
type Pool struct {
	capacity int

	mu               sync.Mutex
	known, strangers part
	held             map[Account]int
	strikes          *recent.Map[Account, DecayingSum]
}

type part struct {
	free      int
	evictable []*Hold
	cursor    int // where the last sample ended
}

// A Hold is some of a pool that is held for one transfer or connection. Its user sets
// Account, and may use it again once it has been released.
type Hold struct {
	Account Account

	size    int
	moved   DecayingSum
	evict   func() // nil while the hold cannot be evicted
	index   int    // in evictable
	evicted bool
}

// NewPool returns a pool with so much for strangers, and as much again for known accounts.
func NewPool(capacity int) *Pool {
	return &Pool{
		capacity: capacity, known: part{free: capacity}, strangers: part{free: capacity},
		held: make(map[Account]int), strikes: recent.New[Account, DecayingSum](maxAccounts),
	}
}

func (p *Pool) partOf(a Account) *part {
	if a.Known {
		return &p.known
	}
	return &p.strangers
}

// Take adds n to a hold, evicting others if need be, and reports whether there was room.
// The caller must hold no lock that an eviction needs.
func (p *Pool) Take(now time.Time, h *Hold, n int) bool {
	var evictions []func()
	p.mu.Lock()
	s, granted := p.partOf(h.Account), !h.evicted
	for granted && p.held[h.Account]+n > s.free {
		victim := p.worseThan(now, h)
		if granted = victim != nil; granted {
			evictions = append(evictions, victim.evict)
			p.abandon(now, victim)
			victim.evicted = true
		}
	}
	if granted {
		p.resize(h, n)
	}
	p.mu.Unlock()
	for _, evict := range evictions {
		evict()
	}
	return granted
}

// worseThan returns the worst of a sample of holds, if it is worse than a new one of the claim's account.
// Many callers may share that account's address, so its own holds go only if they have stalled, and one that has stalled goes however the account has behaved.
func (p *Pool) worseThan(now time.Time, claim *Hold) (worst *Hold) {
	claimant := claim.Account
	s, bar, highest := p.partOf(claimant), 1+p.score(now, claimant), math.Inf(-1)
	for range min(evictionSample, len(s.evictable)) {
		s.cursor = (s.cursor + sampleStride) % len(s.evictable)
		h := s.evictable[s.cursor]
		slowness := slowLine * speedMemory.Seconds() / h.moved.Value(now, speedMemory)
		score := slowness + p.score(now, h.Account)
		if worse := slowness > stalled || score > bar && h.Account != claimant; worse && h != claim && score > highest {
			worst, highest = h, score
		}
	}
	return worst
}

func (p *Pool) score(now time.Time, a Account) float64 {
	strikes, _ := p.strikes.Get(a)
	return strikeScore*strikes.Value(now, accountMemory) + wholePoolScore*float64(p.held[a])/float64(p.capacity)
}

// Await says that a hold now waits for its caller, and so may be evicted. If it is, what it
// holds is released, and evict is called once and must not block. With nil, the hold waits
// for the server instead, and is safe. Await reports false if the hold has been evicted already.
func (p *Pool) Await(now time.Time, h *Hold, evict func()) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch s := p.partOf(h.Account); {
	case evict == nil || h.size == 0:
		p.pin(h)
	case h.evict == nil:
		h.evict, h.index, s.evictable = evict, len(s.evictable), append(s.evictable, h)
		h.move(now, math.Inf(1))
	}
	return !h.evicted
}

func (p *Pool) pin(h *Hold) {
	if h.evict == nil {
		return
	}
	s := p.partOf(h.Account)
	last := len(s.evictable) - 1
	s.evictable[h.index], s.evictable[last].index = s.evictable[last], h.index
	s.evictable[last], s.evictable, h.evict = nil, s.evictable[:last], nil
}

// Moved notes that a hold's transfer has got further by so many bytes.
func (p *Pool) Moved(now time.Time, h *Hold, bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	h.move(now, float64(bytes))
}

func (h *Hold) move(now time.Time, bytes float64) {
	h.moved = h.moved.Plus(now, speedMemory, bytes, slowLine*speedMemory.Seconds())
}

// Give returns up to n of a hold to the pool.
func (p *Pool) Give(h *Hold, n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.resize(h, -min(n, h.size))
}

// Release returns all of a hold to the pool.
func (p *Pool) Release(h *Hold) { p.Give(h, math.MaxInt) }

// Abandon releases a hold whose caller has not seen its transfer through, and holds that against the account.
func (p *Pool) Abandon(now time.Time, h *Hold) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.abandon(now, h)
}

func (p *Pool) abandon(now time.Time, h *Hold) {
	if h.size > 0 {
		strikes, _ := p.strikes.Get(h.Account)
		p.strikes.Put(h.Account, strikes.Plus(now, accountMemory, 1, math.Inf(1)))
		p.resize(h, -h.size)
	}
}

func (p *Pool) resize(h *Hold, by int) {
	p.partOf(h.Account).free -= by
	if held := p.held[h.Account] + by; held == 0 {
		delete(p.held, h.Account)
	} else {
		p.held[h.Account] = held
	}
	if h.size += by; h.size == 0 {
		p.pin(h)
	}
}

// Free returns how much is left for strangers.
func (p *Pool) Free() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.strangers.free
}
