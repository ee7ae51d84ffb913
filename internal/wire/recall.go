package wire

import (
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

func init() {
	define[Recall](44, Read, 4*small)
	define[Recalled](45, Read, oneProof)
}

// MaxRecalled is the most attempts that one Recall names.
const MaxRecalled = 64

// Recall comes from a write without a condition, before it signs its change again. It asks whether an earlier attempt
// has been proven, as it was or in a rival's hands. The reply is Recalled or NotOpen. It is sent from level 8.
type Recall struct {
	Bid       proof.Bid // of which the collection, the name and the grant count
	Change    proof.Change
	Attempts  []proof.Revision // lowest first
	Signature proof.Signature  // by the writer, on Digest
}

func (m *Recall) Code(c *codec.Coder) {
	m.Bid.Code(c)
	m.Change.Code(c)
	codec.List(c, &m.Attempts, MaxRecalled)
	m.Signature.Code(c)
}

// Digest returns what the writer signs.
func (m Recall) Digest() proof.Hash {
	m.Signature = proof.Signature{}
	return proof.Digest("lanternpost/recall", &m)
}

// Recalled says what has become of a write at one member.
type Recalled struct {
	Standing
	Copy *proof.Proof // the highest that it has of the write

	// Superseded says that it has no copy, and has synced a proof above all the attempts. It will acknowledge no copy beneath that.
	Superseded bool

	// Erased says that an erasure has reached above an attempt, and may have taken a copy. The member has then had none for at least LackedFor.
	Erased    bool
	LackedFor time.Duration
}

func (m *Recalled) Code(c *codec.Coder) {
	m.Standing.Code(c)
	codec.Optional(c, &m.Copy)
	c.Bool(&m.Superseded)
	c.Bool(&m.Erased)
	codec.Uint(c, &m.LackedFor)
}
