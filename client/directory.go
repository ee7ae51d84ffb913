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
// It returns at once. Until the copy has come, and where that is out of date, reads ask the way as usual.
func (n *Network) HoldDirectory() {
	n.holding.Do(func() {
		replica := directory.NewReplica(n.verifier)
		n.consult(replica)
		n.renewing.Go(func() { n.follow(replica) })
	})
}

// ShareDirectory has the network go by the copy that another of the same genesis holds, for as long as that is open.
// It does nothing if the other has not been told to hold one, or if this has one already.
func (n *Network) ShareDirectory(holder *Network) {
	if replica := holder.directory.Load(); replica != nil {
		n.holding.Do(func() { n.consult(replica) })
	}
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

// follow copies changes from a random peer each time. The replica takes only what the stewards have signed.
func (n *Network) follow(replica *directory.Replica) {
	for wait := time.Second / 4; ; wait = min(2*wait, pullEvery) {
		sources := slices.Concat(replica.Peers(16, rand.Uint64()), n.quorum.HeardSince(time.Now().Add(-pullEvery)))
		if len(sources) == 0 {
			sources = slices.Concat(n.quorum.HeardSince(time.Time{}), n.config.Genesis.Seeds)
		}
		if len(sources) > 0 && replica.Pull(rpc.NewLink(n.background, n.wrap(n.node)), sources[rand.IntN(len(sources))], pullTimeout, pullLimit) == nil {
			wait = pullEvery
		}
		select {
		case <-time.After(wait):
		case <-n.background.Done():
			return
		}
	}
}
