// Package acks makes a certificate out of members' signed acknowledgements. Writers and repair both do that.
package acks

import (
	"lanternpost.org/lanternpost/internal/protocol/common/seats"
	"lanternpost.org/lanternpost/proof"
)

// A Collection gathers the acknowledgements of one revision under one charter.
// It checks t of them at once, and one by one only if that fails.
type Collection struct {
	verifier *proof.Verifier
	proof    *proof.Proof
	charter  *proof.SignedCharter
	cert     proof.Certificate
	complete bool
}

// New returns an empty collection. The caller has verified the proof and the charter.
func New(v *proof.Verifier, p *proof.Proof, charter *proof.SignedCharter) *Collection {
	c := &Collection{verifier: v, proof: p, charter: charter, cert: proof.Certificate{Ref: p.Proposal.Ref()}}
	if charter.Term != p.Charter.Term {
		c.cert.Charter = charter
	}
	return c
}

// Add takes the signature of the member in a seat.
func (c *Collection) Add(seat int, signature proof.Signature) {
	if c.complete {
		return
	}
	t := c.verifier.Genesis().Threshold
	if c.cert.Acks.Add(seat, signature); len(c.cert.Acks.Signatures) < t {
		return
	}
	if c.complete = c.verifier.CheckCertificate(&c.cert, c.proof) == nil; !c.complete {
		c.cert.Acks = Genuine(c.cert.Acks, &c.charter.Charter, proof.AckDigest(c.charter.Hash(), c.cert.Ref.Hash), t-1)
	}
}

// Signers returns the seats whose signatures are not known to be bad. They are t only once there is a certificate.
func (c *Collection) Signers() seats.Set { return seats.Set(c.cert.Acks.Signers) }

// Certificate returns the verified certificate, or nil if there is none yet.
func (c *Collection) Certificate() *proof.Certificate {
	if !c.complete {
		return nil
	}
	return &c.cert
}

// Genuine returns up to limit of the signatures in q that a charter's members have really made on a digest.
func Genuine(q proof.Quorum, charter *proof.Charter, digest proof.Hash, limit int) (good proof.Quorum) {
	rest := q.Signatures
	for seat, member := range charter.Members {
		if q.Has(seat) {
			if len(good.Signatures) < limit && member.VotingKey.Signed(digest, rest[0]) {
				good.Add(seat, rest[0])
			}
			rest = rest[1:]
		}
	}
	return good
}
