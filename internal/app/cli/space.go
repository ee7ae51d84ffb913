package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

func moment(t time.Time) string { return t.Local().Format(time.DateTime) }

// trustFlag sets [archive.Archive.TrustListing], which says why it is off and when to give it.
type trustFlag struct {
	TrustListing bool `help:"Also erase chunks that an earlier release stored, if the listing shows no block that needs them. That is safe unless such a release has copied a folder's manifest to another name."`
}

func (f trustFlag) archive(c *client.Client, g *globals) *archive.Archive {
	a := archive.New(c, g.timeout())
	a.TrustListing = f.TrustListing
	return a
}

type gcCommand struct{ trustFlag }

// gcPatience is how long gc stays for what is about to fall due. In a trial network, the wait for a stamp is a good part of the retention.
const gcPatience = 10 * time.Second

func (cmd *gcCommand) Run(ctx context.Context, g *globals) error {
	return g.connect(func(c *client.Client) error {
		defer g.warnOfRecoveryKey()
		if r, err := c.Registration(ctx); err == nil { // or the sweep fails too
			defer warnOfNewRecoveryKey(r)
		}
		a, until, freed := cmd.archive(c, g), time.Now().Add(gcPatience), int64(0)
		for {
			r, err := a.Reclaim(ctx, "")
			if freed += r.FreedBytes; err != nil || r.Next.IsZero() || r.Next.After(until) || errors.Is(errors.Join(r.Kept...), client.ErrBelowLevel8) || time.Now().After(until) {
				r.FreedBytes = freed
				return g.printReclaimed(r, err)
			}
			select {
			case <-time.After(max(time.Until(r.Next), 0) + time.Second):
			case <-ctx.Done():
			}
		}
	})
}

type eraseCommand struct {
	Name string `arg:"" help:"A block or folder that has been deleted or pruned."`
	recoveryFlag
	trustFlag
}

func (cmd *eraseCommand) Run(ctx context.Context, g *globals) error {
	if err := proof.CheckName(cmd.Name); err != nil {
		return badInput("%w", err)
	}
	return cmd.insist(ctx, g, func(c *client.Client) error {
		a := cmd.archive(c, g)
		name, err := a.BlockName(ctx, cmd.Name)
		if err != nil {
			return err
		}
		r, err := a.Reclaim(ctx, name)
		if err == nil && r.FreedBytes == 0 && len(r.Kept) == 0 {
			if err := g.refusePart(ctx, c, name); err != nil {
				return err
			}
			warn("nothing of %q was waiting to be erased; delete or prune it first", cmd.Name)
		}
		return g.printReclaimed(r, err)
	})
}

func (g *globals) printReclaimed(r client.Reclaimed, err error) error {
	if err != nil {
		return err
	}
	text := fmt.Sprintf("freed %v", size(r.FreedBytes))
	if !r.Next.IsZero() {
		text += fmt.Sprintf("; %v more is waiting, so run gc again after %s", size(r.WaitingBytes), moment(r.Next))
	}
	err = g.print(struct {
		Freed   int64     `json:"freed_bytes"`
		Waiting int64     `json:"waiting_bytes"`
		Next    time.Time `json:"next,omitzero"`
		Kept    int       `json:"kept_in_doubt"`
	}{r.FreedBytes, r.WaitingBytes, r.Next.UTC(), len(r.Kept)}, "%s", text)
	return errors.Join(err, errOfKept(r))
}

// errOfKept names the first few things that a sweep has had to leave.
func errOfKept(r client.Reclaimed) error {
	if len(r.Kept) == 0 {
		return nil
	}
	for _, why := range r.Kept[:min(len(r.Kept), 10)] {
		warn("%v", why)
	}
	advice := "it is safe to try again"
	if errors.Is(errors.Join(r.Kept...), client.ErrBelowLevel8) {
		advice = `until then, "lanternpost erase" still works for a block or a whole folder that has been deleted`
	} else if errors.Is(errors.Join(r.Kept...), client.ErrListingOnly) {
		advice = `if you have never copied those folders with "get" and "put", give --trust-listing`
	}
	return fmt.Errorf("%w: in %d cases something was left as it is; %s", client.ErrRefused, len(r.Kept), advice)
}

// tend sees to the chunks of a folder or an object after its orders have changed.
func (g *globals) tend(ctx context.Context, c *client.Client, name string) error {
	return g.sweepChunks(ctx, c, name, (*archive.Archive).Tend)
}

// eraseChunks follows a prune that has erased a name's revisions at once.
func (g *globals) eraseChunks(ctx context.Context, c *client.Client, name string) error {
	if err := g.sweepChunks(ctx, c, name, (*archive.Archive).ReclaimChunks); err != nil {
		return fmt.Errorf(`%w: the revisions are erased, but some of their files' bytes may be left, so run "lanternpost erase" for that name: %v`, client.ErrRefused, err)
	}
	return nil
}

func (g *globals) sweepChunks(ctx context.Context, c *client.Client, name string, sweep func(*archive.Archive, context.Context, string) (client.Reclaimed, error)) error {
	a := archive.New(c, g.timeout())
	if !archive.IsObjectBlock(name) {
		if added, err := a.Added(ctx, name); err != nil {
			return fmt.Errorf("could not find out whether %q has held a folder: %w", name, err)
		} else if !added {
			return nil
		}
	}
	r, err := sweep(a, ctx, name)
	return errors.Join(err, errOfKept(r))
}

// tendOrWarn is tend after a delete or a prune. It asks cohorts that the command did not need, so it comes last, when the result is printed.
func (g *globals) tendOrWarn(ctx context.Context, c *client.Client, name string) {
	if err := g.tend(ctx, c, name); err != nil {
		warn(`if %q is a folder, some of its files' bytes stay readable until "lanternpost gc" hides them, and their retention begins only then: %v`, name, err)
	}
}

type usageCommand struct{}

// A count that lags by less than quickCount is soon followed by another, so usage waits for one that has all that was written before it.
const quickCount = 5 * time.Second

func (*usageCommand) Run(ctx context.Context, g *globals) error {
	return g.connect(func(c *client.Client) error {
		defer g.warnOfRecoveryKey()
		began := time.Now()
		u, err := c.Usage(ctx)
		for (err != nil || u.QuotaBytes > 0 && u.AsOf.Before(began) && began.Sub(u.AsOf) < quickCount) && time.Since(began) < quickCount && ctx.Err() == nil {
			time.Sleep(quickCount / 25)
			u, err = c.Usage(ctx)
		}
		if err != nil {
			return err
		}
		r, err := c.Registration(ctx)
		if err != nil {
			return err
		}
		limit := fmt.Sprintf("of a quota of %v", size(u.QuotaBytes))
		if u.QuotaBytes == 0 {
			if u.Bytes, err = c.Weigh(ctx); err != nil {
				return err
			}
			limit, u.AsOf = "with no quota", began
		}
		return g.print(struct {
			Bytes     int64     `json:"bytes"`
			Quota     int64     `json:"quota"`
			AsOf      time.Time `json:"as_of"`
			Retention float64   `json:"retention_seconds"`
		}{u.Bytes, u.QuotaBytes, jsonTime(u.AsOf), r.Retention.Seconds()},
			"%v used, %s, as of %s; what is deleted or pruned is kept for %s, and until gc", size(u.Bytes), limit, moment(u.AsOf), period(r.Retention))
	})
}
