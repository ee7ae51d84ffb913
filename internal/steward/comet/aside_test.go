package comet

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

// A variant is a machine with other rules, or with a bug.
type variant struct {
	scale
	panics bool
}

func (m *variant) Apply(b Block) Outcome {
	if m.panics {
		panic("index out of range")
	}
	outcome := m.scale.Apply(b)
	outcome.State[0] = 1
	return outcome
}

// stopAll stops a quartet that has agreed on some blocks, and returns what each steward would start with.
func (q *quartet) stopAll() (configs []Config, height int64) {
	for seat := range q.engines {
		q.stop[seat]()
		e := q.engines[seat].Load()
		configs, height = append(configs, Config{Dir: e.Dir}), e.Height()
	}
	return configs, height
}

func (q *quartet) goesOnFrom(height int64, configs []Config) {
	q.Helper()
	for seat, c := range configs {
		q.start(seat, c)
	}
	if err := q.sync(0, time.Minute); err != nil || q.engines[0].Load().Height() <= height {
		q.Fatalf("the ledger does not go on from block %d: %v%v", height, err, q)
	}
}

func TestStewardsWithOtherRulesStopAndKeepTheirLedgers(t *testing.T) {
	for name, panics := range map[string]bool{"another outcome": false, "a panic": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			q := settle(t)
			configs, height := q.stopAll()
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			for seat, c := range configs {
				c.Identity, c.Listen, c.Verifier = q.net.Stewards[seat], q.net.Genesis.Stewards[seat].Consensus, q.net.Verifier()
				c.Caller, c.Now, c.Log = quartetLine{q, c.Identity.Key()}, time.Now, slog.New(slog.DiscardHandler)
				c.Checked = func() { t.Errorf("steward %d is told to sign what it has made of the blocks", seat) }
				q.engines[seat].Store(New(c, &variant{panics: panics}))
			}
			var running sync.WaitGroup
			for seat, c := range configs {
				running.Go(func() {
					if err := q.engines[seat].Load().Run(ctx); !errors.Is(err, ErrOtherRules) {
						t.Errorf("steward %d ends with %v", seat, err)
					}
					if _, err := os.Stat(filepath.Join(c.Dir, asideName)); err == nil {
						t.Errorf("steward %d has set its ledger aside", seat)
					}
				})
			}
			if running.Wait(); !t.Failed() {
				q.goesOnFrom(height, configs)
			}
		})
	}
}

func TestStewardsThatHaveAllSetTheirDataAsideTakeItBack(t *testing.T) {
	t.Parallel()
	q := settle(t)
	configs, height := q.stopAll()
	for seat, c := range configs {
		// An earlier release then ran on empty data, and may have set that aside too.
		err := errors.Join(setAside(c), os.Mkdir(filepath.Join(c.Dir, "data"), 0o700), setAside(c))
		d, openErr := openDisk(Config{Dir: c.Dir, Identity: q.net.Stewards[seat], Log: slog.New(slog.DiscardHandler)}, new(checkpoint), func(error) {})
		if err := errors.Join(err, openErr); err != nil {
			t.Fatal(err)
		}
		d.close()
	}
	q.goesOnFrom(height, configs)
}
