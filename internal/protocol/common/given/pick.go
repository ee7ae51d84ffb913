package given

import (
	"encoding/binary"
	"math"

	"lanternpost.org/lanternpost/proof"
)

// A Pick says what a cancel takes back. All else beneath it stays, as the order of the key that gave it, and of that date.
//
// Members know only that the cancel ends all orders and gives one anew. So a reader believes a Pick only if what it leaves has that very effect.
type Pick struct {
	Depth int      // it is for so many revisions beneath the cancel
	By    KeyStart // and only for this key's, unless that is zero
}

// Has reports whether a revision is picked. The one directly beneath the cancel has the depth 1.
func (p Pick) Has(depth int, by KeyStart) bool {
	return depth <= p.Depth && (p.By == KeyStart{} || p.By == by)
}

// NoteIn writes the pick into the id of a cancel that has its Parent, unless it is too deep for that.
func (p Pick) NoteIn(cancel *proof.Change) {
	if p.Depth <= math.MaxUint16 {
		note := binary.BigEndian.AppendUint16(p.By[:], uint16(p.Depth))
		sum := proof.ContentRoot(binary.BigEndian.AppendUint64(note, cancel.Parent.Seq))
		copy(cancel.ID[markBytes:], append(note, sum[:]...))
	}
}

// PickIn returns the pick that a cancel has noted, if any. The last two bytes of a note tell it from a random id.
func PickIn(cancel proof.Change) (_ Pick, noted bool) {
	id := cancel.ID
	p := Pick{By: KeyStart(id[markBytes:]), Depth: int(binary.BigEndian.Uint16(id[markBytes+len(KeyStart{}):]))}
	p.NoteIn(&cancel)
	return p, cancel.Cancels && cancel.ID == id
}
