package prooftest

import "lanternpost.org/lanternpost/proof"

// Ack returns the signature with which the member in a seat acknowledges a revision.
func (c *Cohort) Ack(seat int, ref proof.Ref) proof.Signature {
	return c.VotingKeys[seat].Sign(proof.AckDigest(c.Charter.Hash(), ref.Hash))
}

// Certify returns the certificate that the first members have saved a revision. They are as many as have voted for it.
func (c *Cohort) Certify(p *proof.Proof) *proof.Certificate {
	cert := &proof.Certificate{Ref: p.Proposal.Ref()}
	if c.Charter.Term != p.Charter.Term {
		cert.Charter = &c.Charter
	}
	for seat := range p.Votes.Signatures {
		cert.Acks.Add(seat, c.Ack(seat, cert.Ref))
	}
	return cert
}
