package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/notify"
	"lanternpost.org/lanternpost/internal/app/watch"
	"lanternpost.org/lanternpost/internal/storage/home"
	"lanternpost.org/lanternpost/proof"
)

const (
	// maxAlertsSent keeps a message within what mail servers and chat hooks take.
	maxAlertsSent = 100
	// resendAfter is the wait for another round, when the news of one could not be delivered.
	resendAfter = 15 * time.Minute
)

// None of these flags gains speed. Each is off because only the operator knows where news should go, and which orders are routine. See journal/watching.md.
type watchCommand struct {
	Notify []string      `env:"LANTERNPOST_NOTIFY" sep:" " placeholder:"URL" help:"Where to send the news of each round: https://HOST/PATH, or smtp://USER:PASSWORD@HOST:PORT?from=ADDRESS&to=ADDRESS. May be repeated."`
	Alive  []string      `env:"LANTERNPOST_ALIVE" sep:" " placeholder:"URL" help:"Send the sign of life, when all is well, here and not to --notify. May be repeated."`
	Ignore []string      `sep:"none" placeholder:"P" help:"Do not report orders on names that begin with this, such as a backup program's locks. May be repeated."`
	Every  time.Duration `default:"24h" placeholder:"24h" help:"The time from one round to the next (default: 24h)."`
	Once   bool          `help:"Do one round, and exit: with 8 for a loss, 10 for another alert, or 4 if it only could not find out."`
}

// A watched is the [watch.Source] of a client's collection.
type watched struct {
	*client.Client
	g *globals
}

// Each call has an archive of its own, so that nothing is remembered from the last round.
func (w watched) archive() *archive.Archive { return archive.New(w.Client, w.g.timeout()) }

func (w watched) Orders(ctx context.Context) ([]client.Order, error) { return w.archive().Orders(ctx) }

func (w watched) Check(ctx context.Context, o archive.CheckOptions) (*archive.Report, error) {
	return w.archive().Check(ctx, w.Locator(), "", o)
}

func (w watched) Registration(ctx context.Context) (client.Registration, error) {
	return thrice(ctx, w.g, w.Client.Registration)
}

func (w watched) Usage(ctx context.Context) (client.Usage, error) {
	return thrice(ctx, w.g, w.Client.Usage)
}

// thrice asks the stewards again if they are only a moment late, since nobody should be woken for that.
func thrice[T any](ctx context.Context, g *globals, ask func(context.Context) (T, error)) (answer T, err error) {
	for try := 1; ; try++ {
		bounded, cancel := g.bound(ctx)
		answer, err = ask(bounded)
		if cancel(); !errors.Is(err, client.ErrRefused) || try == 3 || !sleep(ctx, time.Second) {
			return answer, err
		}
	}
}

// sleep reports whether the time has passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

func targetsOf(flag string, addresses []string) (targets []notify.Target, _ error) {
	for _, address := range addresses {
		target, err := notify.Parse(address)
		if err != nil {
			return nil, badInput("%s: %w", flag, err)
		}
		targets = append(targets, target)
	}
	return targets, nil
}

func (cmd *watchCommand) Run(ctx context.Context, g *globals) error {
	alarms, err := targetsOf("--notify", cmd.Notify)
	signs, bad := targetsOf("--alive", cmd.Alive)
	switch {
	case err != nil || bad != nil:
		return errors.Join(err, bad)
	case slices.Contains(cmd.Ignore, ""):
		return badInput("--ignore is empty, and would leave out every order")
	case cmd.Every < time.Second:
		return badInput("--every must be at least 1s")
	case len(signs) == 0:
		signs = alarms
	}
	debug.SetMemoryLimit(transferHeapBytes)
	return g.connect(func(c *client.Client) error {
		source := watched{c, g}
		if entry, err := source.Registration(ctx); errors.Is(err, client.ErrAbsent) {
			return badInput("the collection %v is not registered in this network", c.Collection())
		} else if err == nil && !cmd.Once && entry.Retention < 2*cmd.Every {
			warn("an order can be carried out after %s, so a round every %s may come too late; give a shorter --every", period(entry.Retention), period(cmd.Every))
		}
		dir, _, err := g.openHome()
		if err != nil {
			return err
		}
		w := &watch.Watcher{Source: source, Dir: filepath.Join(dir, "watch", c.Collection().String()), Ignore: cmd.Ignore, Now: time.Now}
		lock, err := home.Lock(w.Dir)
		if err != nil {
			return err
		}
		defer lock.Close()
		send := func(r *watch.Report) (err error) {
			targets := alarms
			if len(r.Alerts) == 0 {
				targets = signs
			}
			for _, target := range targets {
				err = errors.Join(err, target.Send(ctx, newsOf(c.Collection(), r)))
			}
			return err
		}
		if cmd.Once {
			return watchOnce(ctx, g, w, c.Collection(), send)
		} else if len(alarms) == 0 {
			warn("without --notify, alerts only go to this log")
		}
		cmd.watchForGood(ctx, g.logger(slog.LevelInfo), w, send)
		return nil
	})
}

