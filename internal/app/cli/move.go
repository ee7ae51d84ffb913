package cli

import (
	"context"
	"fmt"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/proof"
)

// movesAtOnce is more blocks than the client's own limit will let run, so that it is that limit which decides.
const movesAtOnce = 64

type moveCommand struct {
	From   string `required:"" type:"existingfile" placeholder:"FILE" help:"The genesis of the old network, whose peers must be running."`
	Proofs string `required:"" placeholder:"DIR" help:"Where to keep the old network's proofs, which go on verifying against its genesis."`
}

func (cmd *moveCommand) Run(ctx context.Context, g *globals) error {
	genesis, err := (&globals{Genesis: cmd.From}).genesis()
	if err != nil {
		return err
	}
	old, err := client.Dial(client.Config{Genesis: genesis})
	if err != nil {
		return err
	}
	defer old.Close()
	return g.connect(func(c *client.Client) error {
		if c.Network().Genesis().Network == genesis.Network {
			return badInput("this home belongs to the old network; copy its identity.key to a new home, and register that in the new network")
		}
		salvage, err := old.Salvage(ctx, c.Collection())
		if err != nil {
			return err
		}
		if err := durable.MakeDir(cmd.Proofs); err != nil {
			return err
		}
		if err := durable.WriteFile(filepath.Join(cmd.Proofs, "genesis.json"), old.Genesis().File(), 0o644); err != nil {
			return err
		}
		written, failed, err := cmd.moveAll(ctx, c, old, salvage)
		switch {
		case err != nil:
			return err
		case failed > 0:
			return fmt.Errorf("%w: %d of %d blocks are not wholly moved; run this again when that is mended", client.ErrRefused, failed, len(salvage.Blocks))
		case len(salvage.Unsure) > 0:
			return fmt.Errorf("%w: %d blocks are moved, but too few members of %d old cohorts answered, so there may be more; run this again when they are back",
				client.ErrRefused, len(salvage.Blocks), len(salvage.Unsure))
		}
		return g.print(map[string]int64{"blocks": int64(len(salvage.Blocks)), "revisions_written": written},
			"all %d blocks are in the new network; %d revisions were written just now", len(salvage.Blocks), written)
	})
}

// moveAll warns of each block that fails, and goes on. It gives up only if the proofs cannot be kept.
func (cmd *moveCommand) moveAll(ctx context.Context, c *client.Client, old *client.Network, salvage *client.Salvage) (written, failed int64, err error) {
	var revisions, failures atomic.Int64
	movers, ctx := errgroup.WithContext(ctx)
	movers.SetLimit(movesAtOnce)
	for _, history := range salvage.Blocks {
		movers.Go(func() error {
			for _, r := range history {
				if err := cmd.keep(r.Verified); err != nil {
					return err
				}
			}
			n, err := c.Move(ctx, old, history)
			if revisions.Add(int64(n)); err != nil && ctx.Err() == nil {
				failures.Add(1)
				warn("%v", err)
			}
			return ctx.Err()
		})
	}
	err = movers.Wait()
	return revisions.Load(), failures.Load(), err
}

// keep saves an old proof under its block's id and revision. The hash tells the two sides of a fork apart.
func (cmd *moveCommand) keep(v proof.Verified) error {
	file, err := v.Proof().MarshalBinary()
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(cmd.Proofs, fmt.Sprintf("%v-%v-%.8s.proof", v.Ref().Block, v.Revision(), v.Ref().Hash)), file, 0o644)
}
