package cli

import (
	"context"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
)

// resolve replaces the name of an object, as it was typed, with that of its block. It leaves other names as they are.
func (g *globals) resolve(ctx context.Context, c *client.Client, name *string) error {
	block, err := archive.New(c, g.timeout()).BlockName(ctx, *name)
	if err == nil {
		*name = block
	}
	return err
}

// refuseObject is for a command that takes a block's bytes, which for an object are not its content.
func (g *globals) refuseObject(ctx context.Context, c *client.Client, typed, advice string) error {
	block := typed
	if err := g.resolve(ctx, c, &block); err != nil || block == typed {
		return err
	}
	return badInput("%q is an S3 object, in the block %q; %s", typed, block, advice)
}
