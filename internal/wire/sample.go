package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[AskSample](190, Read, small)
	define[Sample](191, Read, 64*small)
}

const (
	// LeafBytes is the length of a leaf of the BLAKE3 tree over a block's content.
	LeafBytes = 1 << 10
	// maxSamplePath is the height of that tree for the largest block.
	maxSamplePath = 10
	// MaxFormer bounds the former members that a sample names.
	MaxFormer = proof.MaxSigners
)

// AskSample asks a peer to read a revision's bytes from its disk, to hash them all, and to send one leaf. The reply is a Sample.
type AskSample struct {
	Ref  proof.Ref
	Leaf uint32 // counted round and round the revision's leaves, so that any number names one
}

func (m *AskSample) Code(c *codec.Coder) {
	m.Ref.Code(c)
	codec.Uint(c, &m.Leaf)
}

// A Sample is one leaf of a revision's content, with the hashes that tie it to the content root.
// It has no bytes if the peer has no sound copy.
type Sample struct {
	Bytes []byte
	Path  []proof.Hash // the other half of each subtree that holds the leaf, from the root down
	// Fetching says that the peer is still looking for a copy, which former members may have.
	Fetching bool
	// Former has, if it lacks the bytes, those who have left its cohort so lately that they are not written off.
	// While it is fetching, it has earlier ones too.
	Former []proof.Contact
}

func (m *Sample) Code(c *codec.Coder) {
	c.Bytes(&m.Bytes, LeafBytes)
	codec.List(c, &m.Path, maxSamplePath)
	c.Bool(&m.Fetching)
	codec.List(c, &m.Former, MaxFormer)
}
