// Package given says who gave an order, where another key has signed the revision that carries it.
//
// An order counts as its signer's. So whoever only finishes or restates one says so in the write's id, which members do not look into:
//
//	bytes 0 to 3   [retention.DisownedMark], if the order is to be void
//	bytes 4 to 7   after that mark, the start of the key that gave it
//	bytes 8 to 15  in a cancel that restates some orders, a [Pick]
//
// See journal/giving-orders.md.
package given

import (
	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/proof"
)

// A KeyStart is as much of a key as an id has room for. It says whom to list an order under, and gives no right.
type KeyStart [4]byte

func StartOf(key proof.Key) KeyStart { return KeyStart(key[:]) }

const markBytes = len(retention.DisownedMark) + len(KeyStart{})

// Disown returns the id that makes a write's orders void, and names their giver. One that is void already stays as it is.
func Disown(id proof.WriteID, giver proof.Key) proof.WriteID {
	if !retention.IsDisowned(id) {
		copy(id[copy(id[:], retention.DisownedMark):markBytes], giver[:])
	}
	return id
}

// By returns the key that a disowned id names, and zero for any other id. That of an import names no key, and matches none but by chance.
func By(id proof.WriteID) KeyStart {
	if !retention.IsDisowned(id) {
		return KeyStart{}
	}
	return KeyStart(id[len(retention.DisownedMark):])
}

// Drops reports whether a change asks for older revisions to be erased after the retention.
func Drops(c *proof.Change) bool { return c.HideBelow.Term > 0 || c.OrdersDelete() }

// PassedOn returns the change with which to finish another key's. It reads the same, and orders nothing erased.
//
// It has no condition, so that its first writer, of whatever release, cannot take it for a rival that has kept its own write from taking effect.
func PassedOn(c proof.Change, giver proof.Key) proof.Change {
	if Drops(&c) && !retention.IsDisowned(c.ID) {
		c.ID, c.Conditional = Disown(c.ID, giver), false
	}
	return c
}
