package comet

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/proof"
)

const (
	// A steward calls about twice a second at most, and only while it has no connection.
	callsPerSecond, callsAtOnce = 2, 4
	// handshakeSeconds is how long CometBFT waits for a caller to say who it is.
	handshakeSeconds = 6
	// maxIncoming has room for all that the filter lets in: each steward's calls and its connection, and the strangers' calls.
	maxIncoming = (proof.MaxSigners + 1) * (callsAtOnce + callsPerSecond*handshakeSeconds + 1)
)

// A connFilter keeps anyone from taking every place at the consensus port by connecting and saying nothing.
// The addresses at which a steward listens have a token bucket for its calls. All other addresses
// share one, since a steward's calls may come from another address. The zero value is ready.
type connFilter struct {
	mu        sync.Mutex
	stewards  map[proof.Key]*caller
	strangers caller
}

type caller struct {
	listensAt []netip.AddrPort
	calls     flow.Bucket
}

func (c *caller) mayCall(now time.Time) bool {
	c.calls.Rate, c.calls.Burst = callsPerSecond, callsAtOnce
	return c.calls.Take(now, 1)
}

// expect takes note of where a steward listens.
func (f *connFilter) expect(steward proof.Key, addrs ...netip.AddrPort) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stewards == nil {
		f.stewards = make(map[proof.Key]*caller)
	}
	if f.stewards[steward] == nil {
		f.stewards[steward] = new(caller)
	}
	f.stewards[steward].listensAt = addrs
}

// admits reports whether to shake hands with whoever is at hostport.
// CometBFT also asks about the calls that this steward makes, and those are free.
func (f *connFilter) admits(now time.Time, hostport string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	other, _ := netip.ParseAddrPort(hostport)
	for _, s := range f.stewards {
		sameHost := slices.ContainsFunc(s.listensAt, func(at netip.AddrPort) bool { return at.Addr() == other.Addr() })
		if slices.Contains(s.listensAt, other) || sameHost && s.mayCall(now) {
			return true
		}
	}
	return f.strangers.mayCall(now)
}
