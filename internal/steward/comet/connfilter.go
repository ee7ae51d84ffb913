package comet

import (
	"net"
	"net/netip"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/proof"
)

// CometBFT keeps 40 incoming connections at most, and waits up to 6 s for each to say who it
// is. At this rate strangers hold under half of them.
const strangersPerSecond, strangersAtOnce = 2, 4

// A connFilter keeps strangers from taking every place at the consensus port by connecting and saying
// nothing. Calls from the addresses at which the stewards listen always get in. A few others
// do too, since a steward's calls may come from another address. The zero value is ready.
type connFilter struct {
	mu        sync.Mutex
	stewards  map[proof.Key]netip.Addr
	strangers flow.Bucket
}

// expect takes note of where a steward is.
func (f *connFilter) expect(steward proof.Key, ip net.IP) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stewards == nil {
		f.stewards = make(map[proof.Key]netip.Addr)
	}
	addr, _ := netip.AddrFromSlice(ip)
	f.stewards[steward] = addr.Unmap()
}

// admits reports whether to shake hands with whoever is at hostport.
func (f *connFilter) admits(now time.Time, hostport string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	caller, _ := netip.ParseAddrPort(hostport)
	for _, addr := range f.stewards {
		if addr == caller.Addr().Unmap() {
			return true
		}
	}
	f.strangers.Rate, f.strangers.Burst = strangersPerSecond, strangersAtOnce
	return f.strangers.Take(now, 1)
}
