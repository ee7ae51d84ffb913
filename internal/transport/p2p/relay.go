package p2p

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/transport"
	circuit "github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/client"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/pb"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/proto"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/relay"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/util"
	ma "github.com/multiformats/go-multiaddr"

	"lanternpost.org/lanternpost/proof"
)

const (
	// What one relay gives: to how many hidden nodes, how many circuits each, and how much on one.
	maxPlaces    = 8
	maxCircuits  = 64
	circuitBytes = 64 << 20
	circuitLife  = 10 * time.Minute
	placeLife    = 15 * time.Minute

	relaysWanted = 2
	// A hidden node renews its places every renewInterval. That keeps its NAT
	// open, and shows that a relay has gone or its own address has changed.
	renewInterval = 10 * time.Second
)

func (h *Host) addRelaying(up transport.Upgrader) error {
	if h.config.Relay {
		acl := newRelayACL(h)
		// The relayACL keeps the limits. The library's have room for those whom it has yet to see leave.
		service, err := relay.New(throttledHost{h.libp2p, acl}, relay.WithACL(acl), relay.WithResources(relay.Resources{
			Limit:           &relay.RelayLimit{Duration: circuitLife, Data: circuitBytes},
			ReservationTTL:  placeLife,
			MaxReservations: 2 * maxPlaces, MaxReservationsPerIP: 2 * maxPlaces, MaxReservationsPerASN: 2 * maxPlaces,
			MaxCircuits: 2 * maxCircuits, BufferSize: 16 << 10,
		}))
		if err != nil {
			return err
		}
		h.closers = append(h.closers, service)
	}
	client, err := circuit.New(choosyHost{h.libp2p}, up)
	if err != nil {
		return err
	}
	if err := h.swarm.AddTransport(circuitTransport{client, h.libp2p, up}); err != nil || h.config.Relays == nil {
		return err
	}
	client.Start()
	return h.swarm.Listen(ma.StringCast("/p2p-circuit"))
}

// A circuitTransport makes each dial with a client of its own. One client tries a node's relays one after another, so a mute one would hold up the rest.
type circuitTransport struct {
	*circuit.Client
	host host.Host
	up   transport.Upgrader
}

func (t circuitTransport) Dial(ctx context.Context, via ma.Multiaddr, id peer.ID) (transport.CapableConn, error) {
	client, err := circuit.New(t.host, t.up) // it starts nothing, and so need not be closed
	if err != nil {
		return nil, err
	}
	return client.Dial(ctx, via, id)
}

// chosenKey is where the peerstore keeps that we have asked a node to relay for us.
const chosenKey = "chosen"

func (h *Host) isChosen(relay proof.Key) bool {
	_, err := h.swarm.Peerstore().Get(peerID(relay), chosenKey)
	return err == nil
}

// A choosyHost takes callers only from relays that it has chosen. A relayed caller has an
// account by its identity, so a stranger who could be its own relay would have any number.
type choosyHost struct{ host.Host }

func (h choosyHost) SetStreamHandler(id protocol.ID, handle network.StreamHandler) {
	h.Host.SetStreamHandler(id, func(s network.Stream) {
		if _, err := h.Peerstore().Get(s.Conn().RemotePeer(), chosenKey); err != nil {
			s.Reset()
			return
		}
		handle(s)
	})
}

// Reserve renews the host's places on relays, replaces those that it has lost, and announces them. It returns
// the relays to ask first next time. The library's autorelay would draw new ones after a change of address.
func (h *Host) Reserve(former []proof.Contact) (relays []proof.Contact) {
	var circuits []ma.Multiaddr
	for _, c := range h.candidates(former) {
		via := circuitsVia(c)
		if len(via) == 0 {
			continue
		}
		err := h.reserveAt(c)
		if err != nil && slices.ContainsFunc(h.found.Load().circuits, via[0].Equal) {
			err = h.reserveAt(c) // it may be only the connection that is lost, with our former address
		}
		if err != nil {
			h.config.Log.Debug("no place on a relay", "relay", c.ID.Short(), "err", err)
			continue
		}
		if relays, circuits = append(relays, c), slices.Concat(circuits, h.stillInUse(c.ID, via), via); len(relays) == relaysWanted {
			break
		}
	}
	if len(relays) == 0 {
		h.noRelay.Do(func() {
			h.config.Log.Warn("others cannot reach this node, and no relay has room; forward its port to it")
		})
		return former
	}
	h.announce(whereabouts{circuits: circuits})
	return relays
}

// stillInUse returns the announced circuit, unless it is among via, at whose address the host is connected with a relay.
// A place is renewed over that connection, so nothing has shown that a new address for the relay is true.
func (h *Host) stillInUse(relay proof.Key, via []ma.Multiaddr) []ma.Multiaddr {
	for _, conn := range h.swarm.ConnsToPeer(peerID(relay)) {
		used := circuitsVia(proof.Contact{ID: relay, Addrs: []string{conn.RemoteMultiaddr().String()}})
		if len(used) > 0 && slices.ContainsFunc(h.found.Load().circuits, used[0].Equal) && !slices.ContainsFunc(via, used[0].Equal) {
			return used
		}
	}
	return nil
}

