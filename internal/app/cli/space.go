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

type gcCommand struct{}

// gcPatience is how long gc stays for what is about to fall due. In a trial network, the wait for a stamp is a good part of the retention.
const gcPatience = 10 * time.Second

func (*gcCommand) Run(ctx context.Context, g *globals) error {
	return g.connect(func(c *client.Client) error {
		defer g.warnOfRecoveryKey()
		defer warnOfNewRecoveryKey(ctx, c)
		a, until, freed := archive.New(c, g.timeout()), time.Now().Add(gcPatience), int64(0)
		for {
			r, err := a.Reclaim(ctx, "")
			if freed += r.FreedBytes; err != nil || r.Next.IsZero() || r.Next.After(until) || time.Now().After(until) {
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
}

func (cmd *eraseCommand) Run(ctx context.Context, g *globals) error {
	if err := proof.CheckName(cmd.Name); err != nil {
		return badInput("%w", err)
	}
	return cmd.insist(ctx, g, func(c *client.Client) error {
		a := archive.New(c, g.timeout())
		r, err := a.Reclaim(ctx, a.BlockName(ctx, cmd.Name))
		if err == nil && r.FreedBytes == 0 && len(r.Kept) == 0 {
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
	return fmt.Errorf("%w: in %d cases something was left as it is; it is safe to try again", client.ErrRefused, len(r.Kept))
}

// tend sees to a folder's chunks after its orders have changed.
func (g *globals) tend(ctx context.Context, c *client.Client, name string) error {
	a := archive.New(c, g.timeout())
	if added, err := a.Added(ctx, name); err != nil {
		return fmt.Errorf("could not find out whether %q has held a folder: %w", name, err)
	} else if !added {
		return nil
	}
	r, err := a.Tend(ctx, name)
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
			"%v used, %s, as of %s; what is deleted or pruned counts for %s, and until gc", size(u.Bytes), limit, moment(u.AsOf), period(r.Retention))
	})
}

type ordersCommand struct{ caveatFlag }

type orderResult struct {
	Name     string         `json:"name"`
	Revision proof.Revision `json:"revision,omitzero"`
	KeepFrom proof.Revision `json:"keep_from,omitzero"`
	Chunks   int            `json:"chunks,omitempty"`
	Needed   bool           `json:"needed,omitempty"`
	Spare    bool           `json:"spare,omitempty"`
	Bytes    int64          `json:"bytes"`
	Writer   proof.Key      `json:"writer"`
	Void     bool           `json:"void,omitempty"`
	Due      time.Time      `json:"due"`
}

func (o orderResult) String() string {
	what, when := "delete", "due "+moment(o.Due)
	switch {
	case o.Needed:
		what = fmt.Sprintf("%d chunks that are STILL NEEDED", o.Chunks)
	case o.Spare:
		what = fmt.Sprintf("spare copies of %d chunks", o.Chunks)
	case o.Chunks > 0:
		what = fmt.Sprintf("%d chunks", o.Chunks)
	case !o.KeepFrom.IsZero():
		what = fmt.Sprintf("prune before %v", o.KeepFrom)
	}
	if o.Void {
		when = "void"
	}
	return fmt.Sprintf("%s\t%s\t%v\tby %s\t%s", printable(o.Name), what, size(o.Bytes), o.Writer.Short(), when)
}

func (cmd *ordersCommand) Run(ctx context.Context, g *globals) error {
	return g.connect(func(c *client.Client) error {
		defer warnOfNewRecoveryKey(ctx, c)
		orders, err := archive.New(c, g.timeout()).Orders(ctx)
		caveat, partial := errors.AsType[client.Caveat](err)
		if partial {
			warn("this list is unconfirmed: some blocks could not be read, and may have orders too")
		} else if err != nil {
			return err
		}
		results, lines := make([]orderResult, len(orders)), make([]string, len(orders))
		for i, o := range orders {
			results[i] = orderResult{o.Name, o.Revision, o.KeepFrom, o.Chunks, o.Needed, o.Spare, o.Bytes, o.Writer, o.Void, jsonTime(o.Due.Std())}
			lines[i] = results[i].String()
		}
		if len(lines) == 0 && !partial {
			lines = []string{"no order is waiting"}
		}
		return cmd.delivered(g.print(results, "%s", columns(lines)), caveat)
	})
}

type cancelCommand struct {
	Name string `arg:"" optional:"" help:"The block or folder."`
	// By takes back all that one key has ordered. It gains no speed. It is off because it needs a key. Give it after that key has been stolen.
	// See journal/retention.md.
	By *proof.Key `placeholder:"KEY" help:"Instead of one name, every name on which this key has an order."`
	recoveryFlag
}

func (cmd *cancelCommand) Run(ctx context.Context, g *globals) error {
	if (cmd.Name == "") == (cmd.By == nil) {
		return badInput(`give either a name or --by; "lanternpost orders" lists what is waiting`)
	}
	return cmd.connect(ctx, g, func(c *client.Client) error {
		a := archive.New(c, g.timeout())
		if cmd.By != nil {
			return cmd.cancelAll(ctx, g, a)
		}
		name := a.BlockName(ctx, cmd.Name)
		n, err := a.Cancel(ctx, name)
		if n > 0 || err == nil {
			err = errors.Join(err, g.tend(ctx, c, name))
		}
		if err != nil {
			return err
		} else if n == 0 {
			return fmt.Errorf(`%w: no order to delete or prune %q is waiting; "lanternpost orders" lists those that are`, client.ErrAbsent, cmd.Name)
		}
		return g.print(map[string]int{"cancelled": n}, "cancelled %d orders", n)
	})
}

func (cmd *cancelCommand) cancelAll(ctx context.Context, g *globals, a *archive.Archive) error {
	orders, failure := a.Orders(ctx)
	cancelled, toTend := 0, make(map[string]bool)
	for _, o := range orders {
		toTend[o.Name] = toTend[o.Name] || o.Chunks > 0
		if o.Writer == *cmd.By && o.Chunks == 0 {
			n, err := a.Cancel(ctx, o.Name)
			cancelled, failure = cancelled+n, errors.Join(failure, err)
		}
	}
	for name, hasChunks := range toTend {
		if hasChunks {
			r, err := a.Tend(ctx, name)
			failure = errors.Join(failure, err, errOfKept(r))
		}
	}
	return errors.Join(g.print(map[string]int{"cancelled": cancelled}, "cancelled %d orders", cancelled), failure)
}
