package e2e

import (
	"crypto/rand"

	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/transport"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A cabal is the writer in league with the members of one term, who have given
// it their voting keys. It can prove anything in that term, at any time.
type cabal struct {
	*network
	charter *proof.SignedCharter
	members []*testbed.Node
	keys    []proof.Secret
}

func (n *network) conspire(name string) *cabal {
	n.t.Helper()
	c := &cabal{network: n, charter: n.charter(name)}
	for _, m := range c.charter.Members {
		control, err := n.Node(m.ID).Control()
		n.Must(err)
		key, err := control.VotingKey(n.t.Context())
		n.Must(err)
		c.members, c.keys = append(c.members, n.Node(m.ID)), append(c.keys, key)
	}
	return c
}

// propose returns an unsigned proposal for the owner's collection.
func (n *network) propose(ch *proof.SignedCharter, name string, seq uint64, data []byte) proof.Proposal {
	p := proof.Proposal{
		Bid: proof.Bid{
			Network: n.Genesis.Network, Collection: n.Owner.Key(), Name: name,
			Revision: proof.Revision{Term: ch.Term, Seq: seq}, Charter: ch.Hash(),
		},
		Change: proof.Change{Size: uint32(len(data)), Content: proof.ContentRoot(data)},
	}
	rand.Read(p.ID[:])
	return p
}

// prove returns a copy that t members have voted for, from the given seat on.
func (c *cabal) prove(name string, seq uint64, label string, firstSeat int) *wire.Copy {
	data := content(label)
	return c.commit(c.propose(c.charter, name, seq, data), data, firstSeat)
}

// prune returns an order to drop every revision before the order itself.
func (c *cabal) prune(name string, seq uint64) *wire.Copy {
	order := c.propose(c.charter, name, seq, nil)
	order.KeepFrom = order.Revision
	return c.commit(order, nil, 0)
}

func (c *cabal) commit(proposal proof.Proposal, data []byte, firstSeat int) *wire.Copy {
	p := proof.Proof{Proposal: proposal, Charter: *c.charter}
	p.Proposal.Sign(c.Owner)
	for seat := firstSeat; seat < firstSeat+c.Genesis.Threshold; seat++ {
		p.Votes.Add(seat, c.keys[seat].Sign(proof.VoteDigest(p.Proposal.Hash())))
	}
	return &wire.Copy{Proof: p, Bytes: data}
}

// hand gives a copy to one member, and to nobody else.
func (n *network) hand(to *testbed.Node, c *wire.Copy) {
	n.t.Helper()
	var last string
	n.Eventually(to.Name+" takes the copy", func() bool {
		_, err := testbed.Ask[*wire.Ack](n.t.Context(), n.Bed, to.Contact, &wire.Publish{Copy: *c})
		if err != nil && err.Error() != last {
			last = err.Error()
			n.t.Logf("%s: %v", to.Name, err)
		}
		return err == nil
	})
}

// turn stops a peer, and returns its identity and a link that speaks in its name.
func (n *network) turn(peer *testbed.Node) (proof.Secret, rpc.Link) {
	n.t.Helper()
	peer.Stop()
	identity, err := home.Identity(peer.Dir)
	n.Must(err)
	node, err := transport.New(transport.Config{Network: n.Genesis.Network, Identity: identity})
	n.Must(err)
	n.t.Cleanup(func() { node.Close() })
	return identity, rpc.NewLink(n.t.Context(), node)
}
