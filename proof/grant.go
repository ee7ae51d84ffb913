package proof

import (
	"errors"

	"lanternpost.org/lanternpost/internal/base/codec"
)

// A Right is what a grant allows. Each includes those before it.
type Right uint8

const (
	MayWrite Right = iota // to put and delete
	MayPrune              // to give orders to prune, cancel them, and carry them out
	MayGrant              // to make grants, as an owner does
)

// MaxGrants bounds a chain of grants. The longest leads from the collection's key to its recovery key, from that to the
// present owner, and from that to a writer. So it does not grow, however often the owner is replaced.
const MaxGrants = 3

// A Grant is an owner's permission for another key to write to its collection.
// Revocation is the voters' business: what was committed stays valid.
type Grant struct {
	Writer    Key
	Signature Signature // by the writer of From, or else by the collection's own key
	Right     Right
	From      *Grant // the grantor's own grant, unless it has the collection's key
}

// NewGrant lets writer write to owner's collection.
func NewGrant(network Hash, owner Secret, writer Key) *Grant {
	return Delegate(network, owner.Key(), owner, nil, writer, MayWrite)
}

// Delegate gives writer a right in a collection. The grantor has the collection's key, or else the grant from.
func Delegate(network Hash, collection Key, grantor Secret, from *Grant, writer Key, right Right) *Grant {
	g := &Grant{Writer: writer, Right: right, From: from}
	g.Signature = grantor.Sign(g.digest(network, collection))
	return g
}

// Allows reports whether g gives a right. The nil grant, which stands for the collection's own key, gives all.
func (g *Grant) Allows(right Right) bool { return g == nil || g.Right >= right }

// IsPlain reports whether g is the collection's own permission to write, and no more.
func (g *Grant) IsPlain() bool { return g.From == nil && g.Right == MayWrite }

// CodeGrant codes a chain of grants, which may be nil.
func CodeGrant(c *codec.Coder, p **Grant) {
	const none, plain, chained = 0, 1, 2
	for n := 0; ; n, p = n+1, &(*p).From {
		var form uint8
		if *p != nil && n == 0 && (*p).IsPlain() {
			form = plain
		} else if *p != nil {
			form = chained
		}
		codec.Uint(c, &form)
		c.Require(form == none || form == plain && n == 0 || form == chained && n < MaxGrants, "a malformed chain of grants")
		if form == none {
			return
		}
		if c.Decoding() {
			*p = new(Grant)
		}
		g := *p
		g.Writer.Code(c)
		g.Signature.Code(c)
		if form == plain {
			return
		}
		g.Right.Code(c)
		defer func() { c.Require(!g.IsPlain(), "a plain grant in the form of a chained one") }()
	}
}

func (r *Right) Code(c *codec.Coder) {
	codec.Uint(c, r)
	c.Require(*r <= MayGrant, "an unknown right")
}

// IsFrom reports whether g leads back to a collection's own key.
func (g *Grant) IsFrom(network Hash, collection Key) bool {
	signed := true
	err := g.trace(network, collection, func(grantor Key, digest Hash, s *Signature) { signed = signed && grantor.Signed(digest, *s) })
	return signed && err == nil
}

// trace passes on each signature that a chain needs. It fails if a grantor had no right to grant.
func (g *Grant) trace(network Hash, collection Key, signed func(grantor Key, digest Hash, s *Signature)) error {
	for n := 1; g != nil; n, g = n+1, g.From {
		if n > MaxGrants || !g.From.Allows(MayGrant) {
			return errors.New("a grant is from a key that may make none")
		}
		grantor := collection
		if g.From != nil {
			grantor = g.From.Writer
		}
		signed(grantor, g.digest(network, collection), &g.Signature)
	}
	return nil
}

func (g *Grant) digest(network Hash, collection Key) Hash {
	if g.IsPlain() {
		return Digest("lanternpost/grant", &network, &g.Writer)
	}
	return Digest("lanternpost/chained-grant", &network, &collection, &g.Writer, &g.Right)
}
