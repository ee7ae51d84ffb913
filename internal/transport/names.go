package transport

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
)

const (
	maxNames      = 4096
	nameLife      = time.Minute
	lookupTimeout = time.Second // after which a stream may have better luck
)

// names finds where to send datagrams for nodes that announce a host name.
// A wrong answer costs only time, since datagrams are sealed to the node's key.
type names struct {
	mu     sync.Mutex
	byHost *recent.Map[string, *name]
}

type name struct {
	ip    atomic.Pointer[netip.Addr] // nil until a lookup has succeeded
	tried chan struct{}              // closed once the first has ended
	asked time.Time                  // guarded by names.mu
}

func newNames() *names { return &names{byHost: recent.New[string, *name](maxNames)} }

// find returns the first of addrs that has the form /dns/example.org/tcp/4001, or nil.
// A caller that waits must keep the name: by then it may have been forgotten here.
func (ns *names) find(addrs []string, now time.Time) (*name, uint16) {
	i := slices.IndexFunc(addrs, func(s string) bool { return strings.HasPrefix(s, "/dns") })
	if i < 0 || slices.ContainsFunc(addrs, isRelayed) {
		return nil, 0
	}
	host, number, _ := strings.Cut(addrs[i], "/tcp/")
	port, err := strconv.ParseUint(number, 10, 16)
	if err != nil {
		return nil, 0
	}
	ns.mu.Lock()
	defer ns.mu.Unlock()
	n, known := ns.byHost.Get(host)
	if !known {
		n = &name{tried: make(chan struct{})}
		ns.byHost.Put(host, n)
	}
	if now.Sub(n.asked) > nameLife {
		n.asked = now
		go func() {
			n.lookUp(host)
			if !known {
				close(n.tried)
			}
		}()
	}
	return n, uint16(port)
}

// lookUp resolves a host such as /dns6/example.org. It prefers IPv4.
func (n *name) lookUp(host string) {
	family, host, _ := strings.Cut(strings.TrimPrefix(host, "/dns"), "/")
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	if ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip"+family, host); len(ips) > 0 {
		best := max(slices.IndexFunc(ips, func(ip netip.Addr) bool { return ip.Unmap().Is4() }), 0)
		n.ip.Store(new(ips[best].Unmap()))
	}
}

// at returns the name's address, which is invalid if it has none.
func (n *name) at(port uint16) netip.AddrPort {
	if ip := n.ip.Load(); ip != nil {
		return netip.AddrPortFrom(*ip, port)
	}
	return netip.AddrPort{}
}
