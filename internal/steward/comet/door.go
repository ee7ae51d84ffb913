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

// A door keeps strangers from taking every place at the consensus port by connecting and saying
// nothing. Calls from the addresses at which the stewards listen always get in. A few others
// do too, since a steward's calls may come from another address. The zero door is ready.
type door struct {
	mu        sync.Mutex
	stewards  map[proof.Key]netip.Addr
	strangers flow.Bucket
}

// expect takes note of where a steward is.
func (d *door) expect(steward proof.Key, ip net.IP) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.stewards == nil {
		d.stewards = make(map[proof.Key]netip.Addr)
	}
	addr, _ := netip.AddrFromSlice(ip)
	d.stewards[steward] = addr.Unmap()
}

// opens reports whether to shake hands with whoever is at hostport.
func (d *door) opens(now time.Time, hostport string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	caller, _ := netip.ParseAddrPort(hostport)
	for _, addr := range d.stewards {
		if addr == caller.Addr().Unmap() {
			return true
		}
	}
	d.strangers.Rate, d.strangers.Burst = strangersPerSecond, strangersAtOnce
	return d.strangers.Take(now, 1)
}
