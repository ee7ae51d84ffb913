package datagram

import (
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
)

// A lost packet costs a round trip at least, and a timeout if it was the only one. So on a line that
// loses some, requests and one-packet replies are sent twice, and longer replies have more parities.

const (
	// lossMemory is in packets. It holds 40 losses of a line that loses one in a hundred.
	lossMemory = 4096
	// A line of which nothing is known counts as having lost one packet of presumedRun, as a bad home line does.
	presumedRun = 100
	// A line that loses less than cleanLoss is clean: of reads that need ten packets, fewer than one in a hundred lose any.
	cleanLoss = 0.001
	// A reply gets enough parities that the chance of more losses is under unmended. The largest block has sixteen pieces.
	unmended = 0.004
)

// A lossMeter estimates the share of packets that are lost. It is safe for concurrent use.
type lossMeter struct {
	mu         sync.Mutex
	sent, lost float64
}

// note takes in a flight. Heavy loss is that of a full queue, which more packets would only make worse, so it does not count.
func (m *lossMeter) note(r report) {
	if r.lost > maxParities {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	sent := float64(r.fragments + r.lost)
	kept := 1 - sent/lossMemory
	m.sent, m.lost = m.sent*kept+sent, m.lost*kept+float64(r.lost)
}

// towards returns the share of packets to expect to lose on the way to an address, or zero if the line is clean.
func (m *lossMeter) towards(addr netip.AddrPort) float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	lost := m.lost
	if !addr.Addr().IsLoopback() {
		lost++
	}
	if loss := lost / (m.sent + presumedRun); loss >= cleanLoss {
		return loss
	}
	return 0
}

// paritiesFor returns how many parities so many fragments need, if losses are independent.
func paritiesFor(count int, loss float64) (n int) {
	mean := float64(count) * loss
	chance := math.Exp(-mean) // of exactly n losses, by Poisson's law
	for more := 1 - chance; more > unmended && n < maxParities; more -= chance {
		n++
		chance *= mean / float64(n)
	}
	return n
}

// twins holds the tags of the latest requests, so that the second copy of one is not handled. A request that is repeated after a wait is sealed anew, and has another tag.
type twins [256]atomic.Uint64

// forget lets a copy of a packet through.
func (t *twins) forget(tag uint64) { t[tag%uint64(len(t))].CompareAndSwap(tag, 0) }

// second reports whether the authentic packet with some tag is the second copy of one that has just come.
func (t *twins) second(tag uint64) bool {
	slot := &t[tag%uint64(len(t))]
	if slot.CompareAndSwap(tag, 0) {
		return true
	}
	slot.Store(tag)
	return false
}
