package piece

import (
	"math/bits"

	"lukechampine.com/blake3/guts"

	"lanternpost.org/lanternpost/internal/base/subtree"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A span is the bytes of a block that one subtree covers.
type span struct{ from, to int }

// descend returns the span of a leaf of some content, and the spans beside the way to it from the root.
func descend(size int, leaf uint32) (own span, beside []span) {
	own = span{0, size}
	at := int(leaf%uint32(max((size+wire.LeafBytes-1)/wire.LeafBytes, 1))) * wire.LeafBytes
	for own.to-own.from > wire.LeafBytes {
		middle := own.from + 1<<(bits.Len(uint(own.to-own.from-1))-1)
		other := span{middle, own.to}
		if at < middle {
			own.to = middle
		} else {
			other, own.from = span{own.from, middle}, middle
		}
		beside = append(beside, other)
	}
	return own, beside
}

// Sample returns one leaf of some content, which it aliases. The path covers every other byte,
// so if [SampleMatches] accepts the sample, then all of the content is right.
func Sample(content []byte, leaf uint32) *wire.Sample {
	own, beside := descend(len(content), leaf)
	sample := &wire.Sample{Bytes: content[own.from:own.to]}
	for _, other := range beside {
		sample.Path = append(sample.Path, subtree.At(other.from, content[other.from:other.to]))
	}
	return sample
}

// SampleMatches reports whether s is the given leaf of a proposal's content.
func SampleMatches(s *wire.Sample, p *proof.Proposal, leaf uint32) bool {
	own, beside := descend(int(p.Size), leaf)
	if len(s.Bytes) != own.to-own.from || len(s.Path) != len(beside) {
		return false
	} else if len(beside) == 0 {
		return p.CheckContent(s.Bytes) == nil
	}
	hash := proof.Hash(subtree.At(own.from, s.Bytes))
	for i := len(beside) - 1; i >= 0; i-- {
		halves, flags := []proof.Hash{hash, s.Path[i]}, uint32(0)
		if beside[i].from < own.from {
			halves[0], halves[1] = halves[1], halves[0]
		}
		if i == 0 {
			flags = guts.FlagRoot
		}
		hash = subtree.Join(halves, flags)
	}
	return hash == p.Content
}
