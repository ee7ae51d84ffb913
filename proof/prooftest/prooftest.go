// Package prooftest makes real proofs without a network, for tests.
//
// It holds every key, so it can also make what only a conspiracy could.
// The same calls always give the same bytes.
package prooftest

import (
	"crypto/sha256"
	"fmt"
	"time"

	"lanternpost.org/lanternpost/proof"
)

// Secret returns the key that goes by a name.
func Secret(format string, args ...any) proof.Secret {
	return proof.SecretFromSeed(sha256.Sum256(fmt.Appendf(nil, format, args...)))
}

// A Network is a genesis with four stewards, and a clock that stands still until set.
type Network struct {
	Genesis  *proof.Genesis
	Stewards []proof.Secret
	Inviter  proof.Secret
	Owner    proof.Secret // of the collection that Propose writes to
	Now      proof.Time
	Epochs   []proof.Hash // of every epoch so far

	Closes  bool          // charters are closed by horizons, and not by their expiry
	Horizon proof.Horizon // what Stamp puts in its epoch then; its path is ignored
}

// New returns a network whose cohorts need t votes of n.
func New(t, n int) *Network {
	net := &Network{
		Inviter: Secret("inviter"),
		Owner:   Secret("owner"),
		Now:     proof.At(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)),
	}
	net.Genesis = &proof.Genesis{
		Name: "test", Created: net.Now, CohortSize: n, Threshold: t, FoundingPeers: n, SeatsPerPeer: 12,
		Timing: proof.LocalTiming(), Inviters: []proof.Key{net.Inviter.Key()},
	}
	for i := range 4 {
		s := Secret("steward %d", i)
		net.Stewards = append(net.Stewards, s)
		net.Genesis.Stewards = append(net.Genesis.Stewards, proof.Steward{Contact: proof.Contact{ID: s.Key()}})
	}
	if err := net.Genesis.Seal(); err != nil {
		panic(err)
	}
	return net
}

// Verifier returns a verifier that has seen nothing yet.
func (n *Network) Verifier() *proof.Verifier { return proof.NewVerifier(n.Genesis, 1024) }

// NextTerm returns the number of the next epoch.
func (n *Network) NextTerm() proof.Term { return proof.Term(len(n.Epochs) + 1) }

// Epoch signs the next epoch, and returns an anchor for each of its leaves.
func (n *Network) Epoch(leaves ...proof.Hash) []proof.Anchor {
	tree := proof.NewTree(leaves)
	e := proof.SignedEpoch{Epoch: proof.Epoch{
		Network: n.Genesis.Network, Number: n.NextTerm(), Time: n.Now,
		Root: tree.Root(), History: proof.NewTree(n.Epochs).Root(),
	}}
	for i, s := range n.Stewards[:n.Genesis.Stewards.Quorum()] {
		e.Stewards.Add(i, s.Sign(e.Hash()))
	}
	n.Epochs = append(n.Epochs, e.Hash())
	anchors := make([]proof.Anchor, len(leaves))
	for i := range anchors {
		anchors[i] = proof.Anchor{Path: tree.Path(i), Epoch: e}
	}
	return anchors
}

// A Cohort is a charter with its members' keys.
type Cohort struct {
	Charter    proof.SignedCharter
	Identities []proof.Secret
	VotingKeys []proof.Secret
	network    *Network
}

// Seat issues a charter for prefix, with members that have never served before.
func (n *Network) Seat(prefix proof.Prefix) *Cohort {
	c := &Cohort{network: n}
	ch := proof.Charter{
		Network: n.Genesis.Network, Prefix: prefix, Term: n.NextTerm(), Since: n.NextTerm(),
		Expires: n.Now.Add(n.Genesis.Timing.Charter), Closes: n.Closes,
	}
	for i := range n.Genesis.CohortSize {
		id, voting := Secret("peer %d of term %d", i, ch.Term), Secret("voter %d of term %d", i, ch.Term)
		c.Identities, c.VotingKeys = append(c.Identities, id), append(c.VotingKeys, voting)
		ch.Members = append(ch.Members, proof.Member{ID: id.Key(), VotingKey: voting.Key()})
	}
	c.Charter = proof.SignedCharter{Charter: ch, Anchor: n.Epoch(ch.Hash())[0]}
	return c
}

// Propose returns the owner's proposal of data at seq in c's term.
func (c *Cohort) Propose(name string, seq uint64, data []byte) *proof.Proposal {
	p := &proof.Proposal{
		Bid: proof.Bid{
			Network: c.Charter.Network, Collection: c.network.Owner.Key(), Name: name,
			Revision: proof.Revision{Term: c.Charter.Term, Seq: seq}, Charter: c.Charter.Hash(),
		},
		Change: proof.Change{Size: uint32(len(data)), Content: proof.ContentRoot(data)},
	}
	p.ID = proof.WriteID(p.Content[:])
	p.Sign(c.network.Owner)
	return p
}

// Prove has the first t members vote for p.
func (c *Cohort) Prove(p *proof.Proposal) *proof.Proof {
	pr := &proof.Proof{Proposal: *p, Charter: c.Charter}
	for i, key := range c.VotingKeys[:c.network.Genesis.Threshold] {
		pr.Votes.Add(i, key.Sign(proof.VoteDigest(p.Hash())))
	}
	return pr
}

// Commit proposes and proves.
func (c *Cohort) Commit(name string, seq uint64, data []byte) *proof.Proof {
	return c.Prove(c.Propose(name, seq, data))
}

// Stamp stamps proofs in a new epoch.
func (n *Network) Stamp(proofs ...*proof.Proof) {
	var leaves []proof.Hash
	for _, p := range proofs {
		leaves = append(leaves, p.StampLeaf())
	}
	batch := proof.NewTree(leaves)
	leaves = []proof.Hash{proof.BatchLeaf(batch.Root())}
	if n.Closes {
		leaves = append(leaves, n.Horizon.Leaf())
	}
	anchors := n.Epoch(leaves...)
	for i, p := range proofs {
		p.Stamp = &proof.Stamp{Path: batch.Path(i), Anchor: anchors[0]}
		if p.Charter.Closes {
			p.Stamp.Horizon = proof.Horizon{Prefix: n.Horizon.Prefix, From: n.Horizon.From, Path: anchors[1].Path}
		}
	}
}
