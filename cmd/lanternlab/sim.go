package main

import (
	"fmt"
	"io"
	"maps"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"lanternpost.org/lanternpost/internal/lab/sim"
)

type simCommand struct {
	Seeds *int    `help:"How many seeds to simulate (default 1000, or 1 with --seed)." placeholder:"N"`
	Seed  *uint64 `help:"The first seed. Alone, it replays that run and tells its story on stderr. With --seeds, it picks a range, so that a long run can be split." placeholder:"S"`

	// Contest judges progress while liars go on lying, which the older runs do not. Contests caught all ten bugs that were planted
	// again. They are a second kind of run, since the older ones judge safety far beyond f, and changing those would change what
	// their seeds mean. One takes about 0.45 s of a core, against 0.2. Run both kinds after a change to the protocol. See
	// journal/contests.md.
	Contest bool `xor:"kind" help:"Play contests, in which up to f members lie at random all the way and every honest call must succeed."`
	// Sweeps judges gc, which the other runs never start. It is a kind of its own for the same reason. Run it after a change to orders or to gc.
	// See journal/freeing-space.md.
	Sweeps bool `xor:"kind" help:"Play sweeps, in which gc races with writers who add, delete, prune and cancel."`
}

func (c *simCommand) Run(out *output) error {
	first, count := uint64(1), 1000
	if c.Seed != nil {
		first = *c.Seed
	}
	if c.Seeds != nil {
		count = *c.Seeds
	}
	play := sim.Replay
	if c.Contest {
		play = sim.Contest
	} else if c.Sweeps {
		play = sim.Sweeps
	}
	var result sim.Result
	switch {
	case count < 1:
		return usageError{fmt.Errorf("--seeds %d: want at least 1", count)}
	case c.Seed != nil && c.Seeds == nil:
		result = play(first, os.Stderr)
	default:
		signal.Reset(syscall.SIGINT, syscall.SIGTERM) // there is nothing to clean up, so let them end it
		result = sim.Run(play, first, count, simProgress(first, count))
	}
	err := out.print(map[string]any{
		"runs": result.Runs, "violations": len(result.Violations), "details": result.Violations, "events": result.Events,
	}, func(w io.Writer) {
		for _, event := range slices.Sorted(maps.Keys(result.Events)) {
			fmt.Fprintf(w, "%10d  %s\n", result.Events[event], event)
		}
		for _, v := range result.Violations {
			fmt.Fprintf(w, "seed %d: %s\n", v.Seed, v.Detail)
		}
		fmt.Fprintf(w, "%d runs, %d violations\n", result.Runs, len(result.Violations))
	})
	if err == nil && len(result.Violations) > 0 {
		return errFailed
	}
	return err
}

// simProgress tells stderr of each violation as it is found, and now and then of how
// far the run has come, so that one that is cut short still counts and can be resumed.
func simProgress(first uint64, count int) func(uint64, sim.Result) {
	const every = 30 * time.Second
	began, told, violations := time.Now(), time.Now(), 0
	return func(seed uint64, one sim.Result) {
		violations += len(one.Violations)
		for _, v := range one.Violations {
			fmt.Fprintf(os.Stderr, "seed %d: %s\n", v.Seed, v.Detail)
		}
		if time.Since(told) < every {
			return
		}
		told = time.Now()
		done := int(seed-first) + 1
		left := told.Sub(began) / time.Duration(done) * time.Duration(count-done)
		fmt.Fprintf(os.Stderr, "seeds %d to %d done, %d violations; %d to go, about %v\n",
			first, seed, violations, count-done, left.Round(time.Second))
	}
}