func watchOnce(ctx context.Context, g *globals, w *watch.Watcher, collection proof.Key, send func(*watch.Report) error) error {
	r, err := w.Round(ctx, nil, func(r *watch.Report) error {
		return errors.Join(g.print(r, "%s", textOf(collection, r, len(r.Alerts))), send(r))
	})
	has := func(kind watch.Kind) bool {
		return slices.ContainsFunc(r.Alerts, func(a watch.Alert) bool { return a.Kind == kind })
	}
	switch {
	case ctx.Err() != nil:
		return errors.New("interrupted; run the same command again to resume")
	case has(watch.Lost):
		return errors.Join(errLost, err)
	case has(watch.Order), has(watch.RecoveryKey), has(watch.Quota):
		return errors.Join(fmt.Errorf("%w for the owner to act", errOrdersWait), err)
	case has(watch.Unknown):
		return errors.Join(fmt.Errorf("%w: could not find out whether all is well", client.ErrRefused), err)
	}
	return err
}

func (cmd *watchCommand) watchForGood(ctx context.Context, log *slog.Logger, w *watch.Watcher, send func(*watch.Report) error) {
	log.Info("watching", "every", cmd.Every, "folder", w.Dir)
	for wait := time.Duration(0); sleep(ctx, wait); {
		began := time.Now()
		_, err := w.Round(ctx, send, func(r *watch.Report) error {
			for _, a := range r.Alerts[:min(len(r.Alerts), maxAlertsSent)] {
				log.Warn("alert", "kind", a.Kind, "name", a.Name, "detail", a.Detail)
			}
			log.Info("round ended", "alerts", len(r.Alerts), "checked", r.Checked, "orders", r.Waiting)
			return send(r)
		})
		if wait = max(cmd.Every-time.Since(began), cmd.Every/10); err != nil && ctx.Err() == nil {
			wait = min(wait, resendAfter)
			log.Error("the round will be done again", "after", wait, "error", err)
		}
	}
}

// headlineOf counts the alerts of each kind.
func headlineOf(collection proof.Key, r *watch.Report) string {
	var counts []string
	for from, to := 0, 1; to <= len(r.Alerts); to++ {
		if kind := r.Alerts[from].Kind; to == len(r.Alerts) || r.Alerts[to].Kind != kind {
			counts, from = append(counts, fmt.Sprintf("%s %d", kind, to-from)), to
		}
	}
	if len(counts) == 0 {
		return fmt.Sprintf("collection %s: all is well", collection.Short())
	}
	return fmt.Sprintf("collection %s: ALERT: %s", collection.Short(), strings.Join(counts, ", "))
}

func textOf(collection proof.Key, r *watch.Report, most int) string {
	lines := []string{headlineOf(collection, r)}
	for _, a := range r.Alerts[:min(len(r.Alerts), most)] {
		lines = append(lines, fmt.Sprintf("%s: %s", strings.TrimSpace(string(a.Kind)+" "+printable(a.Name)), harmless(strings.ReplaceAll(a.Detail, "\n", "; "))))
	}
	if len(r.Alerts) > most {
		lines = append(lines, fmt.Sprintf(`and %d more; "lanternpost orders" and the log of fixity have them all`, len(r.Alerts)-most))
	}
	return strings.Join(append(lines, fmt.Sprintf("checked %d files or blocks; %d orders are waiting", r.Checked, r.Waiting)), "\n")
}

func newsOf(collection proof.Key, r *watch.Report) notify.Message {
	text := textOf(collection, r, maxAlertsSent)
	return notify.Message{Subject: "Lanternpost " + headlineOf(collection, r), Text: text, JSON: map[string]any{
		"collection": collection, "ok": len(r.Alerts) == 0, "text": text, "alerts": r.Alerts[:min(len(r.Alerts), maxAlertsSent)], "checked": r.Checked, "orders": r.Waiting,
	}}
}
