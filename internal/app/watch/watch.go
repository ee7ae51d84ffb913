// Package watch looks after a collection in rounds, and says what its owner must hear of. It needs no key.
//
// Whatever a round could not find out is an alert too. See docs/watching.md, and journal/watching.md for the reasons.
package watch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/internal/wire/shelf"
)

// A Kind is what an alert is about.
type Kind string

// The gravest comes first.
const (
	Lost        Kind = "lost"
	RecoveryKey Kind = "recovery-key"
	Order       Kind = "order"
	Unknown     Kind = "unknown"
	Quota       Kind = "quota"
)

var kinds = []Kind{Lost, RecoveryKey, Order, Unknown, Quota}

// An Alert is one thing that the owner must hear of.
type Alert struct {
	Kind   Kind   `json:"kind"`
	Name   string `json:"name"` // of a file, block or key; empty if it is about the whole collection
	Detail string `json:"detail"`
}

// A Report is what one round has found. All is well only if it has no alerts.
type Report struct {
	Alerts  []Alert `json:"alerts"`  // the gravest first
	Checked int     `json:"checked"` // files, objects and blocks
	Waiting int     `json:"orders"`  // new or not

	orders []string // those that the owner will have heard of, once this is delivered
}

func (r *Report) alert(kind Kind, name, format string, args ...any) {
	r.Alerts = append(r.Alerts, Alert{kind, name, fmt.Sprintf(format, args...)})
}

// A Source is the collection that is watched.
type Source interface {
	Registration(context.Context) (client.Registration, error)
	Usage(context.Context) (client.Usage, error)
	List(context.Context, client.ListOptions) (*client.Listing, error)
	Orders(context.Context) ([]client.Order, error)
	Check(context.Context, archive.CheckOptions) (*archive.Report, error)
}

// A Watcher watches one collection. Only one may use a folder at a time.
type Watcher struct {
	Source Source
	Dir    string   // has its state, and the logs of fixity
	Ignore []string // the prefixes of names whose orders are routine
	Now    func() time.Time

	state state
}

// state is what lasts from one round to the next. Without it a watcher only checks and tells everything anew.
type state struct {
	Orders   []string  `json:"orders"`   // that have been told of
	Next     int       `json:"next"`     // the share whose turn comes next
	Due      time.Time `json:"due"`      // when that is
	Troubled []int     `json:"troubled"` // the shares in which something was lost or unknown, in the order in which they are checked again
}

func (w *Watcher) statePath() string { return filepath.Join(w.Dir, "state.json") }

func (w *Watcher) load() error {
	w.state = state{}
	file, err := os.ReadFile(w.statePath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		err = json.Unmarshal(file, &w.state)
	}
	if err == nil && slices.ContainsFunc(append([]int{w.state.Next}, w.state.Troubled...), func(n int) bool { return n < 0 || n >= shares }) {
		err = errors.New("it names a share that there is not")
	}
	if err != nil {
		w.state = state{Due: w.Now().Add(-shares * day)} // any share may have been troubled
	}
	return err
}

func (w *Watcher) save() error {
	file, _ := json.Marshal(w.state) // every field has a JSON form
	return durable.WriteFile(w.statePath(), file, 0o600)
}

// Round looks at the collection, and has tell deliver what it finds. An order is new until tell has succeeded with it.
//
// Orders can wait less than a long check takes. So if hurry is set, it is given the alerts that there are before the check, if any are new orders or keys.
func (w *Watcher) Round(ctx context.Context, hurry, tell func(*Report) error) (*Report, error) {
	r := &Report{Alerts: []Alert{}}
	if err := w.load(); err != nil {
		r.alert(Unknown, "", "what earlier rounds found could not be read, so everything is checked again: %v", err)
	}
	w.lookAtLedger(ctx, r)
	w.lookAtOrders(ctx, r)
	deliver := func(to func(*Report) error) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		slices.SortStableFunc(r.Alerts, func(a, b Alert) int { return slices.Index(kinds, a.Kind) - slices.Index(kinds, b.Kind) })
		if err := to(r); err != nil {
			return err
		}
		w.state.Orders = r.orders
		return w.save()
	}
	if hurry != nil && slices.ContainsFunc(r.Alerts, func(a Alert) bool { return a.Kind == Order || a.Kind == RecoveryKey }) {
		_ = deliver(hurry) // they are told again below
	}
	if err := w.check(ctx, r); err != nil {
		r.alert(Unknown, "", "the files could not be checked: %v", err)
	}
	return r, deliver(tell)
}

// nearlySpent is the part of a quota, in percent, from which it is an alert.
const nearlySpent = 90

func (w *Watcher) lookAtLedger(ctx context.Context, r *Report) {
	if entry, err := w.Source.Registration(ctx); err != nil {
		r.alert(Unknown, "", "could not find out whether a recovery key has been added: %v", err)
	} else if w.Now().Before(entry.RecoveryFrom) {
		r.alert(RecoveryKey, entry.RecoveryKey.String(), `this recovery key has been added, and can erase everything from %s; if it is not yours, run "lanternpost recovery withdraw"`, moment(entry.RecoveryFrom))
	}
	if u, err := w.Source.Usage(ctx); err != nil {
		r.alert(Unknown, "", "could not find out how much of the quota is left: %v", err)
	} else if u.QuotaBytes > 0 && u.Bytes >= u.QuotaBytes/100*nearlySpent {
		r.alert(Quota, "", `%s of the quota of %s are used; run "lanternpost gc", or have the quota raised`, humanize.IBytes(uint64(u.Bytes)), humanize.IBytes(uint64(u.QuotaBytes)))
	}
}

func moment(t time.Time) string { return t.UTC().Format("2006-01-02 15:04 MST") }

// lookAtOrders gives one alert for each name that has new orders.
func (w *Watcher) lookAtOrders(ctx context.Context, r *Report) {
	orders, err := w.Source.Orders(ctx)
	if err != nil {
		r.alert(Unknown, "", "could not find out all the orders to delete or prune: %v", err)
		r.orders = slices.Clone(w.state.Orders)
	}
	told := make(map[string]bool)
	for _, o := range orders {
		if o.Spare || slices.ContainsFunc(w.Ignore, func(prefix string) bool { return shelf.HasPrefix(o.Name, prefix) }) {
			continue
		}
		id := fmt.Sprintf("%+q %v %v %v %v", o.Name, o.Revision, o.Writer, o.Chunks, o.Needed)
		r.orders, r.Waiting = append(r.orders, id), r.Waiting+1
		if _, old := slices.BinarySearch(w.state.Orders, id); !old && (!told[o.Name] || o.Needed) {
			told[o.Name] = true
			r.alert(Order, shelf.Shown(o.Name), `%s; if that is not meant, run "lanternpost cancel"`, describe(o))
		}
	}
	slices.Sort(r.orders)
	r.orders = slices.Compact(r.orders)
}

func describe(o client.Order) string {
	what, when := "deleted it", "it can be erased from "+moment(o.Due.Std())
	switch {
	case o.Needed:
		what = fmt.Sprintf("deleted %d chunks that it STILL NEEDS", o.Chunks)
	case o.Chunks > 0:
		what = fmt.Sprintf("deleted %d of its chunks", o.Chunks)
	case !o.KeepFrom.IsZero():
		what = fmt.Sprintf("pruned its revisions before %v", o.KeepFrom)
	}
	if o.Void {
		when = "that order is void and erases nothing"
	}
	return fmt.Sprintf("the key %s has %s, and %s", o.Writer.Short(), what, when)
}
