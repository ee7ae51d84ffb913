package wire

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[Clearance](41, Write, 3*small)
	define[Obstacle](42, Write, small)
}

// A Clearance is the first round of a write that must not take the place of a folder, and stands for its request for a permit.
//
// A member grants it with a Permit if neither its newest proof of the block nor a pending proposal above that may be a folder's manifest.
// Unless the change is conditional, it then votes for no manifest below the clearance's revision. So no folder comes between the clearance and
// a proposal that is no higher. Other writes are not held up. The other replies are Obstacle, NotOpen, and a refusal as for MayWrite.
type Clearance struct {
	Reservation proof.Reservation // with ClearanceNonce
	Change      proof.Change
	Checked     proof.Revision // what is no newer than this is no obstacle
}

// ClearanceNonce marks the reservation of a Clearance. Members take no such for a Reserve, or a liar could pass it on as one and shut its own write out.
var ClearanceNonce = proof.WriteID([]byte("spares a folder."))

func (m *Clearance) Code(c *codec.Coder) {
	m.Reservation.Code(c)
	m.Change.Code(c)
	m.Checked.Code(c)
}

// An Obstacle refuses a Clearance. It is hearsay.
type Obstacle struct {
	Revision proof.Revision
	Manifest bool // it begins as one; otherwise the member cannot read it
}

func (m *Obstacle) Code(c *codec.Coder) {
	m.Revision.Code(c)
	c.Bool(&m.Manifest)
}
