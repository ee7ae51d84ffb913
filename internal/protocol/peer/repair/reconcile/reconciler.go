// Package reconcile compares a seat with other peers' by fingerprints, and pulls the proofs
// that this peer lacks: from its neighbours in turn, and from the old members in a handover.
package reconcile

import (
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/certify"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A Reconciler is one peer's part in that.
type Reconciler struct {
	*core.Core
	certifier *certify.Certifier

	state      state
	ahead      *recent.Map[hint, struct{}]               // that the job has yet to look at
	takingOver *recent.Map[proof.Prefix, time.Time]      // when a relaxed handover last got on there
	damaged    *recent.Map[proof.BlockID, proof.BlockID] // blocks that have lost a record since the job last looked
}

// New returns a Reconciler, which the store tells of damaged records.
func New(c *core.Core, certifier *certify.Certifier) *Reconciler {
	r := &Reconciler{
		Core: c, certifier: certifier,
		ahead:      recent.New[hint, struct{}](wire.MaxSeats),
		takingOver: recent.New[proof.Prefix, time.Time](wire.MaxSeats),
		damaged:    recent.New[proof.BlockID, proof.BlockID](wire.MaxSeats),
	}
	c.Store.OnLoss(r.NoteLost)
	return r
}
