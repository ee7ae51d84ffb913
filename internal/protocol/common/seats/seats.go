// Package seats counts the members of one charter. Whatever takes t or f+1 of them is
// counted in a [Set], in which a member that answers twice is still one member.
package seats

import "math/bits"

// A Set is some of the seats of one charter. The zero value is empty.
type Set uint32

// Add puts a seat in the set. It ignores -1, which is the seat of a stranger.
func (s *Set) Add(seat int) {
	if seat >= 0 {
		*s |= 1 << seat
	}
}

// Has reports whether a seat is in the set.
func (s Set) Has(seat int) bool { return seat >= 0 && s&(1<<seat) != 0 }

// Len returns the number of seats in the set.
func (s Set) Len() int { return bits.OnesCount32(uint32(s)) }
