package p2p

import (
	"context"
	"errors"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	ma "github.com/multiformats/go-multiaddr"
)

// On a punch stream, which crosses a relay, a caller and a hidden node swap the
// endpoints that the relay sees, and dial each other from the ports behind them.
// The caller dials first. Its packet dies at the other's NAT but opens its own,
// so the hidden node's packet gets through, and TCP joins the two attempts.
const punchProtocol = "/lanternpost/punch"

// connected tries to replace each connection that we make through a relay.
func (h *Host) connected(_ network.Network, c network.Conn) {
	if a, inbound := c.Scope().(*admission); inbound {
		a.makesWay(c) // which the sorter has seen to already, if it came by TCP
	}
	if isRelayed(c.RemoteMultiaddr()) {
		if c.Stat().Direction == network.DirOutbound {
			go h.errand(func() { h.config.Log.Debug("hole punching", "to", c.RemotePeer(), "err", h.punch(c)) })
		}
		return
	}
	for _, other := range h.swarm.ConnsToPeer(c.RemotePeer()) {
		if id, err := keyOfPeer(c.RemotePublicKey()); err == nil && isRelayed(other.RemoteMultiaddr()) {
			h.config.Bypassed(id)
		}
	}
}

func (h *Host) punch(relayed network.Conn) error {
	// A host that can be reached has only to be called back.
	var inside, theirs endpoint
	outside, err := endpointOf(h.found.Load().public)
	reachable := err == nil
	if !reachable {
		if inside, outside, err = h.hole(relayed); err != nil {
			return err
		}
	}
	s, err := h.openExisting(relayed.RemotePeer(), punchProtocol)
	if err != nil {
		return err
	}
	defer s.Close()
	s.SetDeadline(time.Now().Add(2 * dialTimeout))
	if err := errors.Join(send(s, outside), receive(s, &theirs), send(s, true)); err != nil || reachable {
		return err
	}
	return h.dialThrough(inside, relayed.RemotePeer(), theirs, false)
}

func (h *Host) servePunch(s network.Stream) {
	defer s.Reset()
	s.SetDeadline(time.Now().Add(2 * dialTimeout))
	var theirs endpoint
	if !isRelayed(s.Conn().RemoteMultiaddr()) || receive(s, &theirs) != nil {
		return
	}
	h.errand(func() {
		var dialling bool
		inside, outside, err := h.hole(s.Conn())
		if err == nil && send(s, outside) == nil && receive(s, &dialling) == nil {
			err = h.dialThrough(inside, s.Conn().RemotePeer(), theirs, true)
		}
		h.config.Log.Debug("hole punching", "for", s.Conn().RemotePeer(), "err", err)
	})
}

// hole returns our end of the connection to the relay that carries c, on each side of our NAT.
func (h *Host) hole(c network.Conn) (inside, outside endpoint, err error) {
	name, err := c.RemoteMultiaddr().ValueForProtocol(ma.P_P2P)
	if err != nil {
		return inside, outside, err
	}
	relay, err := peer.Decode(name)
	if err != nil {
		return inside, outside, err
	}
	s, err := h.openExisting(relay, mirrorProtocol)
	if err != nil {
		return inside, outside, err
	}
	defer s.Reset()
	if inside, err = endpointOf(s.Conn().LocalMultiaddr()); err != nil {
		return inside, outside, err
	}
	r, err := look(s, 0)
	return inside, r.Seen, err
}

// openExisting opens a stream on a connection that is there already.
func (h *Host) openExisting(to peer.ID, p protocol.ID) (network.Stream, error) {
	ctx, cancel := context.WithTimeout(h.ctx, dialTimeout)
	defer cancel()
	return h.libp2p.NewStream(network.WithAllowLimitedConn(network.WithNoDial(ctx, "punch"), "punch"), to, p)
}

// dialThrough dials from a given port. Of the two ends, one must be the client in the handshake.
func (h *Host) dialThrough(from endpoint, to peer.ID, at endpoint, asClient bool) error {
	addr := at.multiaddr()
	h.punchFrom.Store(addr.String(), from.tcp())
	defer h.punchFrom.Delete(addr.String())
	h.swarm.Peerstore().AddAddr(to, addr, dialTimeout)
	ctx, cancel := context.WithTimeout(h.ctx, dialTimeout)
	defer cancel()
	ctx = network.WithSimultaneousConnect(network.WithForceDirectDial(ctx, "punch"), asClient, "punch")
	_, err := h.swarm.DialPeer(ctx, to)
	h.swarm.Peerstore().SetAddr(to, addr, 0) // it is of no use without a punch
	return err
}
