// Lanternlab puts a real Lanternpost network under load, liars and faults, and
// checks what its clients saw. See docs/lab.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"lanternpost.org/lanternpost/internal/lab/node"
)

// commands lists the subcommands. A Run method may take a context.Context and an *output.
type commands struct {
	JSON bool `help:"Print the result as JSON."`

	Run      runCommand      `cmd:"" help:"Start a network, put it under load and faults, and check the history."`
	Check    checkCommand    `cmd:"" help:"Check a recorded history against every promise."`
	Sim      simCommand      `cmd:"" help:"Run the protocol in a seeded simulator, against liars and faults."`
	Life     lifeCommand     `cmd:"" help:"Live through a week of volunteers' comings and goings, in virtual time with the public timers."`
	Capacity capacityCommand `cmd:"" help:"Seat a fleet of unequal disks with the ledger, and see how much of them can be used."`
	Year     yearCommand     `cmd:"" help:"Estimate what a year of churn costs 40,000 peers, with the shipped ledger and copying that takes time."`
	Bench    benchCommand    `cmd:"" help:"Measure what puts and gets cost on 7 healthy peers, and on etcd."`
	Host     hostCommand     `cmd:"" help:"Run a machine's nodes for a run with --outside, and resume them after a crash."`
	Merge    mergeCommand    `cmd:"" help:"Join the shares of a run on many machines into one result."`
	Time     timeCommand     `cmd:"" help:"Say where the time of a run with --watch went, even if it has not ended."`
	Forecast forecastCommand `cmd:"" help:"Extrapolate measured costs to 40,000 peers and 150 TB."`
	Scenario scenarioCommand `cmd:"" help:"List the built-in scenarios, or print one to start your own from."`
}

// errFailed ends a command that has already printed what went wrong.
var errFailed = errors.New("failed")

// A usageError is bad input, as opposed to a bad run.
type usageError struct{ error }

// An output prints results as the user asked.
type output struct{ json bool }

func (o *output) print(result any, forPeople func(io.Writer)) error {
	if !o.json {
		forPeople(os.Stdout)
		return nil
	}
	enc := json.NewEncoder(os.Stdout)
	enc.SetIndent("", "  ")
	return enc.Encode(result)
}

func main() {
	node.Intercept()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := execute(ctx, os.Args[1:])
	stop()
	if err != nil && err != errFailed {
		fmt.Fprintln(os.Stderr, "lanternlab:", err)
	}
	switch {
	case errors.As(err, new(usageError)):
		os.Exit(2)
	case err != nil:
		os.Exit(1)
	}
}

func execute(ctx context.Context, args []string) error {
	var c commands
	parser := kong.Must(&c, kong.Name("lanternlab"), kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Description("Load, liars, faults and a checker for Lanternpost. Exits with 1 on a violation or a failed run, and 2 on bad input."))
	command, err := parser.Parse(args)
	if err != nil {
		return usageError{fmt.Errorf("%w; try --help", err)}
	}
	return command.Run(&output{c.JSON})
}
