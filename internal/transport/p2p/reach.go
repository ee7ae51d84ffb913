package p2p

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"lanternpost.org/lanternpost/proof"
)

const (
	// A node finds out whether it can be reached every surveyInterval, or sooner while it does not know.
	surveyInterval = 5 * time.Minute
	surveyRetry    = time.Second
	maxCandidates  = 6 // asked in one survey, or for a place
)

// whereabouts are where a survey found that the host can be reached.
type whereabouts struct {
	public   ma.Multiaddr   // if directly
	circuits []ma.Multiaddr // if not
}

// outwardPort returns a TCP port at which other machines might reach the host.
func (h *Host) outwardPort() (int, bool) {
	for _, addr := range slices.DeleteFunc(h.swarm.ListenAddresses(), isRelayed) {
		local, _ := manet.ToNetAddr(addr)
		if local, ok := local.(*net.TCPAddr); ok && !local.IP.IsLoopback() {
			return local.Port, true
		}
	}
	return 0, false
}

// stayReachable keeps h.found true until the host is closed. A host that nobody can
// dial takes places on relays at once, and then asks its router to forward a port.
func (h *Host) stayReachable(port int) {
	router := portMapping{port: port}
	defer router.release()
	var hidden bool
	var relays []proof.Contact // in use, and so tried first: others have learnt their addresses
	for retry := surveyRetry; h.sleep(retry); {
		candidates := h.candidates(nil)
		at, verdict := h.survey(candidates, router.outerPort())
		if verdict != network.ReachabilityUnknown {
			hidden, retry = verdict == network.ReachabilityPrivate, surveyRetry
		} else if len(candidates) > 0 {
			retry = min(2*retry, renewInterval)
		}
		if hidden {
			relays = h.Reserve(relays)
		}
		switch {
		case verdict == network.ReachabilityUnknown:
			continue
		case !hidden:
			h.announce(whereabouts{public: at})
		case router.nat != nil:
			router.release() // it has not helped, as behind a second NAT
		case h.config.MapPort:
			h.config.Log.Debug("asked the router to forward a port", "err", router.request(h.ctx))
		}
		for began := time.Now(); !router.changed() && time.Since(began) < surveyInterval && h.sleep(renewInterval); {
			if hidden {
				relays = h.Reserve(relays)
			} else if isIPv6(at) && countIPv4(h.candidates(nil)) > countIPv4(candidates) {
				break // the first nodes that it knew, such as seeds, could tell it only about IPv6
			}
		}
	}
}

// announce makes Addrs return what was found, and logs a change.
func (h *Host) announce(found whereabouts) {
	before := h.found.Swap(&found)
	switch {
	case before.public.Equal(found.public) && slices.EqualFunc(before.circuits, found.circuits, ma.Multiaddr.Equal):
	case found.public != nil:
		h.config.Log.Info("others can reach this node directly", "addr", found.public)
	default:
		h.config.Log.Info("others cannot reach this node directly, so it uses relays", "addrs", found.circuits)
	}
}

// candidates returns some nodes that claim to be directly reachable.
func (h *Host) candidates(preferred []proof.Contact) (list []proof.Contact) {
	known := withIPv4First(h.config.Relays())
	for _, c := range slices.Concat(updated(preferred, known), known) {
		if len(list) == maxCandidates {
			break
		}
		addrs := parseAddrs(c.Addrs)
		listed := slices.ContainsFunc(list, func(l proof.Contact) bool { return l.ID == c.ID })
		if !listed && c.ID != h.config.Identity.Key() && len(addrs) > 0 && !slices.ContainsFunc(addrs, isRelayed) {
			list = append(list, c)
		}
	}
	return list
}

// updated returns contacts with the addresses that are known for them now. One that is not
// listed, or is still listed as it was, stays as it is, so that two accounts of it do not alternate.
func updated(contacts, known []proof.Contact) (list []proof.Contact) {
	for _, c := range contacts {
		listed := func(k proof.Contact) bool { return k.ID == c.ID }
		unchanged := func(k proof.Contact) bool { return listed(k) && slices.Equal(k.Addrs, c.Addrs) }
		if i := slices.IndexFunc(known, listed); i >= 0 && !slices.ContainsFunc(known, unchanged) {
			c = known[i]
		}
		list = append(list, c)
	}
	return list
}

// Dial makes sure of a connection that crosses no relay.
func (h *Host) Dial(c proof.Contact) error {
	if h.swarm.Connectedness(peerID(c.ID)) == network.Connected {
		return nil
	}
	ctx, cancel := context.WithTimeout(h.ctx, dialTimeout)
	defer cancel()
	h.learn(ctx, c)
	return h.dialUnrelayed(h.ctx, h.swarm, peerID(c.ID))
}

// dialUnrelayed dials a node even if there is a relayed connection with it. The swarm panics if it is closed while it
// chooses the addresses for such a dial. So the dial is never abandoned, and Close makes it fail and waits for that.
// It ends by the timeout of each address, since one for the whole would abandon it on a machine that had stalled.
func (h *Host) dialUnrelayed(ctx context.Context, from *swarm.Swarm, id peer.ID) error {
	if !h.dialling.TryRLock() {
		return net.ErrClosed
	}
	defer h.dialling.RUnlock()
	ctx = network.WithDialPeerTimeout(network.WithForceDirectDial(context.WithoutCancel(ctx), "unrelayed"), time.Hour)
	_, err := from.DialPeer(ctx, id)
	return err
}
