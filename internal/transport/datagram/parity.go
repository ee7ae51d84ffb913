package datagram

import (
	"crypto/subtle"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// A reply that takes one flight can be followed by parities, of a Reed-Solomon code. Any k of them mend any k losses at
// the price of k packets, where asking again takes a round trip. Parity 0 is the XOR of all the fragments, and is sent last.

// maxParities mends 99 pieces in 100 on a line that loses one packet in 25.
const maxParities = 6

// paritySpan asks for the parities. No reply has a fragment there.
var paritySpan = span{first: 0xffff, count: 1}

// hasParity reports whether a reply of so many fragments can have any.
func hasParity(count int) bool { return count > 1 && count <= firstWindow }

// codes holds the code for each number of fragments, made when it is first needed.
var codes [firstWindow + 1]struct {
	once sync.Once
	reedsolomon.Encoder
}

func codeFor(count int) reedsolomon.Encoder {
	code := &codes[count]
	code.once.Do(func() {
		var err error
		// The first row of this matrix is all ones. The cache would grow with each pattern of losses, which a server can choose.
		code.Encoder, err = reedsolomon.New(count, maxParities, reedsolomon.WithJerasureMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
		mustCode(err)
	})
	return code.Encoder
}

// mustCode takes an error that only shards of the wrong number or size could cause, and those have been checked.
func mustCode(err error) {
	if err != nil {
		panic(err)
	}
}

// shardsOf cuts a reply into full fragments, of which the last is a padded copy, and leaves places for the parities.
func shardsOf(reply []byte) [][]byte {
	count := fragments(len(reply))
	shards := slices.AppendSeq(make([][]byte, 0, count+maxParities), slices.Chunk(reply, fragmentBytes))
	last := make([]byte, fragmentBytes)
	copy(last, shards[count-1])
	shards[count-1] = last
	return shards[:count+maxParities]
}

// paritiesOf returns the first n parities of a reply.
func paritiesOf(reply []byte, n int) [][]byte {
	if n == 1 { // as on every clean line
		sum := make([]byte, fragmentBytes)
		for part := range slices.Chunk(reply, fragmentBytes) {
			subtle.XORBytes(sum, sum, part)
		}
		return [][]byte{sum}
	}
	count := fragments(len(reply))
	shards := slices.AppendSeq(shardsOf(reply)[:count], slices.Chunk(make([]byte, maxParities*fragmentBytes), fragmentBytes))
	mustCode(codeFor(count).Encode(shards))
	return shards[count : count+n]
}

// addParity takes in a parity.
func (a *assembly) addParity(index int, data []byte) {
	if a.parities[index] == nil {
		a.parities[index] = slices.Clone(data)
		a.spare++
	}
}

// awaitsParity reports whether the parities that are on their way are likely to mend what has been lost, so that to ask again would waste the line.
func (a *assembly) awaitsParity() bool {
	return int(a.first) == len(a.slots) && a.asked == a.first && a.parities[0] == nil && len(a.lost) <= maxParities/2
}

// mend works out the missing fragments, if as many parities have come.
func (a *assembly) mend() {
	if a.missing == 0 || a.missing > a.spare {
		return
	}
	shards := shardsOf(a.data)
	copy(shards[len(a.slots):], a.parities[:])
	for i, s := range a.slots {
		if !s.have {
			shards[i] = nil
		}
	}
	mustCode(codeFor(len(a.slots)).ReconstructData(shards))
	for i, s := range a.slots {
		if !s.have {
			a.fill(i, shards[i])
		}
	}
}
