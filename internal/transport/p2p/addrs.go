package p2p

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"lanternpost.org/lanternpost/proof"
)

func (h *Host) listen(addrs []string) error {
	for _, s := range addrs {
		addr, err := listenAddr(s)
		if err == nil {
			err = h.swarm.AddListenAddr(addr)
		}
		if err != nil {
			return fmt.Errorf("listen on %s: %w", s, err)
		}
	}
	return nil
}

// Listening returns the multiaddrs of the host's sockets.
func (h *Host) Listening() []string {
	return texts(slices.DeleteFunc(h.swarm.ListenAddresses(), isRelayed))
}

// Addrs returns the multiaddrs at which others can reach the host now.
func (h *Host) Addrs() []string {
	found := h.found.Load()
	addrs, err := h.swarm.InterfaceListenAddresses()
	if err != nil {
		addrs = h.swarm.ListenAddresses()
	}
	addrs = slices.DeleteFunc(addrs, isRelayed)
	slices.SortFunc(addrs, func(a, b ma.Multiaddr) int { return cmp.Or(reach(a)-reach(b), a.Compare(b)) })
	if len(found.circuits) > 0 {
		addrs = whileHidden(found.circuits, addrs)
	} else if found.public != nil {
		addrs = slices.Insert(slices.DeleteFunc(addrs, found.public.Equal), 0, found.public)
	}
	return texts(addrs[:min(len(addrs), proof.MaxAddrs)])
}

func texts(addrs []ma.Multiaddr) (list []string) {
	for _, addr := range addrs {
		list = append(list, addr.String())
	}
	return list
}

func isRelayed(addr ma.Multiaddr) bool {
	_, err := addr.ValueForProtocol(ma.P_CIRCUIT)
	return err == nil
}

// parseAddrs returns those of a stranger's addresses that make sense.
func parseAddrs(addrs []string) []ma.Multiaddr {
	var parsed []ma.Multiaddr
	for _, s := range addrs {
		if addr, err := ma.NewMultiaddr(s); err == nil {
			parsed = append(parsed, addr)
		}
	}
	return parsed
}

// listenAddr parses addr, and resolves the host name in it if there is one.
func listenAddr(s string) (ma.Multiaddr, error) {
	addr, err := ma.NewMultiaddr(s)
	if err != nil {
		return nil, err
	}
	if needsLibp2p(addr) {
		return nil, errors.New("a node listens only on a host and a TCP port")
	}
	name, rest := ma.SplitFirst(addr)
	if name.Code() != ma.P_DNS {
		return addr, nil
	}
	resolved, err := net.ResolveIPAddr("ip", name.Value())
	if err != nil {
		return nil, err
	}
	ip, err := manet.FromIP(resolved.IP)
	return ip.Encapsulate(rest), err
}

// reach orders addresses by how far away they can be used, farthest first.
func reach(addr ma.Multiaddr) int {
	switch {
	case manet.IsPublicAddr(addr):
		return 0
	case !manet.IsIPLoopback(addr):
		return 1
	}
	return 2
}

// peerID returns libp2p's name for a key: its protobuf form, in an identity multihash.
func peerID(k proof.Key) peer.ID { return peer.ID("\x00\x24\x08\x01\x12\x20" + string(k[:])) }

func keyOfPeer(public crypto.PubKey) (proof.Key, error) {
	raw, err := public.Raw()
	if err != nil || public.Type() != crypto.Ed25519 {
		return proof.Key{}, errors.New("the identity is not an Ed25519 key")
	}
	return proof.Key(raw), nil
}
