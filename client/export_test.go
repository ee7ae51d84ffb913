package client

import (
	"context"
	"crypto/rand"

	"lanternpost.org/lanternpost/proof"
)

// WriteAsAnEarlierMove writes with an id such as the moves of the last release made, which did not say how far they had come.
func (c *Client) WriteAsAnEarlierMove(ctx context.Context, name string, data []byte, deleted, last bool) error {
	change := proof.Change{Deleted: deleted}
	if rand.Read(change.ID[:]); !last {
		change.ID = interim(change.ID)
	}
	_, err := c.write(ctx, name, change, data, PutOptions{})
	return err
}
