package record

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// MaxFindings bounds the findings in one transaction.
const MaxFindings = 32

// Findings is a member's word on revisions of its cohorts, for the ledger to keep.
type Findings struct {
	List []findings.Finding // of lasting kinds, each with only its subject, its label and whether it is resolved
	// Epoch is the newest that the member has heard of. It tells a new word from an old one that is sent again.
	Epoch proof.Term
}

// NewFindings leaves out of list all that the ledger would have to take on one peer's word.
func NewFindings(list []findings.Finding) *Findings {
	b := new(Findings)
	for _, f := range list {
		b.List = append(b.List, Bare(f))
	}
	return b
}

// Bare returns the part of f that the ledger keeps.
func Bare(f findings.Finding) findings.Finding {
	return findings.Finding{Kind: f.Kind, Peer: f.Peer, Ref: f.Ref, Label: f.Label, Resolved: f.Resolved}
}

func (*Findings) Kind() Kind { return KindFindings }

func (b *Findings) Code(c *codec.Coder) {
	codec.List(c, &b.List, MaxFindings)
	codec.Uint(c, &b.Epoch)
}

// Filed is a finding as the ledger keeps it. It has no detail, and Last is when it was filed.
type Filed struct {
	findings.Finding
	Confirmed    bool // more members of the block's cohort have made it than can be lying
	Acknowledged bool // it is a loss that the stewards have voted to accept
}

func (f *Filed) Code(c *codec.Coder) {
	f.Finding.Code(c)
	c.Bool(&f.Confirmed)
	c.Bool(&f.Acknowledged)
}
