package client

import (
	"context"
	"errors"
	"fmt"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

var errMayNotPrune = fmt.Errorf("%w: only the collection's owner may prune, and those whom it has granted that", ErrForbidden)

// Prune orders the revisions older than keepFrom dropped. The order is a new revision with the content of the newest. It hides them at
// once, and [Client.Reclaim] erases them after the collection's retention, unless [Client.Cancel] comes first.
// With the recovery key, or in a collection without retention, it erases them itself: see [Block.Erases].
func (c *Client) Prune(ctx context.Context, name string, keepFrom proof.Revision) (_ *Block, err error) {
	defer annotate(&err, "prune", name)
	id, floor, err := c.resolve(name)
	if err != nil {
		return nil, err
	}
	if !c.mayPrune() {
		return nil, errMayNotPrune
	}
	link, cancel := c.network.link(ctx)
	defer cancel()
	explain := c.network.diagnose(ctx, &id)
	newest, err := c.network.quorum.Read(link, quorum.Read{Block: id, Floor: floor, Strict: true})
	explain(&err)
	if err != nil {
		return nil, err
	}
	if keepFrom.IsZero() || keepFrom.After(newest.Revision()) {
		return nil, fmt.Errorf("%w: keep from %v, but the newest revision is %v", ErrBadInput, keepFrom, newest.Revision())
	}
	if err := newest.Caveat().Err(); err != nil { // the order repeats its bytes, which would then pass for sound
		return nil, newest.Qualify(fmt.Errorf("%w: revision %v is in doubt, so write the block again first", ErrRefused, newest.Revision()))
	}
	// The members know whether there is anything to wait for, and say so before anything is signed.
	order := proof.Change{Deleted: newest.Proof().Proposal.Deleted, Parent: newest.Revision(), KeepFrom: keepFrom}
	saved, err := c.order(ctx, name, order, newest.Bytes)
	if errors.Is(err, wire.ErrRetained) {
		order.KeepFrom, order.HideBelow = proof.Revision{}, keepFrom
		saved, err = c.order(ctx, name, order, newest.Bytes)
	}
	if errors.Is(err, ErrConflict) {
		saved, err = c.rivalOrder(ctx, name, keepFrom, err)
	}
	return c.heeded(saved, err)
}

// Erases reports whether the revision is an order by which holders have dropped older ones for good.
func (b *Block) Erases() bool { return !b.Proof.Proposal.KeepFrom.IsZero() }

// cutOf returns the revision below which a revision erases or hides all others, or zero.
func cutOf(b *Block) proof.Revision {
	if p := &b.Proof.Proposal; p.HideBelow.After(p.KeepFrom) && p.HideBelow.Term > 0 {
		return p.HideBelow
	}
	return b.Proof.Proposal.KeepFrom
}

// order saves a change on condition that its parent is the newest revision, or that there is none.
func (c *Client) order(ctx context.Context, name string, change proof.Change, data []byte) (*Block, error) {
	return c.write(ctx, name, change, data, PutOptions{IfRevision: change.Parent, IfUnwritten: change.Parent.IsZero()})
}

// authority returns the grant that the client writes by, which is nil for the collection's own key, and whether it has any right to.
func (c *Client) authority() (*proof.Grant, bool) {
	if c.writer.IsZero() || c.isOwner() {
		return nil, c.isOwner()
	}
	return c.grant, c.grant != nil && c.grant.Writer == c.writer.Key()
}

// MayWrite returns ErrForbidden if the client writes by a grant, and a block's cohort says that this does not cover it.
// It is for a caller that has much to upload before it writes the block.
func (c *Client) MayWrite(ctx context.Context, name string) error {
	if grant, ok := c.authority(); ok && !grant.Allows(proof.MayGrant) {
		if err := c.permit(ctx, name, proof.Change{}); errors.Is(err, wire.ErrForbidden) {
			return err
		}
	}
	return nil
}

func (c *Client) permit(ctx context.Context, name string, change proof.Change) error {
	link, cancel := c.network.link(ctx)
	defer cancel()
	grant, _ := c.authority()
	return c.network.quorum.Permit(link, quorum.Write{Collection: c.collection, Name: name, Writer: c.writer, Grant: grant, Change: change, Patient: true})
}

func (c *Client) mayPrune() bool {
	grant, ok := c.authority()
	return ok && grant.Allows(proof.MayPrune)
}

func (c *Client) isOwner() bool { return !c.writer.IsZero() && c.writer.Key() == c.collection }

// rivalOrder looks at what a prune has conflicted with. That is often an earlier order which was cut short, and which
// the prune itself has just finished. It returns that order if it has done the same, and otherwise the conflict.
func (c *Client) rivalOrder(ctx context.Context, name string, keepFrom proof.Revision, conflict error) (*Block, error) {
	log, err := c.AllowCaveats().Log(ctx, name)
	if err != nil {
		return nil, fmt.Errorf("%w; if the rival is an earlier order to prune, it has dropped revisions, which the log will show", conflict)
	}
	var order *Block
	var kept proof.Revision
	for _, b := range log {
		if from := cutOf(b); from.After(kept) {
			order, kept = b, from
		}
		if b.Proof.Proposal.Cancels {
			break
		}
	}
	switch {
	case order == nil || retention.IsDisowned(order.Proof.Proposal.ID):
		return nil, conflict
	case kept != keepFrom:
		return nil, fmt.Errorf("%w; the order in revision %v has dropped the revisions before %v", conflict, order.Revision, kept)
	case c.Confirm(ctx, name, log[0].Revision) != nil: // a cancel may be under way
		return nil, conflict
	}
	return order, nil
}
