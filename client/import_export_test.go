package client

import (
	"context"

	"lanternpost.org/lanternpost/proof"
)

// WriteChange lets tests make the logs that only races leave.
func (c *Client) WriteChange(ctx context.Context, name string, change proof.Change, data []byte) (*Block, error) {
	return c.write(ctx, name, change, data, PutOptions{})
}
