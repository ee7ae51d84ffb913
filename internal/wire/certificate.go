package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[Certify](160, Write, oneProof)
	define[AskAcks](161, Repair, 8*small)
	define[Acks](162, Repair, 8*small)
	define[ListMissing](163, Repair, small)
	define[Missing](164, Repair, large)
}

// Certify hands a member the certificate that a revision was saved. The reply is Done, which promises nothing.
type Certify struct {
	proof.Certificate
}

// AskAcks asks a peer what it can show of whether some revisions were saved. The reply is Acks.
type AskAcks struct {
	Refs []proof.Ref
}

func (m *AskAcks) Code(c *codec.Coder) { codec.List(c, &m.Refs, MaxProofs) }

// Acks answers for each revision, in order.
type Acks struct {
	List []Acknowledgement
}

func (m *Acks) Code(c *codec.Coder) { codec.List(c, &m.List, MaxProofs) }

// An Acknowledgement is a peer's word on whether a revision was saved.
type Acknowledgement struct {
	Backed    bool // it has the bytes, or would call it a loss if nobody had
	Certified bool // it has a certificate, which FetchProofs brings
	// Signature is as in an Ack of the given term. Only a member that has the bytes gives one, and only to a neighbour.
	Signature *proof.Signature
	Term      proof.Term
}

func (a *Acknowledgement) Code(c *codec.Coder) {
	c.Bool(&a.Backed)
	c.Bool(&a.Certified)
	codec.Optional(c, &a.Signature)
	codec.Uint(c, &a.Term)
}

// ListMissing asks a member for the revisions in its seats that it reports as lost or unbacked. The reply is Missing.
type ListMissing struct {
	After proof.Ref
}

func (m *ListMissing) Code(c *codec.Coder) { m.After.Code(c) }

// MaxMissing bounds one page of missing revisions.
const MaxMissing = 1024

// Missing is a page of findings of loss and of unbacked proofs. A member's book has room for only some of them.
type Missing struct {
	Findings []findings.Finding
	Next     proof.Ref // where the list goes on from; zero at its end
}

func (m *Missing) Code(c *codec.Coder) {
	codec.List(c, &m.Findings, MaxMissing)
	m.Next.Code(c)
}
