package sigcheck

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// A scalar is written with 256 digits, each +1 or -1, in 16 rows of 16 columns.
// A comb takes one digit from each of eight rows at a stroke (Lim and Lee, 1994;
// with signed digits, Hamburg, 2012). So a multiplication is 32 additions and
// 16 doublings, where without a table it is some 43 and 253.
const (
	columns = 16
	teeth   = 8
	combs   = 2
	strokes = 1 << (teeth - 1) // those whose last digit is +1; the others are their negatives
)

// A table holds, for one point, the multiple that each stroke of each comb stands for.
type table [combs][strokes]addend

var base = sync.OnceValue(func() *table {
	p, _ := decode(*curve.ED25519_BASEPOINT_COMPRESSED)
	return newTable(p)
})

func newTable(p point) *table {
	t := new(table)
	for comb := range t {
		var weights [2 * teeth]point // of each row, and twice that
		for tooth := range teeth {
			weights[2*tooth] = p
			p.double()
			weights[2*tooth+1] = p
			for range columns - 1 {
				p.double()
			}
		}
		normalize(weights[:])

		// Start with all digits but the last at -1, and turn them over one by one.
		sums := make([]point, strokes)
		sums[0] = weights[2*(teeth-1)]
		for tooth := range teeth - 1 {
			weight := weights[2*tooth].addend()
			sums[0].add(&weight, true)
		}
		for tooth := range teeth - 1 {
			twice := weights[2*tooth+1].addend()
			for i := range 1 << tooth {
				sums[1<<tooth+i] = sums[i]
				sums[1<<tooth+i].add(&twice, false)
			}
		}
		normalize(sums)
		for i := range sums {
			t[comb][i] = sums[i].addend()
		}
	}
	return t
}

// order is that of the group, in words from the lowest.
var order = [4]uint64{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << 60}

// recode returns the strokes that make up the canonical scalar s, or its negative,
// with a bit set for each digit that is +1.
//
// For an odd s, those are the bits of (s + 2²⁵⁶ - 1) / 2. An even one is made odd by
// adding the group's order, which changes nothing under ZIP 215's cofactored equation.
func recode(s [32]byte, negative bool) (chosen [combs][columns]uint8) {
	odd, carry := [5]uint64{4: 1}, uint64(0)
	for i := range order {
		odd[i], carry = bits.Add64(binary.LittleEndian.Uint64(s[8*i:]), order[i]*uint64(^s[0]&1), carry)
	}
	var digits [32]byte
	for i := range order {
		word := odd[i]>>1 | odd[i+1]<<63
		if negative {
			word = ^word
		}
		binary.LittleEndian.PutUint64(digits[8*i:], word)
	}
	for comb := range combs {
		for side := range 2 { // a row is two bytes
			var square uint64
			for tooth := range teeth {
				square |= uint64(digits[2*(comb*teeth+tooth)+side]) << (8 * tooth)
			}
			binary.LittleEndian.PutUint64(chosen[comb][8*side:], transpose(square))
		}
	}
	return chosen
}

// transpose mirrors a square of eight bits by eight in its diagonal.
func transpose(x uint64) uint64 {
	swap := func(distance int, mask uint64) {
		differing := (x ^ x>>distance) & mask
		x ^= differing ^ differing<<distance
	}
	swap(7, 0x00aa00aa00aa00aa)
	swap(14, 0x0000cccc0000cccc)
	swap(28, 0x00000000f0f0f0f0)
	return x
}

// A sum is [a]A + [b]B, yet to be worked out.
type sum [2]struct {
	table   *table
	strokes [combs][columns]uint8
}

const sumCombs = 2 * combs

// term looks up what one of a sum's combs adds in a column. Flip is all ones if it subtracts.
func (s *sum) term(comb, column int) (_ *addend, flip uint8) {
	side := &s[comb/combs]
	stroke := side.strokes[comb%combs][column]
	flip = stroke>>(teeth-1) - 1 // as the last digit is -1
	return &side.table[comb%combs][(stroke^flip)%strokes], flip
}

// evaluateInTurn appends the value of each sum to values, on any processor.
func evaluateInTurn(values []point, sums []sum) []point {
	for i := range sums {
		values = append(values, sums[i].value())
	}
	return values
}

func (s *sum) value() point {
	// Tables are seldom in the processor's cache. Read all at once, their misses overlap.
	var terms [columns][sumCombs]struct {
		addend
		negative bool
	}
	for column := range columns {
		for comb := range sumCombs {
			a, flip := s.term(comb, column)
			terms[column][comb].addend, terms[column][comb].negative = *a, flip != 0
		}
	}
	p := identity
	for column := columns - 1; column >= 0; column-- {
		p.double()
		for comb := range sumCombs {
			p.add(&terms[column][comb].addend, terms[column][comb].negative)
		}
	}
	return p
}
