package client

import (
	"context"
	"crypto/rand"
	"errors"

	"lanternpost.org/lanternpost/internal/protocol/common/given"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// Fence saves a tombstone that is no order to erase anything. It is for a block that is deleted or unwritten, and is
// written only so that other conditional writes conflict. So o should have a condition, and must not prune.
func (c *Client) Fence(ctx context.Context, name string, o PutOptions) (_ *Block, err error) {
	defer annotate(&err, "fence", name)
	change := proof.Change{Deleted: true}
	if rand.Read(change.ID[:]); c.mayPrune() {
		change.HideBelow = hidesNothing
	} else {
		change.ID = given.Disown(change.ID, c.writer.Key())
	}
	o.PruneThrough = proof.Revision{}
	b, err := c.write(ctx, name, change, nil, o)
	if errors.Is(err, wire.ErrForbidden) && change.IsOrder() { // its grant has been cut down since it was accepted
		change.HideBelow, change.ID = proof.Revision{}, given.Disown(change.ID, c.writer.Key())
		b, err = c.write(ctx, name, change, nil, o)
	}
	return c.heeded(b, err)
}
