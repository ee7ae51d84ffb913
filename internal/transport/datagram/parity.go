package datagram

import "crypto/subtle"

// A reply that takes one flight can be followed by its parity, the XOR of all its
// fragments. That mends any one loss at the price of a packet, where asking again
// takes a round trip. A quarter of all such replies have a loss if one packet in 200 does.

// paritySpan asks for the parity. No reply has a fragment there.
var paritySpan = span{first: 0xffff, count: 1}

// hasParity reports whether a reply of so many fragments has one.
func hasParity(count int) bool { return count > minWindow && count <= firstWindow }

// addParity XORs every fragment of reply into sum.
func addParity(sum, reply []byte) {
	for ; len(reply) > 0; reply = reply[min(fragmentBytes, len(reply)):] {
		subtle.XORBytes(sum, sum, reply)
	}
}

// mend works out the last fragment, if only one is missing and the parity has come.
func (a *assembly) mend() {
	if a.missing != 1 || a.parity == nil {
		return
	}
	addParity(a.parity, a.data) // in which the gap is still zeros
	for i := range a.slots {
		if !a.slots[i].have {
			a.fill(i, a.parity)
		}
	}
}
