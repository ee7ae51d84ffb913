package client

import (
	"context"
	"errors"

	"lanternpost.org/lanternpost/proof"
)

// begunErasure is [quorum.Client.BegunErasure]. Below level 8 it finds none, since no sweep of this release erases anything there.
func (c *Client) begunErasure(ctx context.Context, name string, erased proof.Revision) (proof.Revision, error) {
	id, floor, err := c.resolve(name)
	if err != nil {
		return proof.Revision{}, err
	}
	by, err := c.sealer(ctx)
	if errors.Is(err, ErrBelowLevel8) {
		return proof.Revision{}, nil
	} else if err != nil {
		return proof.Revision{}, err
	}
	link, end := c.network.link(ctx)
	defer end()
	return c.network.quorum.BegunErasure(link, id, floor, erased, by)
}
