package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/fingerprint"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[Compare](60, Repair, 8*small)
	define[Compared](61, Repair, large)
	define[FetchProofs](62, Repair, 8*small)
	define[FetchStamped](150, Repair, 8*small)
	define[Urgent](63, Control, 8*small)
}

// Limits on a comparison.
const (
	MaxSpans     = 128  // in one request
	MaxSpanItems = 1024 // listed for one span
)

// Compare asks where a peer's proofs differ from the sender's. The reply is Compared.
type Compare struct {
	Spans []Span
}

func (m *Compare) Code(c *codec.Coder) { codec.List(c, &m.Spans, MaxSpans) }

// A Span is a range of items, and what the sender has there.
type Span struct {
	Prefix  proof.Prefix
	Summary fingerprint.Summary
}

func (s *Span) Code(c *codec.Coder) {
	s.Prefix.Code(c)
	s.Summary.Code(c)
}

// Compared has a Difference for each span, in order.
type Compared struct {
	Differences []Difference
}

func (m *Compared) Code(c *codec.Coder) { codec.List(c, &m.Differences, MaxSpans) }

// A Difference is what a peer has in a span: either its items, or a summary of
// each of its parts. It is empty if the sender of Compare lacks nothing there.
type Difference struct {
	Items []fingerprint.Item
	Parts []fingerprint.Summary // in the order of fingerprint.Children
}

func (d *Difference) Code(c *codec.Coder) {
	codec.List(c, &d.Items, MaxSpanItems)
	codec.List(c, &d.Parts, fingerprint.MaxChildren)
}

// FetchProofs asks for proofs. The reply is Proofs, with all of them in order, or ErrMissing.
type FetchProofs struct {
	Refs []proof.Ref
}

func (m *FetchProofs) Code(c *codec.Coder) { codec.List(c, &m.Refs, MaxProofs) }

// FetchStamped asks for those of some proofs that the peer has with a timely stamp. The reply is Proofs.
type FetchStamped struct {
	Refs []proof.Ref
}

func (m *FetchStamped) Code(c *codec.Coder) { codec.List(c, &m.Refs, MaxProofs) }

// Urgent carries a request for which a handover is waiting, and with it a
// cohort's writes. It has one of the two, and the reply is that request's.
type Urgent struct {
	Compare     *Compare
	FetchProofs *FetchProofs
	Store       proof.StoreID // as in ListPending
}

func (m *Urgent) Code(c *codec.Coder) {
	codec.Optional(c, &m.Compare)
	codec.Optional(c, &m.FetchProofs)
	m.Store.Code(c)
}
