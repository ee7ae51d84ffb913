package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/common/model"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func period(d time.Duration) string { return model.Duration(d).String() }

// A retention is a length of time in which "m" is refused, since it means minutes and is likely to be meant for months.
type retention time.Duration

func (r *retention) UnmarshalText(text []byte) error {
	d, err := model.ParseDuration(string(text))
	if *r = retention(d); err != nil || bytes.ContainsRune(text, 'm') {
		return fmt.Errorf("bad retention %q: want a whole number with s, h, d, w or y, such as 180d for six months", text)
	}
	return nil
}

type recoveryFlag struct {
	// RecoveryKey acts with the collection's recovery key. It gains no speed. It is off because that key is kept offline. Give it when
	// the owner's key is lost or stolen, or an erasure must not wait. See journal/retention.md.
	RecoveryKey string `path:"in" placeholder:"FILE" help:"The file with the collection's recovery key."`
}

// connect runs f with a client that signs with the recovery key, or with the home's own if none was named.
func (r recoveryFlag) connect(ctx context.Context, g *globals, f func(*client.Client) error) error {
	if r.RecoveryKey == "" {
		return g.connect(f)
	}
	key, collection, err := home.RecoveryKey(r.RecoveryKey)
	if err != nil {
		return err
	} else if g.Collection != nil && *g.Collection != collection {
		return badInput("that recovery key is for the collection %v", collection)
	}
	return g.dial(func(c *client.Client) error {
		if c.Collection() != collection {
			if _, err := c.Registration(ctx); err == nil {
				return badInput("that recovery key is not for this home's collection, but for %v; if you mean that one, give it with --collection", collection)
			} else if !errors.Is(err, client.ErrAbsent) {
				return err
			}
		}
		c, err := c.In(collection).WithRecoveryKey(ctx, key)
		if err != nil {
			return err
		}
		return f(c)
	})
}

// insist is connect for what only the recovery key may do.
func (r recoveryFlag) insist(ctx context.Context, g *globals, f func(*client.Client) error) error {
	if r.RecoveryKey == "" {
		return badInput("this needs the collection's recovery key: give --recovery-key FILE")
	}
	return r.connect(ctx, g, f)
}

const keepOffline = "move it off this machine and keep it safe: it can replace a lost or stolen key, but whoever has it can also erase the collection at once"

func (g *globals) warnOfRecoveryKey() {
	if dir, _, err := g.openHome(); err == nil {
		if _, err := os.Stat(home.RecoveryPath(dir)); err == nil {
			warn("the recovery key is still in %s; %s", home.RecoveryPath(dir), keepOffline)
		}
	}
}

// register gives a collection that is new a recovery key, which it writes to a file first. It reports whether it has.
func register(ctx context.Context, c *client.Client, invitation, keyPath string, retention *time.Duration) (used, guarded bool, _ error) {
	var isNew bool
	ask := func() error {
		_, err := c.Registration(ctx)
		if isNew = errors.Is(err, client.ErrAbsent); !isNew {
			return err
		}
		level, err := c.Network().Level(ctx)
		guarded = level >= int(record.Level7)
		return err
	}
	// The stewards may be starting, or changing.
	until, bounded := ctx.Deadline()
	if !bounded {
		until = time.Now().Add(client.DefaultTimeout)
	}
	err := ask()
	for ; errors.Is(err, client.ErrRefused) && ctx.Err() == nil && time.Until(until) > time.Second; err = ask() {
		time.Sleep(100 * time.Millisecond)
	}
	if err != nil {
		return false, false, err
	} else if !isNew && retention != nil {
		return false, false, badInput(`the collection is registered already; "lanternpost recovery retention" changes its retention`)
	}
	o := client.RegisterOptions{Retention: retention}
	_, absent := os.Stat(keyPath)
	if guarded {
		key, err := home.MakeRecoveryKey(keyPath, c.Collection())
		if err != nil {
			return false, false, err
		}
		o.RecoveryKey = key.Key()
	}
	used, err = c.Register(ctx, invitation, o)
	if guarded && absent != nil && errors.Is(err, client.ErrForbidden) {
		if _, again := c.Registration(ctx); errors.Is(again, client.ErrAbsent) {
			_ = os.Remove(keyPath)
		}
	}
	return used, guarded, err
}

type recoveryCommand struct {
	Show         recoveryShowCommand `cmd:"" default:"1" help:"Show the collection's owner, recovery key and retention."`
	Add          recoveryAddCommand  `cmd:"" help:"Make a recovery key for a collection that has none. It works after the retention."`
	Withdraw     withdrawCommand     `cmd:"" help:"Take back a recovery key that does not work yet."`
	ReplaceOwner replaceOwnerCommand `cmd:"" help:"Make this home's key the owner, in place of one that is lost or stolen."`
	Retention    retentionCommand    `cmd:"" help:"Change how long orders wait."`
}

type recoveryShowCommand struct{}

func (*recoveryShowCommand) Run(ctx context.Context, g *globals) error {
	return g.call(ctx, g.printRegistration)
}

