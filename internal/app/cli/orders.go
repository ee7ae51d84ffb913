package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/wire/shelf"
	"lanternpost.org/lanternpost/proof"
)

// A pastTime is given as a date, with or without a time of day, or as how long ago it was.
type pastTime struct{ time.Time }

func (p *pastTime) UnmarshalText(text []byte) error {
	typed := strings.TrimSpace(string(text))
	if ago, err := model.ParseDuration(typed); err == nil {
		p.Time = time.Now().Add(-time.Duration(ago))
		return nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime, "2006-01-02 15:04", "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if t, err := time.ParseInLocation(layout, typed, time.Local); err != nil {
			continue
		} else if p.Time = t; t.After(time.Now()) {
			return fmt.Errorf("%s is in the future; it is now %s", typed, moment(time.Now()))
		}
		return nil
	}
	return fmt.Errorf(`bad time %q: want a date such as "2030-01-31" or "2030-01-31 14:00", or how long ago, such as 3d or 12h`, typed)
}

// A notEmpty is an argument that limits a command. An empty one, as from a shell variable that is not set, would lift the limit.
type notEmpty string

func (n *notEmpty) UnmarshalText(text []byte) error {
	if *n = notEmpty(text); *n == "" {
		return errors.New("it is empty, and would stand for every name; leave it out if you mean that")
	}
	return nil
}

// choiceFlags pick some orders. They gain no speed. They are off so that no order is overlooked. Give them to tell a thief's
// orders from routine ones. See journal/retention.md.
type choiceFlags struct {
	By     *proof.Key `placeholder:"KEY" help:"Only the orders of this key."`
	Since  pastTime   `placeholder:"TIME" help:"Only those given since this date or time, or for so long, such as 3d."`
	Prefix notEmpty   `placeholder:"P" help:"Only those on names that begin with this."`
	Ignore []string   `placeholder:"P" sep:"none" help:"Not those on names that begin with this, such as a backup program's locks. May be repeated."`
}

func (f *choiceFlags) choice() client.Choice {
	return client.Choice{By: *cmp.Or(f.By, new(proof.Key)), Since: f.Since.Time}
}

// orders lists the orders that are picked. If the error is a [client.Caveat], the list is returned too.
func (f *choiceFlags) orders(ctx context.Context, list func(context.Context) ([]client.Order, error)) ([]client.Order, error) {
	if slices.Contains(f.Ignore, "") {
		return nil, badInput("--ignore is empty, and would leave out every order")
	}
	orders, err := list(ctx)
	for i, o := range orders {
		if f.By != nil && [4]byte(f.By[:]) == o.Giver {
			orders[i].Writer = *f.By
		}
	}
	return slices.DeleteFunc(orders, func(o client.Order) bool {
		under := func(prefix string) bool { return shelf.HasPrefix(o.Name, prefix) }
		return !f.choice().Has(o) || !under(string(f.Prefix)) || slices.ContainsFunc(f.Ignore, under)
	}), err
}

var errOrdersWait = errors.New("something waits")

type ordersCommand struct {
	choiceFlags
	// All and ExitCode gain no speed. All is off because routine orders would fill the screen, and ExitCode because
	// it is no failure that orders wait. Give that one in a monitor. See journal/retention.md.
	All      bool `help:"List each order, and do not sum up those of one key in one directory."`
	ExitCode bool `help:"Exit with 10 if any order is listed, or a recovery key that was added does not work yet."`
	caveatFlag
}

type orderResult struct {
	Name     string         `json:"name"`
	Revision proof.Revision `json:"revision,omitzero"`
	KeepFrom proof.Revision `json:"keep_from,omitzero"`
	Chunks   int            `json:"chunks,omitempty"`
	Needed   bool           `json:"needed,omitempty"`
	Versions int            `json:"versions,omitempty"`
	Bytes    int64          `json:"bytes"`
	Writer   proof.Key      `json:"writer"`
	Void     bool           `json:"void,omitempty"`
	Due      time.Time      `json:"due,omitzero"`
	Given    time.Time      `json:"given"`

	summed int // how many orders it stands for, if several
}

