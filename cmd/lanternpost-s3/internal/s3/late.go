package s3

import (
	"context"
	"errors"
	"slices"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// A write that has begun may still be on its way when a later request reads its block. See journal/s3.md.

// levelWait is how long a write waits to hear the network's level. It is safe without that, so the stewards do not hold it up.
const levelWait = 100 * time.Millisecond

// isSealed reports whether level 8 is known to be in force. Until then a write with no condition can be saved beneath a later one, or twice.
func (g *gateway) isSealed() bool {
	ctx, cancel := context.WithTimeout(g.ctx, levelWait)
	defer cancel()
	return g.blocks.client.Network().RequireLevel8(ctx) == nil
}

// isChain reports whether nothing can come between the revisions of a log, sealed or not. A conditional write finishes whatever is beneath it.
func isChain(log []*client.Block) bool {
	return !slices.ContainsFunc(log, func(b *client.Block) bool { return !b.Proof.Proposal.Conditional })
}

// affirm is for a request that has nothing to do to a block, as that is at a revision. It makes sure that no earlier write can still change that.
// If the members cannot say so, it calls write, which must be conditional on that revision.
func (g *gateway) affirm(name string, newest proof.Revision, write func() error) error {
	if err := g.blocks.Confirm(g.ctx, name, newest); !errors.Is(err, client.ErrConflict) {
		return err
	}
	return write()
}

// affirmObject is affirm for an object, which it saves again as it is if it must.
func (g *gateway) affirmObject(name string, newest proof.Revision) error {
	return g.affirm(name, newest, func() error {
		w := &write{gateway: g, name: name, condition: anyState}
		if err := w.look(); err != nil {
			return err
		} else if w.revision != newest {
			return client.ErrConflict
		}
		return w.restate()
	})
}

// anyState is the condition of a write that must know the object, whatever that is.
func anyState(*record) error { return nil }

// restate saves the object again as it was read. That changes nothing, and orders nothing erased, but other conditional writes conflict with it.
func (w *write) restate() error {
	if w.current == nil {
		return w.fenceBlock(w.name, w.ifUnchanged())
	}
	return w.repeat(w.name, w.current, client.PutOptions{MakesRoom: true})
}
