//go:build !purego

package sigcheck

import (
	"bytes"
	"encoding/binary"
	"math/big"
	"slices"
	"testing"
	"unsafe"
)

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

const carriedLimit = 1<<51 + 1<<15

func (e *elements) number(lane int) *big.Int {
	n := new(big.Int)
	for limb := 4; limb >= 0; limb-- {
		n.Add(n.Lsh(n, 51), new(big.Int).SetUint64(e[limb][lane]))
	}
	return n
}

func littleEndian(b [32]byte) *big.Int {
	slices.Reverse(b[:])
	return new(big.Int).SetBytes(b[:])
}

// Real signatures never come near the limits of a limb, so this starts at them.
func FuzzLanesAgreeWithBigNumbers(f *testing.F) {
	if !hasLanes {
		f.Skip("this processor has no AVX-512 IFMA")
	}
	for ones := range 1 << 10 {
		var seed []byte
		for limb := range 10 {
			seed = binary.LittleEndian.AppendUint64(seed, -uint64(ones>>limb&1))
		}
		f.Add(seed)
	}
	f.Add(bytes.Repeat([]byte("lanternpost"), 8))
	f.Fuzz(func(t *testing.T, seed []byte) {
		seed = append(bytes.Clone(seed), make([]byte, 80)...)
		lane := int(seed[1]) % lanes
		var x, y, carried, product, sum, difference, gathered elements
		for limb := range 5 {
			x[limb][lane] = binary.LittleEndian.Uint64(seed[8*limb:]) >> 12
			y[limb][lane] = binary.LittleEndian.Uint64(seed[40+8*limb:]) >> 12
			carried[limb][lane] = min(y[limb][lane], carriedLimit-1)
		}
		mul(&product, &x, &y)
		addSub(&sum, &difference, &x, &carried)
		for got, want := range map[*elements]*big.Int{
			&product:    new(big.Int).Mul(x.number(lane), y.number(lane)),
			&sum:        new(big.Int).Add(x.number(lane), carried.number(lane)),
			&difference: new(big.Int).Sub(x.number(lane), carried.number(lane)),
		} {
			if want.Sub(want, littleEndian(got.lane(lane))).Mod(want, prime).Sign() != 0 {
				t.Fatalf("%x and %x give %x", x, y, *got)
			}
			for limb := range got {
				if got[limb][lane] >= carriedLimit {
					t.Fatalf("%x and %x give too large a limb: %x", x, y, *got)
				}
			}
		}

		from := [lanes]*addend(slices.Repeat([]*addend{{}}, lanes))
		from[lane] = &addend{product: [32]byte(seed)}
		if gather(&gathered, &from, unsafe.Offsetof(addend{}.product)); gathered.number(lane).Cmp(littleEndian([32]byte(seed))) != 0 {
			t.Fatalf("%x is gathered as %x", seed[:32], gathered)
		}
	})
}