func (o orderResult) String() string {
	what, when := "delete", "due "+moment(o.Due)
	switch {
	case o.summed > 0:
		what = fmt.Sprintf("%d orders", o.summed)
	case o.Needed:
		what = fmt.Sprintf("%d chunks that are STILL NEEDED", o.Chunks)
	case o.Versions > 0:
		what = fmt.Sprintf("delete of %d versions", o.Versions)
	case o.Chunks > 0:
		what = fmt.Sprintf("%d chunks", o.Chunks)
	case !o.KeepFrom.IsZero():
		what = fmt.Sprintf("prune before %v", o.KeepFrom)
	}
	if o.Void {
		when = "void"
	} else if o.Due.IsZero() {
		when = "erases nothing"
	}
	return fmt.Sprintf("%s\t%s\t%v\tby %s\tgiven %s\t%s", printable(o.Name), what, size(o.Bytes), o.Writer.Short(), moment(o.Given), when)
}

// mostUnsummed is how many orders of one key in one directory are still listed one by one.
const mostUnsummed = 10

// sumUp gives many orders of one key in one directory a single line, with the latest date and the first that is due.
// The lines that would erase most come first, so that routine orders on small blocks hide nothing.
func sumUp(orders []orderResult) (lines []orderResult) {
	groupOf := func(o orderResult) orderResult {
		if o.Needed {
			return o
		}
		return orderResult{Name: o.Name[:strings.LastIndex(o.Name, "/")+1] + "*", Writer: o.Writer, Void: o.Void}
	}
	counts, places := make(map[orderResult]int), make(map[orderResult]int)
	for _, o := range orders {
		counts[groupOf(o)]++
	}
	for _, o := range orders {
		group := groupOf(o)
		if counts[group] <= mostUnsummed {
			lines = append(lines, o)
			continue
		}
		if _, ok := places[group]; !ok {
			places[group], lines = len(lines), append(lines, group)
		}
		sum := &lines[places[group]]
		if sum.Due.IsZero() || !o.Due.IsZero() && o.Due.Before(sum.Due) {
			sum.Due = o.Due
		}
		if sum.summed, sum.Bytes = sum.summed+1, sum.Bytes+o.Bytes; o.Given.After(sum.Given) {
			sum.Given = o.Given
		}
	}
	slices.SortStableFunc(lines, func(a, b orderResult) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return lines
}

func (cmd *ordersCommand) Run(ctx context.Context, g *globals) error {
	return g.connect(func(c *client.Client) error {
		orders, err := cmd.orders(ctx, archive.New(c, g.timeout()).Orders)
		caveat, partial := errors.AsType[client.Caveat](err)
		if !partial && err != nil {
			return err
		}
		r, err := c.Registration(ctx)
		if err != nil {
			return err
		}
		newKey := warnOfNewRecoveryKey(r)
		if partial && len(orders) == 0 && !(newKey && cmd.ExitCode) {
			return errSeemsEmpty("the list of orders", caveat)
		} else if partial {
			warn("this list is unconfirmed: some blocks could not be listed or read, and may have orders too")
		}
		if err := cmd.print(g, orders); err != nil {
			return err
		} else if cmd.ExitCode && (len(orders) > 0 || newKey) {
			return fmt.Errorf(`%w; "lanternpost cancel" takes back an order that is not yours`, errOrdersWait)
		}
		return cmd.delivered(nil, caveat)
	})
}

func (cmd *ordersCommand) print(g *globals, orders []client.Order) error {
	results := make([]orderResult, len(orders))
	for i, o := range orders {
		results[i] = orderResult{o.Name, o.Revision, o.KeepFrom, o.Chunks, o.Needed, o.Versions, o.Bytes, o.Writer, o.Void, time.Time{}, jsonTime(o.Stamped.Std()), 0}
		if o.Due != 0 {
			results[i].Due = jsonTime(o.Due.Std())
		}
	}
	shown := results
	if !cmd.All {
		shown = sumUp(results)
	}
	var lines []string
	for _, o := range shown {
		lines = append(lines, o.String())
	}
	return g.print(results, "%s", cmp.Or(columns(lines), "no such order is waiting"))
}

type cancelCommand struct {
	Name notEmpty `arg:"" optional:"" help:"The block or folder. Without one, give --by, --since or --prefix."`
	choiceFlags
	recoveryFlag
}

func (cmd *cancelCommand) Run(ctx context.Context, g *globals) error {
	picksNames := cmd.Prefix != "" || len(cmd.Ignore) > 0
	if cmd.Name != "" && picksNames || cmd.Name == "" && cmd.Prefix == "" && cmd.choice() == (client.Choice{}) {
		return badInput(`give a name, or else --by, --since or --prefix; "lanternpost orders" takes those too, and lists what they pick`)
	}
	return cmd.connect(ctx, g, func(c *client.Client) error {
		if cmd.Name == "" {
			return cmd.cancelPicked(ctx, g, c)
		}
		name := string(cmd.Name)
		if err := g.resolve(ctx, c, &name); err != nil {
			return err
		}
		var n int
		var err error
		if a := archive.New(c, g.timeout()); cmd.choice() == (client.Choice{}) {
			n, err = a.Cancel(ctx, name)
		} else {
			n, err = a.CancelSome(ctx, name, cmd.choice())
		}
		if n > 0 || err == nil {
			err = errors.Join(err, afterCancelling(n, g.tend(ctx, c, name)))
		}
		if err != nil {
			return err
		} else if n == 0 {
			return fmt.Errorf(`%w: no such order to delete or prune %q is waiting; "lanternpost orders" lists those that are`, client.ErrAbsent, cmd.Name)
		}
		return g.print(map[string]int{"cancelled": n}, "cancelled %d orders", n)
	})
}

func (cmd *cancelCommand) cancelPicked(ctx context.Context, g *globals, c *client.Client) error {
	if cmd.By != nil && cmd.Since.IsZero() && cmd.Prefix == "" {
		r, err := c.Registration(ctx)
		if err != nil {
			return err
		}
		if *cmd.By == c.Collection() || *cmd.By == r.Owner {
			return badInput(`that is the owner's key, so this would also bring back what you have deleted yourself; say with --since when it was stolen. `+
				`"lanternpost orders --all --by %v" shows when each order was given`, *cmd.By)
		}
	}
	a := archive.New(c, g.timeout())
	orders, failure := cmd.orders(ctx, withBegun(a))
	if _, partial := errors.AsType[client.Caveat](failure); partial {
		failure = fmt.Errorf(`%w: some blocks could not be listed or read, and may have such orders too; run this again, after "accept-gaps" if a gap has been written off`, client.ErrRefused)
	} else if failure != nil {
		return failure
	}
	cancelled := 0
	for _, name := range namesOf(orders, func(o client.Order) bool { return o.Chunks == 0 }) {
		n, err := a.CancelSome(ctx, name, cmd.choice())
		cancelled, failure = cancelled+n, errors.Join(failure, err)
	}
	// The orders on a folder's chunks may be another key's, such as that of the gc which followed a delete.
	all, err := a.Orders(ctx)
	picked := namesOf(orders, func(client.Order) bool { return true })
	for _, name := range namesOf(all, func(o client.Order) bool { return o.Chunks > 0 }) {
		if _, ok := slices.BinarySearch(picked, name); ok {
			r, err := a.Tend(ctx, name)
			failure = errors.Join(failure, err, errOfKept(r))
		}
	}
	return errors.Join(g.print(map[string]int{"cancelled": cancelled}, "cancelled %d orders", cancelled), cmp.Or(failure, err))
}

// withBegun returns [archive.Archive.Orders] with those that have only begun. It asks for those first, so as to miss none that is finished meanwhile.
func withBegun(a *archive.Archive) func(context.Context) ([]client.Order, error) {
	return func(ctx context.Context) ([]client.Order, error) {
		begun, unsure := a.BegunOrders(ctx)
		orders, err := a.Orders(ctx)
		orders = append(orders, begun...)
		slices.SortStableFunc(orders, func(a, b client.Order) int { return strings.Compare(a.Name, b.Name) })
		if _, partial := errors.AsType[client.Caveat](unsure); unsure != nil && !partial && err == nil { // what is known can still be cancelled
			unsure = client.Caveat{Unconfirmed: true}
		}
		return orders, cmp.Or(err, unsure)
	}
}

// afterCancelling keeps a failure that follows a cancel from having an exit code which says that nothing was written.
func afterCancelling(orders int, err error) error {
	if orders == 0 || err == nil {
		return err
	}
	return fmt.Errorf(`the orders are cancelled, but some chunks may stay hidden until "lanternpost gc": %v`, err)
}

// namesOf returns the names that some of a sorted list's orders are on, each once.
func namesOf(orders []client.Order, counts func(client.Order) bool) (names []string) {
	for _, o := range orders {
		if counts(o) {
			names = append(names, o.Name)
		}
	}
	return slices.Compact(names)
}
