package proof

import (
	"crypto/sha256"
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
)

// MaxPathHashes bounds a Merkle path.
const MaxPathHashes = 40

// Node hashes two Merkle subtrees. Leaves are digests, whose labels never
// start with the byte 1, so no node can pose as a leaf.
func Node(left, right Hash) Hash {
	b := [65]byte{1}
	copy(b[1:], left[:])
	copy(b[33:], right[:])
	return sha256.Sum256(b[:])
}

// A Path leads from a leaf of a Merkle tree to its root.
type Path struct {
	Siblings []Hash // from the leaf upwards
	Left     uint64 // bit i is set if sibling i is on the left
}

func (p *Path) Code(c *codec.Coder) {
	codec.List(c, &p.Siblings, MaxPathHashes)
	codec.Uint(c, &p.Left)
	c.Require(p.Left>>len(p.Siblings) == 0, "turns beyond the path")
}

// Root returns where p leads from leaf.
func (p Path) Root(leaf Hash) Hash {
	for i, sibling := range p.Siblings {
		if p.Left>>i&1 == 1 {
			leaf = Node(sibling, leaf)
		} else {
			leaf = Node(leaf, sibling)
		}
	}
	return leaf
}

// Join continues p through a tree that has p's root as a leaf.
func (p Path) Join(upper Path) Path {
	return Path{slices.Concat(p.Siblings, upper.Siblings), p.Left | upper.Left<<len(p.Siblings)}
}

// A Tree is a Merkle tree with the shape of RFC 6962, level by level from the leaves.
type Tree [][]Hash

// NewTree builds the tree over leaves.
func NewTree(leaves []Hash) Tree {
	tree := Tree{leaves}
	for level := leaves; len(level) > 1; level = tree[len(tree)-1] {
		above := make([]Hash, 0, (len(level)+1)/2)
		for pair := range slices.Chunk(level, 2) {
			if len(pair) == 2 {
				above = append(above, Node(pair[0], pair[1]))
			} else {
				above = append(above, pair[0])
			}
		}
		tree = append(tree, above)
	}
	return tree
}

// Root returns the root of t, which is zero if t has no leaves.
func (t Tree) Root() Hash {
	if top := t[len(t)-1]; len(top) == 1 {
		return top[0]
	}
	return Hash{}
}

// Path returns the path from the i'th leaf.
func (t Tree) Path(i int) Path {
	var p Path
	for _, level := range t {
		if i^1 < len(level) {
			p.Left |= uint64(i&1) << len(p.Siblings)
			p.Siblings = append(p.Siblings, level[i^1])
		}
		i /= 2
	}
	return p
}
