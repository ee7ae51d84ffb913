package client

import (
	"math/rand/v2"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// Among 40,000 peers, a directory that is pullEvery old lacks one member of about one cohort in 400, which costs a read nothing.
	pullEvery = 20 * time.Second
	// A whole directory takes most of pullLimit from a peer that can spare 1 Mbit/s.
	pullTimeout, pullLimit = 5 * time.Second, time.Minute
)

// HoldDirectory has the network keep a copy of the whole directory until it is closed, so that a read goes straight to
// any block's cohort. That saves a round trip on each read from a cohort that it has not met lately. Among 40,000 peers
// it takes about 5 MB at first and 1 MB an hour, so it is for programs that run for long, such as gateways. See journal/routes.md.
//
// Any other network gets a copy once it has spent as many bytes on asking the way, and keeps it up only as long as it goes on asking.
//
// It returns at once. Until the copy has come, and where that is out of date, reads ask the way as usual.
func (n *Network) HoldDirectory() {
	replica := n.ownDirectory()
	if !n.held.Swap(true) {
		n.renewing.Go(func() { n.follow(replica) })
	}
}

// ShareDirectory has the network go by the copy that another of the same genesis holds, for as long as that is open.
// It does nothing if the other has not been told to hold one, or if this has been told to hold or share one already.
func (n *Network) ShareDirectory(holder *Network) {
	if holder.held.Load() && !n.held.Swap(true) {
		n.holding.Lock()
		defer n.holding.Unlock()
		n.consult(holder.directory.Load())
	}
}

// ownDirectory returns the copy that the network goes by, which may be empty.
func (n *Network) ownDirectory() *directory.Replica {
	n.holding.Lock()
	defer n.holding.Unlock()
	if n.directory.Load() == nil {
		n.consult(directory.NewReplica(n.verifier))
	}
	return n.directory.Load()
}

// HasDirectory reports whether a copy of the directory has come.
func (n *Network) HasDirectory() bool {
	replica := n.directory.Load()
	if replica == nil {
		return false
	}
	members, _ := replica.Cohort(proof.BlockID{})
	return len(members) > 0
}

func (n *Network) consult(replica *directory.Replica) {
	n.directory.Store(replica)
	n.quorum.Consult(func(block proof.BlockID) ([]proof.Contact, proof.Term) {
		members, term := replica.Cohort(block)
		for _, member := range members {
			n.node.NoteSigned(member)
		}
		return members, term
	})
}

// pull copies changes from one of some peers, or if there are none, from any that the network knows.
func (n *Network) pull(replica *directory.Replica, caller rpc.Caller, sources []proof.Contact) error {
	if len(sources) == 0 {
		sources = slices.Concat(n.quorum.HeardSince(time.Time{}), n.config.Genesis.Seeds)
	}
	if len(sources) == 0 {
		return rpc.ErrUnreachable
	}
	return replica.Pull(rpc.NewLink(n.background, caller), sources[rand.IntN(len(sources))], pullTimeout, pullLimit)
}

// follow copies changes from a random peer each time. The replica takes only what the stewards have signed.
func (n *Network) follow(replica *directory.Replica) {
	for wait := time.Second / 4; ; wait = min(2*wait, pullEvery) {
		sources := slices.Concat(replica.Peers(16, rand.Uint64()), n.quorum.HeardSince(time.Now().Add(-pullEvery)))
		if n.pull(replica, n.wrap(n.node), sources) == nil {
			wait = pullEvery
		}
		select {
		case <-time.After(wait):
		case <-n.background.Done():
			return
		}
	}
}