func (h *Host) reserveAt(relay proof.Contact) error {
	err := h.Dial(relay)
	if err == nil {
		h.note(peerID(relay.ID), chosenKey, true)
		err = h.askForPlace(peerID(relay.ID))
	}
	if err == nil {
		h.note(peerID(relay.ID), placeKey, time.Now())
	}
	return err
}

// askForPlace does what the library's Reserve does, but that compares the relay's date with our own clock.
// We renew a place every few seconds, and have no use for its date.
func (h *Host) askForPlace(relay peer.ID) error {
	const maxStatusBytes = 4 << 10
	ctx, cancel := context.WithTimeout(h.ctx, dialTimeout)
	defer cancel()
	s, err := h.libp2p.NewStream(ctx, relay, proto.ProtoIDv2Hop)
	if err != nil {
		return err
	}
	defer s.Reset()
	s.SetDeadline(time.Now().Add(2 * dialTimeout))
	if err := util.NewDelimitedWriter(s).WriteMsg(&pb.HopMessage{Type: pb.HopMessage_RESERVE.Enum()}); err != nil {
		return err
	}
	var reply pb.HopMessage
	replies := util.NewDelimitedReader(s, maxStatusBytes)
	defer replies.Close()
	if err := replies.ReadMsg(&reply); err != nil {
		return err
	}
	if reply.GetType() != pb.HopMessage_STATUS || reply.GetStatus() != pb.Status_OK {
		return fmt.Errorf("the relay says %v", reply.GetStatus())
	}
	return nil
}

// circuitsVia returns our address through a relay, and one of the other family if the relay has both.
// It returns none if none of the relay's own makes one that a message can carry.
func circuitsVia(relay proof.Contact) []ma.Multiaddr {
	var all []ma.Multiaddr
	for _, addr := range parseAddrs(relay.Addrs) {
		if via := addr.Encapsulate(ma.StringCast("/p2p/" + peerID(relay.ID).String() + "/p2p-circuit")); len(via.String()) <= proof.MaxAddrBytes {
			all = append(all, via)
		}
	}
	if len(all) == 0 {
		return nil
	}
	if other := otherFamily(all[0], all); other != nil {
		return []ma.Multiaddr{all[0], other}
	}
	return all[:1]
}

// placeKey is where the peerstore keeps when a place was last renewed, whether ours on a node or its own on us.
const placeKey = "place"

// holdsPlace reports whether a place depends on the connection with a node, which is then not idle.
func (h *Host) holdsPlace(id peer.ID) bool {
	renewed, err := h.swarm.Peerstore().Get(id, placeKey)
	return err == nil && time.Since(renewed.(time.Time)) < placeLife
}

// SharesPlace reports whether a node is connected, and relays for the host or is relayed for by it.
func (h *Host) SharesPlace(id proof.Key) bool { return h.IsConnected(id) && h.holdsPlace(peerID(id)) }

// HasPlaceOn reports whether a node is connected, and relays for the host.
func (h *Host) HasPlaceOn(relay proof.Key) bool { return h.SharesPlace(relay) && h.isChosen(relay) }

// NeedsNoRelay reports whether the host has a connection with a node that crosses none.
func (h *Host) NeedsNoRelay(id proof.Key) bool {
	return slices.ContainsFunc(h.swarm.ConnsToPeer(peerID(id)), func(c network.Conn) bool { return !isRelayed(c.RemoteMultiaddr()) })
}

// IsConnected reports whether the host has a connection with a node, if only through a relay.
func (h *Host) IsConnected(id proof.Key) bool { return len(h.swarm.ConnsToPeer(peerID(id))) > 0 }

// RelaysOf returns the relays that a hidden node announces.
func RelaysOf(hidden proof.Contact) (relays []proof.Contact) {
	for _, addr := range parseAddrs(hidden.Addrs) {
		if len(addr) != 4 || addr[2].Code() != ma.P_P2P || addr[3].Code() != ma.P_CIRCUIT || isRelayed(addr[:2]) {
			continue
		}
		public, err := peer.ID(addr[2].RawValue()).ExtractPublicKey()
		if err != nil {
			continue
		}
		id, err := keyOfPeer(public)
		if i := slices.IndexFunc(relays, func(c proof.Contact) bool { return c.ID == id }); i >= 0 {
			relays[i].Addrs = append(relays[i].Addrs, addr[:2].String())
		} else if err == nil && len(relays) < relaysWanted {
			relays = append(relays, proof.Contact{ID: id, Addrs: []string{addr[:2].String()}})
		}
	}
	return relays
}
