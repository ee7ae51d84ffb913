package transport

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// This is the first moment of a flood, when nothing in the memory for reads is yet worse than an honest reader.
func TestAPieceIsServedThoughNoMemoryIsLeftToKeepItIn(t *testing.T) {
	s, c := start(t, Config{Listen: []string{anyTCP}}, library), start(t, Config{}, nil)
	for i, memory := 0, s.memory[wire.Read]; memory.Free() > 0; i++ {
		memory.Take(time.Now(), &flow.Hold{Account: flow.Account{ID: proof.Key{9, byte(i)}}}, memory.Free())
	}
	for range 3 * passingBytes / wire.PieceBytes { // so none of them can have been kept
		for _, length := range []int{50, 6000, wire.PieceBytes} {
			if a := <-begin(c, contact(s), query(length), patience); a.Err != nil || wire.ContentBytes(a.Reply) != length {
				t.Fatalf("a read of %d bytes got %T and %v", length, a.Reply, a.Err)
			}
		}
	}
}
