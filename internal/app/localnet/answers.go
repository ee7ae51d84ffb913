package localnet

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
)

// AllPeersAnswer reports whether every peer does so in time. Such a one has opened its store, and sends heartbeats.
func (n *Network) AllPeersAnswer(link rpc.Link, timeout time.Duration) bool {
	return !slices.ContainsFunc(n.All(Peer), func(peer *Node) bool {
		contact, err := peer.contact()
		if err == nil {
			_, err = rpc.Call[*wire.Status](link, contact, new(wire.AskStatus), timeout)
		}
		return err != nil
	})
}

// HasEndedPeer reports whether any peer has ended. All must have been started.
func (n *Network) HasEndedPeer() bool {
	return slices.ContainsFunc(n.All(Peer), func(peer *Node) bool {
		select {
		case <-peer.Process.Exited():
			return true
		default:
			return false
		}
	})
}
