package p2p

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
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
	var (
		router  = portMapping{port: port}
		relays  []proof.Contact
		verdict network.Reachability // the last that was known
		due     time.Time            // of the next survey
	)
	defer router.release()
	for retry := surveyRetry; h.sleep(min(renewInterval, max(surveyRetry, time.Until(due)))); {
		var fresh network.Reachability
		if router.changed() || time.Now().After(due) {
			var at ma.Multiaddr
			if at, fresh = h.survey(router.outerPort()); fresh == network.ReachabilityUnknown {
				due, retry = time.Now().Add(retry), min(2*retry, surveyInterval/10)
			} else {
				due, retry, verdict = time.Now().Add(surveyInterval), surveyRetry, fresh
			}
			if fresh == network.ReachabilityPublic {
				h.announce(whereabouts{public: at})
			}
		}
		if verdict == network.ReachabilityPrivate {
			relays = h.reserve(h.candidates(relays))
		}
		if fresh == network.ReachabilityPrivate && h.config.MapPort {
			if router.nat != nil {
				router.release() // it has not helped, as behind a second NAT
			} else if err := router.request(h.ctx); err != nil {
				h.config.Log.Debug("the router forwards no port", "err", err)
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
	for _, c := range slices.Concat(preferred, h.config.Relays()) {
		addrs := parseAddrs(c.Addrs)
		listed := slices.ContainsFunc(list, func(l proof.Contact) bool { return l.ID == c.ID })
		if len(list) < maxCandidates && !listed && c.ID != h.config.Identity.Key() && len(addrs) > 0 && !slices.ContainsFunc(addrs, isRelayed) {
			list = append(list, c)
		}
	}
	return list
}

// dial makes sure of a connection that crosses no relay.
func (h *Host) dial(c proof.Contact) error {
	ctx, cancel := context.WithTimeout(h.ctx, dialTimeout)
	defer cancel()
	h.swarm.Peerstore().AddAddrs(peerID(c.ID), parseAddrs(c.Addrs), dialTimeout)
	_, err := h.swarm.DialPeer(network.WithForceDirectDial(ctx, "reachability"), peerID(c.ID))
	return err
}
