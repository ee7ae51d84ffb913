package proof

import "lanternpost.org/lanternpost/internal/base/codec"

// A Certificate shows that a revision was saved: t members of one open term have signed that they had its proof and
// its bytes on disk. A proof shows only that t members voted, and its writer may never have published it.
//
// Members keep certificates to tell a loss from a write that came to nothing. Readers need none, and no proof file has one.
type Certificate struct {
	Ref  Ref
	Acks Quorum // signatures on AckDigest, by the charter's voting keys
	// Charter is that of the members who signed, if they are of a later term than the revision. Otherwise the proof has it.
	Charter *SignedCharter
}

func (c *Certificate) Code(coder *codec.Coder) {
	c.Ref.Code(coder)
	c.Acks.Code(coder)
	codec.Optional(coder, &c.Charter)
}

// AckDigest is what a member signs to acknowledge a proposal under a charter. Both are given by their hashes.
func AckDigest(charter, proposal Hash) Hash { return Digest("lanternpost/ack", &charter, &proposal) }

// CheckCertificate checks that cert is for the revision of p, which the caller has verified.
func (v *Verifier) CheckCertificate(cert *Certificate, p *Proof) error {
	c, charter, hash := v.begin(), &p.Charter, p.Proposal.Charter
	c.require(cert.Ref == p.Proposal.Ref(), "the certificate is for another revision")
	if cert.Charter != nil {
		charter, hash = cert.Charter, cert.Charter.Hash()
		c.require(charter.Term > cert.Ref.Revision.Term, "the certificate's charter is not of a later term")
		c.require(charter.Prefix.Contains(cert.Ref.Block), "the certificate's charter is for other blocks")
		c.charter(charter, hash) // it makes no difference whether its stewards have retired, since a certificate dates nothing
	}
	c.quorum(&cert.Acks, AckDigest(hash, cert.Ref.Hash), v.genesis.Threshold, len(charter.Members),
		func(i int) Key { return charter.Members[i].VotingKey })
	return c.finish()
}