func (g *globals) printRegistration(ctx context.Context, c *client.Client) error {
	r, err := c.Registration(ctx)
	if err != nil {
		return err
	}
	key := r.RecoveryKey.String()
	if r.RecoveryKey == (proof.Key{}) {
		key = `none; "lanternpost recovery add" makes one`
	} else if time.Now().Before(r.RecoveryFrom) {
		key += ", from " + moment(r.RecoveryFrom)
	}
	lines := []string{"collection\t" + c.Collection().String(), "owner\t" + r.Owner.String(), "recovery key\t" + key, "retention\t" + period(r.Retention)}
	return g.print(struct {
		Collection proof.Key `json:"collection"`
		Owner      proof.Key `json:"owner"`
		Key        proof.Key `json:"recovery_key,omitzero"`
		From       time.Time `json:"recovery_from,omitzero"`
		Retention  float64   `json:"retention_seconds"`
	}{c.Collection(), r.Owner, r.RecoveryKey, r.RecoveryFrom.UTC(), r.Retention.Seconds()}, "%s", columns(lines))
}

// warnOfNewRecoveryKey tells of a recovery key that waits, since a thief may have added it.
func warnOfNewRecoveryKey(r client.Registration) (waits bool) {
	if waits = time.Now().Before(r.RecoveryFrom); waits {
		warn(`the recovery key %s has been added, and works from %s; if it is not yours, run "lanternpost recovery withdraw"`, r.RecoveryKey.Short(), moment(r.RecoveryFrom))
	}
	return waits
}

type recoveryAddCommand struct {
	File string `arg:"" path:"key" optional:"" help:"Where to write the key, such as a memory stick. By default, recovery.key in the home."`
}

func (cmd *recoveryAddCommand) Run(ctx context.Context, g *globals) error {
	dir, _, err := g.openHome()
	if err != nil {
		return err
	}
	owner, err := home.Identity(dir)
	if err != nil {
		return err
	}
	return g.call(ctx, func(ctx context.Context, c *client.Client) error {
		switch r, err := c.Registration(ctx); {
		case err != nil:
			return err
		case r.Owner != owner.Key():
			return fmt.Errorf("%w: only a collection's owner may do that", client.ErrForbidden)
		case r.RecoveryKey != proof.Key{} && time.Now().After(r.RecoveryFrom):
			return badInput("the collection has the recovery key %v, which no key can change", r.RecoveryKey)
		}
		path := cmp.Or(cmd.File, home.RecoveryPath(dir))
		key, err := home.MakeRecoveryKey(path, c.Collection())
		if err == nil {
			err = c.SetRecoveryKey(ctx, key.Key())
		}
		if err != nil {
			return err
		}
		warn("the recovery key is in %s; %s", path, keepOffline)
		return g.printRegistration(context.WithoutCancel(ctx), c)
	})
}

type withdrawCommand struct{}

func (*withdrawCommand) Run(ctx context.Context, g *globals) error {
	return g.connect(g.thenShow(ctx, func(ctx context.Context, c *client.Client) error { return c.SetRecoveryKey(ctx, proof.Key{}) }))
}

// thenShow returns a function that changes a collection's entry, and prints it.
func (g *globals) thenShow(ctx context.Context, change func(context.Context, *client.Client) error) func(*client.Client) error {
	return func(c *client.Client) error {
		bounded, cancel := g.bound(ctx)
		defer cancel()
		if err := change(bounded, c); err != nil {
			return err
		}
		return g.printRegistration(ctx, c)
	}
}

type replaceOwnerCommand struct{ recoveryFlag }

func (cmd *replaceOwnerCommand) Run(ctx context.Context, g *globals) error {
	var keyIsNew bool
	if genesis, err := g.genesis(); err == nil { // or to connect fails too
		dir, err := g.homeDir(genesis)
		keyIsNew = err == nil && !home.HasKey(dir)
	}
	return cmd.insist(ctx, g, g.thenShow(ctx, func(ctx context.Context, c *client.Client) error {
		dir, _, err := g.openHome()
		if err != nil {
			return err
		}
		owner, err := home.Identity(dir)
		if err != nil {
			return err
		}
		if _, err := c.In(owner.Key()).Registration(ctx); err == nil {
			return badInput("this home's key has registered a collection, and the new owner needs a new key; give --home with a new folder, and --genesis")
		} else if !errors.Is(err, client.ErrAbsent) {
			return err
		}
		before, err := c.Registration(ctx)
		if err != nil {
			return err
		}
		again := before.Owner == owner.Key()
		if _, grant, _ := home.Collection(dir); grant != nil && !again {
			return badInput("this home's key has taken a collection over already, and the new owner needs a new key; give --home with a new folder, and --genesis")
		}
		failure := archive.New(c, g.timeout()).ReplaceOwner(ctx, owner.Key(), keyIsNew)
		if failure != nil { // but the ledger may have the change, and then no other home can write
			if now, err := c.Registration(context.WithoutCancel(ctx)); err != nil || now.Owner != owner.Key() {
				return failure
			}
			failure = fmt.Errorf("this home is now the owner, and can make room if that is lacking; then run this again: %w", failure)
		}
		if err := home.SetGrant(dir, c.Collection(), c.OwnersGrant(owner.Key())); err != nil {
			return err
		}
		if !again {
			warn(`the former owner and %d writers are revoked, and their orders are void; "lanternpost cancel --by %v --since TIME" brings back what that key has deleted or hidden since it was stolen`, len(before.Writers), before.Owner)
		}
		return cmp.Or(home.SetCollection(dir, c.Collection()), failure)
	}))
}

type retentionCommand struct {
	Period retention `arg:"" help:"Such as 90d. It applies to the orders that are waiting, too."`
	recoveryFlag
}

func (cmd *retentionCommand) Run(ctx context.Context, g *globals) error {
	return cmd.insist(ctx, g, g.thenShow(ctx, func(ctx context.Context, c *client.Client) error {
		return c.SetRetention(ctx, time.Duration(cmd.Period))
	}))
}
