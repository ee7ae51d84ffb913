package cli

import (
	"context"
	"errors"
	"fmt"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/export"
)

// A move is an export and an import in one. Its bytes go straight from one network to the other, so it needs no disk for them.
type moveCommand struct {
	From   string `required:"" type:"existingfile" placeholder:"FILE" help:"The genesis of the old network, whose peers must be running."`
	Proofs string `required:"" placeholder:"DIR" help:"Where to keep the old network's proofs, which go on verifying against its genesis, the journal of the move, and the bytes of what is held back."`
	importFlags
}

func (cmd *moveCommand) Run(ctx context.Context, g *globals) (err error) {
	const advice = "do not delete the old peers yet"
	defer sayIfInterrupted(ctx, &err, advice)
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
		e, err := export.Write(ctx, cmd.Proofs, g.keyIfAny(c.Network().Genesis()), old.Genesis(), c.Collection(), salvage)
		if err == nil {
			err = e.Seal()
		}
		if err != nil {
			return fmt.Errorf("--proofs: %w", err)
		}
		out, err := cmd.importAll(ctx, g, c, e, e.JournalPath(c), func(ctx context.Context, r *client.Remnant) ([]byte, error) {
			if data, err := e.Bytes(ctx, r); err == nil { // an earlier run has held it back
				return data, nil
			}
			return g.fetchFrom(old)(ctx, r)
		})
		if err != nil {
			return err
		} else if err := errors.Join(cmd.judge(advice, salvage, out), reportLost(e)); err != nil {
			return err
		}
		if len(salvage.Blocks) == 0 {
			return fmt.Errorf("%w: the old network has nothing of the collection %v; before you delete the old peers, "+
				"check that this home has the owner's identity.key, and that --from names the right network. "+
				"If the owner's key has been replaced, use export --collection and then import", client.ErrAbsent, c.Collection())
		}
		return out.print(g, salvage)
	})
}
