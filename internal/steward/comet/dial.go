package comet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"lanternpost.org/lanternpost/proof"
)

// lookupTimeout is as long as a resolver takes to give up on two servers.
const lookupTimeout = 10 * time.Second

// A line is the attempts to connect to one steward.
type line struct {
	dialing sync.Mutex
	up      time.Time // when it was last connected, or the attempts began
	warned  time.Time // guarded by dialing
}

// keepConnected dials the other stewards until ctx is done, and says which it cannot reach.
// CometBFT's own dialer waits up to 3 s at first, and later backs off for hours.
func (n *running) keepConnected(ctx context.Context) {
	e, lines := n.engine, make(map[proof.Key]*line)
	defer e.standing.unreached(nil)
	for interval := e.proposeTimeout(); ctx.Err() == nil; sleep(ctx, interval+rand.N(interval)) {
		var unreached []proof.Key
		for _, s := range e.colleagues() {
			if lines[s.ID] == nil {
				lines[s.ID] = &line{up: time.Now()}
			}
			l, id := lines[s.ID], e.nodeID(s.ID)
			if n.Switch().Peers().Has(id) || !e.isSource(s.ID) {
				l.up = time.Now()
				continue
			}
			down := time.Since(l.up) > 16*interval // longer than a restart takes
			if down {
				unreached = append(unreached, s.ID)
			}
			if l.dialing.TryLock() {
				go func() {
					defer l.dialing.Unlock()
					if err := n.dial(ctx, s); err != nil && ctx.Err() == nil && down && time.Since(l.warned) > warnEvery {
						l.warned = time.Now()
						e.Log.Warn("cannot connect to another steward; if it is running, check its address, the firewalls and its --consensus",
							"steward", s.ID.Short(), "address", s.Consensus, "err", err)
					}
				}()
			}
		}
		e.standing.unreached(unreached)
	}
}

// dial tries each address of a steward in turn, until one leads to it.
func (n *running) dial(ctx context.Context, s proof.Steward) error {
	id := n.engine.nodeID(s.ID)
	if id == "" {
		return errors.New("it has not answered since this steward started")
	}
	// Two that dial each other at once may each keep the connection that the other drops.
	if s.ID.Compare(n.engine.Identity.Key()) < 0 && !sleep(ctx, n.engine.proposeTimeout()/4) {
		return nil
	}
	addrs, err := resolve(ctx, s.Consensus)
	if err != nil {
		return err
	}
	n.engine.connFilter.expect(s.ID, addrs...)
	for _, addr := range addrs {
		if ctx.Err() != nil || n.Switch().Peers().Has(id) {
			return nil
		}
		failure := n.Switch().DialPeerWithAddress(&p2p.NetAddress{ID: id, IP: addr.Addr().AsSlice(), Port: addr.Port()})
		if failure == nil {
			return nil
		}
		err = errors.Join(err, failure)
	}
	return err
}

// lookupIP is replaced by tests.
var lookupIP = net.DefaultResolver.LookupNetIP

// resolve returns every address that hostport stands for. A genesis may have been made with spaces around it.
func resolve(ctx context.Context, hostport string) (addrs []netip.AddrPort, err error) {
	host, portText, err := net.SplitHostPort(strings.TrimSpace(hostport))
	if err != nil {
		return nil, err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return nil, fmt.Errorf("the port of %q: %w", hostport, err)
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	ips, err := lookupIP(ctx, "ip", host)
	for _, ip := range ips {
		addrs = append(addrs, netip.AddrPortFrom(ip.Unmap(), uint16(port)))
	}
	return addrs, err
}
