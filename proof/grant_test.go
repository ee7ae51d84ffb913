package proof_test

import (
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// addGrants adds the vectors for chains of grants, and for the orders that need a right.
func (v *vectors) addGrants() {
	n := prooftest.New(5, 7)
	c, collection := n.Seat(proof.Prefix{}), n.Owner.Key()
	recovery, heir, clerk, guest := prooftest.Secret("recovery"), prooftest.Secret("heir"), prooftest.Secret("clerk"), prooftest.Secret("guest")
	grant := func(by proof.Secret, from *proof.Grant, to proof.Secret, right proof.Right) *proof.Grant {
		return proof.Delegate(n.Genesis.Network, collection, by, from, to.Key(), right)
	}
	toRecovery := grant(n.Owner, nil, recovery, proof.MayGrant)
	toHeir := grant(recovery, toRecovery, heir, proof.MayGrant)
	raised := grant(heir, toHeir, clerk, proof.MayWrite)
	raised.Right = proof.MayPrune
	writes := func(*proof.Proposal) {}
	erases := func(p *proof.Proposal) { p.KeepFrom = p.Revision }
	hides := func(p *proof.Proposal) { p.HideBelow = p.Revision }
	cancels := func(p *proof.Proposal) { p.Cancels = true }
	for _, k := range []struct {
		name   string
		by     proof.Secret
		grant  *proof.Grant
		change func(*proof.Proposal)
		want   proof.Verdict
	}{
		{"an order that hides", n.Owner, nil, hides, proof.Anchored},
		{"an order that cancels", n.Owner, nil, cancels, proof.Anchored},
		{"an erasure by the recovery key", recovery, toRecovery, erases, proof.Anchored},
		{"by a later owner", heir, toHeir, hides, proof.Anchored},
		{"by a later owner's writer", clerk, grant(heir, toHeir, clerk, proof.MayWrite), writes, proof.Anchored},
		{"by a writer who may prune", clerk, grant(n.Owner, nil, clerk, proof.MayPrune), erases, proof.Anchored},
		{"hides itself", n.Owner, nil, func(p *proof.Proposal) { p.HideBelow = p.Revision.Next() }, proof.Invalid},
		{"hides and cancels", n.Owner, nil, func(p *proof.Proposal) { hides(p); cancels(p) }, proof.Anchored},
		{"grantee hides", clerk, grant(n.Owner, nil, clerk, proof.MayWrite), hides, proof.Invalid},
		{"a later owner's grantee cancels", clerk, grant(heir, toHeir, clerk, proof.MayWrite), cancels, proof.Invalid},
		{"a right that was not signed", clerk, raised, erases, proof.Invalid},
		{"a grant from a writer", guest, grant(clerk, grant(n.Owner, nil, clerk, proof.MayPrune), guest, proof.MayWrite), writes, proof.Invalid},
		{"a chain from a stranger", heir, grant(recovery, grant(guest, nil, recovery, proof.MayGrant), heir, proof.MayGrant), writes, proof.Invalid},
		{"a chain with a link missing", clerk, grant(heir, toRecovery, clerk, proof.MayWrite), writes, proof.Invalid},
		{"a grant for another collection", heir, proof.Delegate(n.Genesis.Network, guest.Key(), recovery, toRecovery, heir.Key(), proof.MayGrant), writes, proof.Invalid},
		{"a chain of four", guest, grant(clerk, grant(heir, toHeir, clerk, proof.MayGrant), guest, proof.MayWrite), writes, proof.Invalid},
	} {
		p := c.Commit("atlas", 1, content).Proposal
		p.Grant = k.grant
		k.change(&p)
		p.Sign(k.by)
		v.proof(k.name, "five of seven", c.Prove(&p), n.Now, k.want)
	}
}
