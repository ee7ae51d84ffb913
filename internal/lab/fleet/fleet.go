// Package fleet divides a run between machines.
//
// The machines have no leader and send each other no orders. Each is given the
// same flags but for its number, and works out from them where every node is.
// A run on one machine is share 0 of 1.
package fleet

import (
	"cmp"
	"fmt"
	"net"
	"strconv"
)

// A Share is one machine's part in a run: the I'th of N.
type Share struct{ I, N int }

// Whole is the share of a machine that runs alone.
var Whole = Share{0, 1}

// Owns reports whether the block or client with the given number is this machine's.
func (s Share) Owns(number int) bool { return number%s.N == s.I }

func (s *Share) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text)+"\n", "%d/%d\n", &s.I, &s.N); err != nil || s.I < 0 || s.I >= s.N {
		return fmt.Errorf("share %q: want I/N, with I from 0 to N-1", text)
	}
	return nil
}

// A machine's ports, counted from FirstPort: one for its beacon, then
// one for each steward's consensus, then one for each node.
const (
	beaconSlot     = 0
	consensusSlots = 1
	nodeSlots      = consensusSlots + 16
	endPort        = 16384 // far below the ports that outgoing connections take
)

// A Fleet is the machines of a run, as one of them sees it.
type Fleet struct {
	Share
	Hosts     []string // one for each share; a host may be named more than once
	FirstPort int
	Apart     int // the first so many machines run one steward each, and no peer or client
	Callers   int // if not zero, the last so many machines make all the calls, and run no node
}

// Workers returns this machine's share among those that make the calls. Its I is negative if it makes none.
func (f Fleet) Workers() Share {
	workers := cmp.Or(f.Callers, f.N-f.Apart)
	return Share{f.I - (f.N - workers), workers}
}

// Role says what this machine runs.
func (f Fleet) Role() string {
	switch {
	case f.I < f.Apart:
		return "stewards"
	case f.Callers == 0:
		return "peers and callers"
	case f.Workers().I < 0:
		return "peers"
	}
	return "callers"
}

// place returns the machine of the node with the given number, and its rank there.
func (f Fleet) place(number int) (share, rank int) {
	if number < f.Apart {
		return number, 0
	}
	number -= f.Apart
	machines := f.N - f.Apart - f.Callers
	return f.Apart + number%machines, number / machines
}

// Runs reports whether the node with the given number is this machine's.
func (f Fleet) Runs(number int) bool {
	share, _ := f.place(number)
	return share == f.I
}

// Node returns the address of the node with the given number.
func (f Fleet) Node(number int) (string, error) {
	share, rank := f.place(number)
	return f.addr(share, nodeSlots+rank)
}

// Consensus returns the address at which stewards reach the one with the given number.
func (f Fleet) Consensus(number int) (string, error) {
	share, rank := f.place(number)
	return f.addr(share, consensusSlots+rank)
}

// addr interleaves the ports of shares that have one host.
func (f Fleet) addr(share, slot int) (string, error) {
	tenants, rank := 0, 0
	for i, host := range f.Hosts {
		if i == share {
			rank = tenants
		}
		if host == f.Hosts[share] {
			tenants++
		}
	}
	port := f.FirstPort + slot*tenants + rank
	if port >= endPort {
		return "", fmt.Errorf("%s has run out of ports below %d; use more machines, or a lower first port", f.Hosts[share], endPort)
	}
	return net.JoinHostPort(f.Hosts[share], strconv.Itoa(port)), nil
}

// Everywhere returns the address that listens for addr on every interface.
func Everywhere(addr string) string {
	_, port, _ := net.SplitHostPort(addr)
	return net.JoinHostPort("0.0.0.0", port)
}
