package piece_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

func TestASampleMatchesOnlyIfAllOfTheContentIsRight(t *testing.T) {
	noise := rand.NewChaCha8([32]byte{})
	dice := rand.New(noise)
	for _, size := range []int{1, 1024, 1025, 2048, 3000, 16 << 10, 16<<10 + 1, 70_000, 600_001, proof.MaxBlockBytes - 1, proof.MaxBlockBytes} {
		content := make([]byte, size)
		noise.Read(content)
		p := new(proof.Proposal)
		p.Size, p.Content = uint32(size), proof.ContentRoot(content)
		for _, leaf := range []uint32{0, uint32(size-1) / wire.LeafBytes, dice.Uint32(), dice.Uint32(), 1<<32 - 1} {
			sent, err := wire.Decode(wire.Append(nil, piece.Sample(content, leaf)))
			if err != nil || !piece.SampleMatches(sent.(*wire.Sample), p, leaf) {
				t.Fatalf("leaf %d of %d bytes is refused: %v", leaf, size, err)
			}
			if size > wire.LeafBytes && piece.SampleMatches(piece.Sample(content, leaf), p, leaf^1) && leaf%uint32((size+1023)/1024) != (leaf^1)%uint32((size+1023)/1024) {
				t.Errorf("leaf %d of %d bytes passes for its neighbour", leaf, size)
			}
			rotten := bytes.Clone(content)
			rotten[dice.IntN(size)] ^= 1
			for name, wrong := range map[string][]byte{"rotten": rotten, "short": content[:size-1]} {
				if piece.SampleMatches(piece.Sample(wrong, leaf), p, leaf) {
					t.Errorf("leaf %d of %d %s bytes is accepted", leaf, size, name)
				}
			}
		}
	}
}
