package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/export"
	"lanternpost.org/lanternpost/proof"
)

const (
	keepOldPeers = "do not delete the old peers yet"
	nowFrozen    = "; the old network takes no more writes to this collection"
)

// A move is an export and an import in one, and then a freeze. Its bytes go straight from one network to the other, so it needs no disk for them.
type moveCommand struct {
	From   string `path:"in" required:"" type:"existingfile" placeholder:"FILE" help:"The genesis of the old network, whose peers must be running. The collection is frozen there once all is moved, or at once if it is being written."`
	Proofs string `path:"" required:"" placeholder:"DIR" help:"Where to keep the old network's proofs, which go on verifying against its genesis, the journal of the move, and the bytes of what is held back."`
	importFlags
}

func (cmd *moveCommand) Run(ctx context.Context, g *globals) (err error) {
	advice := keepOldPeers
	defer func() { sayIfInterrupted(ctx, &err, advice) }()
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
		owner := g.keyIfAny(c.Network().Genesis())
		if c.Network().Genesis().Network == genesis.Network {
			return badInput("this home belongs to the old network; copy its identity.key to a new home, and register that in the new network")
		} else if owner.IsZero() || owner.Key() != c.Collection() {
			return badInput("only the collection's own key can freeze it in the old network, and so move it; with any other, use export and then import")
		}
		salvage := func() (*client.Salvage, error) { return old.Salvage(ctx, c.Collection()) }
		listed, err := cmd.list(ctx, genesis.Timing, salvage)
		if err != nil {
			return err
		}
		first, err := freezesFirst(listed, salvage)
		if err != nil {
			return err
		} else if first {
			advice += `, though the collection may be frozen there until "lanternpost freeze --undo"`
			if listed, err = old.Freeze(ctx, owner, listed); err != nil {
				return fmt.Errorf("%w: %s: it has to be frozen before it is moved, and that has failed; run this again: %v", client.ErrRefused, advice, err)
			}
		}
		out, err := cmd.carry(ctx, g, c, old, listed, advice)
		if err != nil {
			return err
		} else if len(listed.Blocks) == 0 {
			return fmt.Errorf("%w: the old network has nothing of the collection %v; before you delete the old peers, "+
				"check that this home has the owner's identity.key, and that --from names the right network. "+
				"If the owner's key has been replaced, use export --collection and then import", client.ErrAbsent, c.Collection())
		} else if first {
			return out.print(g, listed, nowFrozen)
		}

		// Otherwise the freeze comes last, so that a move which cannot succeed leaves the old network as it was.
		advice += ", though the collection may already be frozen there"
		last, err := old.Freeze(ctx, owner, listed)
		if err != nil {
			return fmt.Errorf("%w: %s: all that was listed is moved, but the old network could still save more; "+
				"start its peers, on this release and with disks that they can write, and run this again: %v", client.ErrRefused, advice, err)
		}
		if countNew(listed, last) > 0 {
			earlier := out.written
			if out, err = cmd.carry(ctx, g, c, old, last, advice); err != nil {
				return err
			}
			listed, out.written = last, out.written+earlier
		} else if err := cmd.judge(advice, last, new(importOutcome)); err != nil {
			warnOfCohorts(last)
			return err
		}
		return out.print(g, listed, nowFrozen)
	})
}

// freezesFirst reports whether a collection is frozen already, or is being written. Of two racing writes the lower may be saved
// last, and nothing can be put beneath a revision that has been moved. A listing that is in doubt is no reason to freeze anything.
func freezesFirst(listed *client.Salvage, salvage func() (*client.Salvage, error)) (bool, error) {
	if len(listed.Blocks) == 0 || len(listed.Unsure)+len(listed.Gaps) > 0 {
		return false, nil
	} else if listed.Writable == nil {
		return true, nil
	}
	again, err := salvage()
	return err == nil && countNew(listed, again) > 0, err
}

// carry keeps the proofs of a salvage, and imports it. It fails unless all of it is then in the new network.
func (cmd *moveCommand) carry(ctx context.Context, g *globals, c *client.Client, old *client.Network, salvage *client.Salvage, advice string) (*importOutcome, error) {
	e, err := export.Write(ctx, cmd.Proofs, g.keyIfAny(c.Network().Genesis()), old.Genesis(), c.Collection(), salvage)
	if err == nil {
		err = g.bridge(ctx, e, old)
	}
	if err == nil {
		err = e.Seal()
	}
	if err != nil {
		return nil, fmt.Errorf("--proofs: %w", err)
	}
	out, err := cmd.importAll(ctx, g, c, e, e.JournalPath(c), func(ctx context.Context, r *client.Remnant) ([]byte, error) {
		if data, err := e.Bytes(ctx, r); err == nil { // an earlier run has held it back
			return data, nil
		}
		return g.fetchFrom(old)(ctx, r)
	})
	if err != nil {
		return nil, err
	}
	return out, errors.Join(cmd.judge(advice, salvage, out), reportLost(e))
}

// list returns the salvage that is to be moved. Before a gap is accepted, it gives the holders of the lost terms time to offer
// what they have. Nothing names them, so they cannot be asked, and with no term open they offer only after a handover's time.
func (cmd *moveCommand) list(ctx context.Context, timing proof.Timing, salvage func() (*client.Salvage, error)) (*client.Salvage, error) {
	first, err := salvage()
	if err != nil || !cmd.AcceptGap || len(first.Gaps) == 0 {
		return first, err
	}
	wait := (timing.Handover + 2*timing.Reconcile).Std() // they take one round to notice their copies, and one to offer them
	warn("waiting %v before the gap is accepted, so that old peers which have just started can offer what they have", wait)
	if err := pause(ctx, wait); err != nil {
		return nil, err
	}
	return salvage()
}

// countNew returns how many revisions may have been saved by the word of a later salvage, and not by that of an earlier one.
func countNew(earlier, later *client.Salvage) (more int) {
	owed := make(map[proof.Ref]bool)
	for _, r := range slices.Concat(earlier.Blocks...) {
		owed[r.Ref()] = !r.Unsaved
	}
	for _, r := range slices.Concat(later.Blocks...) {
		if !r.Unsaved && !owed[r.Ref()] {
			more++
		}
	}
	return more
}
