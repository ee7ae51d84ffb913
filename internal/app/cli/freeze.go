package cli

import (
	"context"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

type freezeCommand struct {
	// Undo gains no speed. Give it after a move or a freeze that was a mistake. See journal/freezing.md.
	Undo bool `help:"Let the collection be written again. What is then saved is not in any network to which it has been moved."`
}

func (cmd *freezeCommand) Run(ctx context.Context, g *globals) (err error) {
	defer sayIfInterrupted(ctx, &err, "the collection may be frozen in part")
	return g.connect(func(c *client.Client) error {
		owner := g.keyIfAny(c.Network().Genesis())
		if owner.IsZero() || owner.Key() != c.Collection() {
			return fmt.Errorf(`%w: only the key that names a collection can freeze it, and "recovery replace-owner" ends that key's freeze`, client.ErrForbidden)
		} else if cmd.Undo {
			return thaw(ctx, g, c.Network(), owner)
		}
		listed, err := c.Network().Salvage(ctx, c.Collection())
		if err != nil {
			return err
		}
		last, err := c.Network().Freeze(ctx, owner, listed)
		if err != nil {
			return fmt.Errorf("the collection may be frozen in part, so run this again, or give --undo: %w", err)
		} else if doubts := slices.Concat(listed.Unsure, last.Unsure); len(doubts) > 0 {
			return fmt.Errorf("%w: the members that were found are frozen, but the cohort %v may have gone on without them: %v", client.ErrRefused, doubts[0].Cohort, doubts[0].Reason)
		}
		return g.print(map[string]bool{"frozen": true}, "the collection is frozen: this network takes no more writes to it")
	})
}

func thaw(ctx context.Context, g *globals, n *client.Network, owner proof.Secret) error {
	unheard, err := n.Thaw(ctx, owner)
	if err != nil {
		return fmt.Errorf("the collection may still be frozen: %w", err)
	} else if len(unheard) > 0 {
		warn("%d peers did not answer, and refuse its writes until they restart or this is run again", len(unheard))
	}
	return g.print(map[string]bool{"frozen": false}, "the collection is not frozen")
}
