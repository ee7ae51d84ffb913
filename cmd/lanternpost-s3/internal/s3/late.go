package s3

import (
	"context"
	"errors"
	"slices"
	"time"

	"lanternpost.org/lanternpost/archive"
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

// settle turns the unknown outcome of a conditional write into a conflict, if a sealed log shows that another has taken its place.
// It can then be saved neither above that one, for its condition, nor beneath it, for the seal. So it is safe to make again.
func (w *write) settle(outcome error) error {
	if !errors.Is(outcome, client.ErrUnknown) || !w.sealed || w.gap {
		return outcome
	}
	versions, log, err := w.history(w.name, client.LogOptions{Final: true, Hidden: true})
	if err != nil || !isSupplanted(w.version, w.revision, versions, log) {
		return outcome
	}
	return client.ErrConflict
}

// isSupplanted reports whether a log goes on beyond a revision, and is sure never to have had a version that was to follow that.
func isSupplanted(version archive.VersionID, base proof.Revision, versions []stated, log []*client.Block) bool {
	return len(log) > 0 && log[0].Revision.After(base) &&
		!slices.ContainsFunc(versions, func(v stated) bool { return v.Version == version }) &&
		!slices.ContainsFunc(log, func(b *client.Block) bool { return b.Proof.Proposal.KeepFrom.After(base) }) // it may have been erased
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
