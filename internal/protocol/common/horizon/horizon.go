// Package horizon keeps, for every block, the oldest term whose proofs may still be stamped.
//
// The table is keyed by blocks and not by cohorts, so splits and merges leave it alone, and neither can reopen a term.
// It has no more entries than the network has ever had cohorts at once.
package horizon

import (
	"math"
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// A Table is a Merkle tree in the shape of the prefixes, whose leaves are the horizons. In the zero table every term is open.
// A table never changes, and shares its nodes with the one that it was raised from. So one can be kept for each epoch.
type Table struct{ root *node }

type node struct {
	hash      proof.Hash
	from      proof.Term // the highest beneath it
	low, high *node      // both nil in a leaf
}

var allOpen = leaf(proof.Prefix{}, 0)

func leaf(prefix proof.Prefix, from proof.Term) *node {
	return &node{hash: (&proof.Horizon{Prefix: prefix, From: from}).Leaf(), from: from}
}

// join returns the node for a prefix with these halves, which is a leaf if they say the same.
func join(prefix proof.Prefix, low, high *node) *node {
	if low.isLeaf() && high.isLeaf() && low.from == high.from {
		return leaf(prefix, low.from)
	}
	return &node{proof.Node(low.hash, high.hash), max(low.from, high.from), low, high}
}

func (n *node) isLeaf() bool { return n.low == nil }

func (t Table) top() *node {
	if t.root == nil {
		return allOpen
	}
	return t.root
}

// inHighHalf reports whether a prefix goes on with a 1 after so many bits.
func inHighHalf(prefix proof.Prefix, depth uint8) bool { return prefix.Bits<<depth>>63 == 1 }

// Root returns the root of the tree.
func (t Table) Root() proof.Hash { return t.top().hash }

// Highest returns the highest horizon of any block under a prefix.
func (t Table) Highest(prefix proof.Prefix) proof.Term {
	n := t.top()
	for depth := uint8(0); depth < prefix.Len && !n.isLeaf(); depth++ {
		if inHighHalf(prefix, depth) {
			n = n.high
		} else {
			n = n.low
		}
	}
	return n.from
}

// Of returns the horizon of a block.
func (t Table) Of(block proof.BlockID) proof.Term { return t.Highest(block.Prefix(64)) }

// Prove returns the horizon of a block, with its path to Root.
func (t Table) Prove(block proof.BlockID) proof.Horizon {
	var path proof.Path
	n, depth := t.top(), uint8(0)
	for ; !n.isLeaf(); depth++ {
		if path.Left <<= 1; inHighHalf(block.Prefix(64), depth) {
			n, path.Siblings, path.Left = n.high, append(path.Siblings, n.low.hash), path.Left|1
		} else {
			n, path.Siblings = n.low, append(path.Siblings, n.high.hash)
		}
	}
	slices.Reverse(path.Siblings)
	return proof.Horizon{Prefix: block.Prefix(depth), From: n.from, Path: path}
}

// Raise returns the table in which the terms before from are closed under a prefix, besides those that were closed already.
func (t Table) Raise(prefix proof.Prefix, from proof.Term) Table {
	return Table{t.top().raise(proof.Prefix{}, prefix, from)}
}

func (n *node) raise(at, prefix proof.Prefix, from proof.Term) *node {
	switch {
	case !at.Overlaps(prefix), n.isLeaf() && n.from >= from:
		return n
	case n.isLeaf() && prefix.Covers(at):
		return leaf(at, from)
	}
	lowAt, highAt := at.Halves()
	low, high := n.low, n.high
	if n.isLeaf() {
		low, high = leaf(lowAt, n.from), leaf(highAt, n.from)
	}
	return join(at, low.raise(lowAt, prefix, from), high.raise(highAt, prefix, from))
}

// An entry is a leaf, as a table is saved. They come in the order of their prefixes, so the lengths give the rest.
type entry struct {
	depth uint8
	from  proof.Term
}

func (n *node) list(depth uint8, entries []entry) []entry {
	if n.isLeaf() {
		return append(entries, entry{depth, n.from})
	}
	return n.high.list(depth+1, n.low.list(depth+1, entries))
}

// build takes the node for a prefix from the front of entries. It returns nil if they do not make one.
func build(at proof.Prefix, entries *[]entry) *node {
	if len(*entries) == 0 || at.Len > proof.MaxPrefixBits {
		return nil
	}
	if first := (*entries)[0]; first.depth == at.Len {
		*entries = (*entries)[1:]
		return leaf(at, first.from)
	}
	lowAt, highAt := at.Halves()
	if low := build(lowAt, entries); low != nil {
		if high := build(highAt, entries); high != nil {
			return join(at, low, high)
		}
	}
	return nil
}

func (t *Table) Code(c *codec.Coder) {
	var entries []entry
	if !c.Decoding() {
		entries = t.top().list(0, nil)
	}
	codec.ListFunc(c, &entries, math.MaxInt32, func(e *entry) {
		codec.Uint(c, &e.depth)
		codec.Uint(c, &e.from)
	})
	if c.Decoding() {
		t.root = build(proof.Prefix{}, &entries)
		c.Require(t.root != nil && len(entries) == 0, "the horizons do not cover every id once")
	}
}

// An Edition is the table as one epoch has it. The zero edition is that of an epoch with none.
type Edition struct {
	table *Table
	Path  proof.Path // from the table's root to the epoch's
}

// Edition returns t for an epoch, which must then set the path.
func (t Table) Edition() Edition { return Edition{table: &t} }

// Prove returns the horizons of some blocks, each once, with their paths to the epoch's root.
func (e Edition) Prove(blocks []proof.BlockID) (horizons []proof.Horizon) {
	for _, block := range blocks {
		if e.table != nil && Find(horizons, block) == nil {
			h := e.table.Prove(block)
			h.Path = h.Path.Join(e.Path)
			horizons = append(horizons, h)
		}
	}
	return horizons
}

// Find returns the one of some horizons that is for a block, or nil.
func Find(horizons []proof.Horizon, block proof.BlockID) *proof.Horizon {
	for i := range horizons {
		if horizons[i].Prefix.Contains(block) {
			return &horizons[i]
		}
	}
	return nil
}
