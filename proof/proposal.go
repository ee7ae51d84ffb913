package proof

import (
	"errors"
	"fmt"

	"lanternpost.org/lanternpost/internal/base/codec"
)

// ErrContent reports bytes that are not the ones a proposal names.
var ErrContent = errors.New("bytes do not match the proof")

// A WriteID stays the same through every attempt at one write.
type WriteID [16]byte

// A Bid is a writer's claim to one revision of a block, under one charter.
// It is what a proposal and a reservation have in common.
type Bid struct {
	Network    Hash
	Collection Key
	Name       string
	Revision   Revision
	Charter    Hash
	Grant      *Grant // nil when the collection's own key writes
}

func (b *Bid) Code(c *codec.Coder) {
	b.Network.Code(c)
	b.Collection.Code(c)
	c.String(&b.Name, MaxNameBytes)
	b.Revision.Code(c)
	b.Charter.Code(c)
	CodeGrant(c, &b.Grant)
}

// Block returns the id of the block that b is for.
func (b *Bid) Block() BlockID { return NewBlockID(b.Collection, b.Name) }

// Writer returns the key that must sign b.
func (b *Bid) Writer() Key {
	if b.Grant != nil {
		return b.Grant.Writer
	}
	return b.Collection
}

// A Change is what a write does to a block. It survives retries, and is kept
// when another writer finishes the write.
type Change struct {
	ID      WriteID
	Size    uint32
	Content Hash // the content root
	Deleted bool // a tombstone, with no content

	// A Conditional change follows Parent directly; a zero Parent means that the
	// block had no revision. Otherwise Parent is only the newest that the writer knew.
	Conditional bool
	Parent      Revision

	// KeepFrom, if set, orders holders to prune every older revision.
	// Members vote for that only once an earlier order has stood for the collection's retention.
	KeepFrom Revision
	// HideBelow, if set, is such an earlier order. Holders keep the older revisions, and readers pass over them.
	HideBelow Revision
	// Cancels takes back the block's earlier orders, as far as they have not been carried out. With HideBelow it restates
	// those that are to stay: that one, and in a tombstone the delete.
	Cancels bool
}

// IsOrder reports whether ch needs the right to prune.
func (ch *Change) IsOrder() bool {
	return !ch.KeepFrom.IsZero() || !ch.HideBelow.IsZero() || ch.Cancels
}

// OrdersDelete reports whether ch asks for all older revisions to be erased, unless the block is written again. Other tombstones only repeat one.
func (ch *Change) OrdersDelete() bool {
	return ch.Deleted && (!ch.IsOrder() || ch.Cancels && !ch.HideBelow.IsZero())
}

func (ch *Change) Code(c *codec.Coder) {
	c.Fixed(ch.ID[:])
	codec.Uint(c, &ch.Size)
	ch.Content.Code(c)
	hides := ch.codeFlags(c)
	c.Bool(&ch.Conditional)
	ch.Parent.Code(c)
	ch.KeepFrom.Code(c)
	if hides {
		ch.HideBelow.Code(c)
		c.Require(!ch.HideBelow.IsZero(), "an order that names no revision")
	}
}

// codeFlags reports whether HideBelow is coded too.
func (ch *Change) codeFlags(c *codec.Coder) bool {
	const deleted, hides, cancels = 1, 2, 4
	var flags uint8
	for bit, set := range [...]bool{ch.Deleted, !ch.HideBelow.IsZero(), ch.Cancels} {
		if set {
			flags |= 1 << bit
		}
	}
	codec.Uint(c, &flags)
	if c.Decoding() {
		c.Require(flags <= deleted|hides|cancels, "unknown flags in a change")
		ch.Deleted, ch.Cancels = flags&deleted != 0, flags&cancels != 0
	}
	return flags&hides != 0
}

// CheckContent reports whether data is the content that ch names.
func (ch *Change) CheckContent(data []byte) error {
	if len(data) != int(ch.Size) || ContentRoot(data) != ch.Content {
		return ErrContent
	}
	return nil
}

// A Proposal asks a cohort to commit a change at one revision.
type Proposal struct {
	Bid
	Change
	Signature Signature // by the writer, on Hash
}

func (p *Proposal) Code(c *codec.Coder) {
	p.Bid.Code(c)
	p.Change.Code(c)
	p.Signature.Code(c)
}

// Hash identifies p. It leaves out the signature, of which there can be many.
func (p *Proposal) Hash() Hash { return Digest("lanternpost/proposal", &p.Bid, &p.Change) }

// Ref returns the name by which holders know p.
func (p *Proposal) Ref() Ref { return Ref{p.Block(), p.Revision, p.Hash()} }

// Sign signs p as its writer.
func (p *Proposal) Sign(writer Secret) { p.Signature = writer.Sign(p.Hash()) }

func (p *Proposal) checkShape() error {
	switch {
	case p.Size > MaxBlockBytes:
		return fmt.Errorf("block of %d bytes, limit %d", p.Size, MaxBlockBytes)
	case p.Deleted && p.Size > 0:
		return errors.New("tombstone with content")
	case !p.Revision.After(p.Parent) || p.KeepFrom.After(p.Revision) || p.HideBelow.After(p.Revision):
		return errors.New("proposal refers to a later revision")
	case p.IsOrder() && !p.Grant.Allows(MayPrune):
		return errors.New("only the owner may prune, and those whom it has given that right")
	}
	return nil
}

// VoteDigest returns what a member signs to vote for the proposal with this hash.
func VoteDigest(proposal Hash) Hash { return Digest("lanternpost/vote", &proposal) }

// A Reservation asks members to vote for nothing below a revision, and at that
// revision only for one write. A conditional write starts with one.
type Reservation struct {
	Bid
	Nonce     WriteID   // tells apart two calls by one writer
	Signature Signature // by the writer, on Hash
}

func (r *Reservation) Code(c *codec.Coder) {
	r.Bid.Code(c)
	r.Nonce.Code(c)
	r.Signature.Code(c)
}

func (id *WriteID) Code(c *codec.Coder) { c.Fixed(id[:]) }

// Hash identifies r.
func (r *Reservation) Hash() Hash { return Digest("lanternpost/reservation", &r.Bid, &r.Nonce) }

// Sign signs r as its writer.
func (r *Reservation) Sign(writer Secret) { r.Signature = writer.Sign(r.Hash()) }
