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

// A Grant is an owner's permission for another key to write to its collection.
// Revocation is the voters' business: what was committed stays valid.
type Grant struct {
	Writer    Key
	Signature Signature // by the owner
}

// NewGrant lets writer write to owner's collection.
func NewGrant(network Hash, owner Secret, writer Key) *Grant {
	g := &Grant{Writer: writer}
	g.Signature = owner.Sign(g.digest(network))
	return g
}

func (g *Grant) Code(c *codec.Coder) {
	g.Writer.Code(c)
	g.Signature.Code(c)
}

// IsFrom reports whether owner signed g.
func (g *Grant) IsFrom(network Hash, owner Key) bool {
	return owner.Signed(g.digest(network), g.Signature)
}

func (g *Grant) digest(network Hash) Hash { return Digest("lanternpost/grant", &network, &g.Writer) }

// A Bid is a writer's claim to one revision of a block, under one charter.
// It is what a proposal and a reservation have in common.
type Bid struct {
	Network    Hash
	Collection Key
	Name       string
	Revision   Revision
	Charter    Hash
	Grant      *Grant // nil when the owner writes
}

func (b *Bid) Code(c *codec.Coder) {
	b.Network.Code(c)
	b.Collection.Code(c)
	c.String(&b.Name, MaxNameBytes)
	b.Revision.Code(c)
	b.Charter.Code(c)
	codec.Optional(c, &b.Grant)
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
	// Only the owner may set it.
	KeepFrom Revision
}

func (ch *Change) Code(c *codec.Coder) {
	c.Fixed(ch.ID[:])
	codec.Uint(c, &ch.Size)
	ch.Content.Code(c)
	c.Bool(&ch.Deleted)
	c.Bool(&ch.Conditional)
	ch.Parent.Code(c)
	ch.KeepFrom.Code(c)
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
	case !p.Revision.After(p.Parent) || p.KeepFrom.After(p.Revision):
		return errors.New("proposal refers to a later revision")
	case !p.KeepFrom.IsZero() && p.Grant != nil:
		return errors.New("only the owner may prune")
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
