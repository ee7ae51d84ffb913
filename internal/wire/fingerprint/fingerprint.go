// Package fingerprint summarises sets of revisions, so that two holders can
// find where they differ at a cost that grows with the difference.
//
// Every item has a 64-bit tag, and a span is the tags that share a prefix. The
// summary of a small span hashes its items; that of a large one hashes the
// summaries of its children. It is a Merkle trie, so two sets have the same
// summary only if they are equal or SHA-256 collides. The shape depends on the
// set alone, not on the order in which it was built.
package fingerprint

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"sort"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

const (
	// LeafItems is the count up to which a span is hashed from its items.
	LeafItems = 32
	// MaxChildren bounds the length of what Children returns.
	MaxChildren = 1 << levelBits

	levelBits = 4
	tagBits   = 64

	usualItemBytes = 80
)

// An Item is what holders compare about one proven revision.
type Item struct {
	proof.Ref
	Unanchored bool
}

func (it *Item) Code(c *codec.Coder) {
	it.Ref.Code(c)
	c.Bool(&it.Unanchored)
}

// Tag places a revision in the trie. Its first bits are the block's, so that a
// cohort's prefix is a span. The rest are the proposal's, so that the revisions
// of one busy block spread out.
func Tag(r proof.Ref) uint64 {
	const blockBits = proof.MaxPrefixBits
	return r.Block.Prefix(blockBits).Bits | binary.BigEndian.Uint64(r.Hash[:])>>blockBits
}

// Contains reports whether r is in span.
func Contains(span proof.Prefix, r proof.Ref) bool { return spanOf(Tag(r), span.Len) == span }

func spanOf(tag uint64, bits uint8) proof.Prefix {
	return proof.Prefix{Bits: tag, Len: tagBits}.Truncate(bits)
}

// Compare gives the order in which the items of a span are listed and hashed.
func Compare(a, b Item) int {
	return cmp.Or(cmp.Compare(Tag(a.Ref), Tag(b.Ref)),
		a.Block.Compare(b.Block), a.Revision.Compare(b.Revision), a.Hash.Compare(b.Hash))
}

// Children cuts span at the next multiple of four bits. A span of one tag has none.
func Children(span proof.Prefix) []proof.Prefix {
	if span.Len >= tagBits {
		return nil
	}
	bits := span.Len/levelBits*levelBits + levelBits
	children := make([]proof.Prefix, 1<<(bits-span.Len))
	for i := range children {
		children[i] = proof.Prefix{Bits: span.Bits | uint64(i)<<(tagBits-bits), Len: bits}
	}
	return children
}

// A Summary stands for the items of a span. That of an empty span is zero.
type Summary struct {
	Count uint64
	Hash  proof.Hash
}

func (s *Summary) Code(c *codec.Coder) {
	codec.Uint(c, &s.Count)
	if s.Count > 0 {
		s.Hash.Code(c)
	}
}

// Of returns the summary of span from all of its items, in the order of [Compare].
func Of(span proof.Prefix, items []Item) Summary {
	return summarise(span, items, func(proof.Prefix, Summary) {})
}

// summarise is Of, and also reports each span that it had to cut.
func summarise(span proof.Prefix, items []Item, visit func(proof.Prefix, Summary)) Summary {
	if len(items) <= LeafItems || span.Len == tagBits {
		return leaf(items)
	}
	parts := make([]Summary, 0, MaxChildren)
	for _, child := range Children(span) {
		n := sort.Search(len(items), func(i int) bool { return !Contains(child, items[i].Ref) })
		parts, items = append(parts, summarise(child, items[:n], visit)), items[n:]
	}
	sum := Join(parts)
	visit(span, sum)
	return sum
}

func leaf(items []Item) Summary {
	if len(items) == 0 {
		return Summary{}
	}
	b := append(make([]byte, 0, 32+len(items)*usualItemBytes), "lanternpost/items\x00"...)
	for i := range items {
		b = codec.Append(b, &items[i])
	}
	return Summary{uint64(len(items)), sha256.Sum256(b)}
}

// Join returns the summary of a span of over LeafItems items from its children's.
func Join(children []Summary) Summary {
	var count uint64
	b := append(make([]byte, 0, 1024), "lanternpost/spans\x00"...)
	for i := range children {
		count += children[i].Count
		b = codec.Append(b, &children[i])
	}
	if count == 0 {
		return Summary{}
	}
	return Summary{count, sha256.Sum256(b)}
}
