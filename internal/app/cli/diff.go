package cli

import (
	"context"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
)

type diffCommand struct {
	Name string   `arg:"" help:"The folder, or an object as s3/BUCKET/KEY."`
	From revision `arg:"" optional:"" help:"The earlier revision. By default, the one before the newest."`
	To   revision `arg:"" optional:"" help:"The later revision. By default, the newest."`
	caveatFlag
}

// Help is shown by --help.
func (*diffCommand) Help() string {
	return `A path is "added", "removed" or "modified", or "touched" if only its time or its permissions have changed.`
}

type differenceResult struct {
	Path      string         `json:"path"`
	ExactPath []byte         `json:"path_base64,omitempty"`
	Change    archive.Change `json:"change"`
	Old       *entryResult   `json:"old,omitempty"`
	New       *entryResult   `json:"new,omitempty"`
}

func describeDifference(d archive.Difference) differenceResult {
	side := func(e archive.Entry) *entryResult {
		if e.Path == "" {
			return nil
		}
		return new(describeEntry(e, nil))
	}
	return differenceResult{d.Path, exact(d.Path), d.Change, side(d.Old), side(d.New)}
}

func differenceLine(d archive.Difference) string {
	return fmt.Sprintf("%-8s %s", d.Change, printable(d.Path))
}

func (cmd *diffCommand) Run(ctx context.Context, g *globals) error {
	return g.connect(func(c *client.Client) error {
		a, earlier, later := archive.New(c, g.timeout()), client.GetOptions{Revision: cmd.From.Revision}, client.GetOptions{Revision: cmd.To.Revision}
		to, err := a.OpenAny(ctx, cmd.Name, later)
		if err != nil {
			return err
		}
		warnOfDoubts(to.Block)
		caveat := to.Doubts()
		if earlier.Revision.IsZero() {
			listing, cancel := g.bound(ctx)
			defer cancel()
			history, err := c.Log(listing, to.Block.Proof.Proposal.Name)
			if err != nil {
				return err
			}
			warnOfHistory(history)
			i := slices.IndexFunc(history, func(b *client.Block) bool {
				return to.Block.Revision.After(b.Revision) && !b.Deleted && b.Proof.Proposal.Content != to.Block.Proof.Proposal.Content
			})
			if caveat = caveat.And(client.LogCaveat(history)); i < 0 && listCaveat(history).Err() != nil {
				return fmt.Errorf("%w: no earlier revision of %q was found, but there may be one", client.ErrRefused, cmd.Name)
			} else if i < 0 {
				return fmt.Errorf("%w: %q has no version before revision %v", client.ErrNoRevision, cmd.Name, to.Block.Revision)
			}
			earlier.Revision = history[i].Revision
		}
		from, err := a.OpenAny(ctx, cmd.Name, earlier)
		if err != nil {
			return err
		}
		warnOfDoubts(from.Block)
		out := g.newList()
		err = from.Diff(ctx, to, func(d archive.Difference) error { return out.add(describeDifference(d), differenceLine(d)) })
		return cmd.delivered(out.end(err), caveat.And(from.Doubts()))
	})
}
