package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"lanternpost.org/lanternpost/internal/lab/fleet"
	"lanternpost.org/lanternpost/internal/lab/load"
	"lanternpost.org/lanternpost/internal/lab/run"
	"lanternpost.org/lanternpost/internal/lab/scenario"
)

type runCommand struct {
	Scenario string `arg:"" help:"A scenario file, or a built-in name such as smoke; \"lanternlab scenario\" lists them."`
	Seed     uint64 `default:"1" help:"Decides keys, calls and the victims of faults, and with a wan the first seats."`
	// Trace puts the same recorded calls to any network. The gain was not measured. It is off because it needs a file, and a
	// scenario has its own load. Give it to replay a particular load. No journal entry covers it; docs/lab.md has the format.
	Trace   string           `placeholder:"CSV" help:"Replay these calls in place of the scenario's load."`
	Readers scenario.Readers `placeholder:"KIND" help:"Use warm, cold, returning or routeless readers in place of the scenario's."`
	Cores   int              `placeholder:"N" help:"Size the scenario for so many cores a machine (default: this one's)."`
	Out     string           `placeholder:"DIR" help:"Where to leave the history, the figures and, if the run fails, the logs (default: a new temporary folder)."`
	Dir     string           `placeholder:"DIR" help:"Where the nodes keep their data (default: a temporary folder, removed at the end)."`
	// DiskGB leaves room for others on a shared disk. It gains nothing itself, and is off because smaller seats make an easier run.
	// Give it where the disk is not the lab's alone, as .ci/run does. See journal/yardstick.md.
	DiskGB float64 `name:"disk-gb" placeholder:"N" help:"Size the seats that a scenario fills so that the run takes at most this much disk (default: three quarters of what is free)."`
	// Profiles shows where the processors' time goes. Neither its gain nor its cost was measured. It is off because a run is judged
	// without it. Give it to look into a cost. No journal entry covers it.
	Profiles string `placeholder:"DIR" type:"path" help:"Write CPU profiles of every process during the load."`
	// Watch shows when each phase of a run ended, and what the machines did meanwhile. It is off because it counts whatever else
	// the machine does, and profiles some processes all the time. Give it when the machines are the run's alone. See journal/where-the-time-goes.md.
	Watch bool `help:"Record the run's phases and the machine's counters in --out, for lanternlab time."`
	// Untimed lets a run on real packets check correctness on a busy machine, where its delay line is late. It is off because such
	// a run measures the machine. Give it when the figures are not wanted, as .ci/run does. See journal/yardstick.md.
	Untimed bool `help:"Judge only correctness: a run whose delay line was late still gives no figures, but does not fail for that."`

	Share fleet.Share `group:"Many machines" default:"0/1" placeholder:"I/N" help:"Run the I'th of N shares, counting from 0."`
	Hosts []string    `group:"Many machines" help:"The machine of each share, in order."`
	// Outside lets a machine's power or links be cut without losing the record of the calls. The gain was not measured. It is off
	// because it needs further machines, and the scenario's own faults and liars cannot reach those nodes. Give it for real faults.
	// No journal entry covers the flag; see docs/lab.md.
	Outside []string `group:"Many machines" help:"Leave the nodes to lanternlab host on these machines, where real faults can reach them."`
	// StewardsApart keeps the stewards from fighting peers for the processor. The gain was not measured. It is off because it takes
	// a machine for each. Give it with many peers to a machine. No journal entry covers it; see docs/lab.md.
	StewardsApart bool `group:"Many machines" help:"Give each steward one of the first machines to itself."`
	// Callers lets the clients keep fast links while the peers' are shaped from outside. The gain was not measured. It is off
	// because it takes machines that run no node. Give it when each peer has a shaped machine. No journal entry covers it; see
	// docs/lab.md.
	Callers int           `group:"Many machines" placeholder:"N" help:"Make all the calls from the last N machines, and run no node on them."`
	Start   int64         `group:"Many machines" placeholder:"UNIXTIME" help:"The load starts once every machine has stored its blocks, and no sooner than this."`
	Port    int           `group:"Many machines" default:"4000" help:"The first port to use on each machine."`
	Skew    time.Duration `group:"Many machines" default:"100ms" help:"How far apart the machines' clocks may be."`
	// HistoryMiB bounds the history, which for ten minutes at 68,000 calls a second would be 2.7 GB (calculated). It is off because
	// the checker then judges only the sampled blocks. Give it when a run is too large to record whole. See journal/lab.md.
	HistoryMiB float64 `group:"Many machines" name:"history-mib" placeholder:"N" help:"Record only a sample of blocks, chosen to make about so much history in all."`
}

func (c *runCommand) Run(ctx context.Context, out *output) error {
	o, err := c.options()
	if err != nil {
		return usageError{err}
	}
	if o.Out == "" {
		if o.Out, err = os.MkdirTemp("", "lanternlab-"+o.Scenario.Name+"-"); err != nil {
			return err
		}
	}
	if o.Dir == "" {
		if o.Dir, err = os.MkdirTemp("", "lanternlab-nodes-"); err != nil {
			return err
		}
		defer os.RemoveAll(o.Dir)
	}
	defer spareTheLoadFromGC()()

	err = run.Share(ctx, o)
	if err == nil && c.Share.N > 1 {
		return out.print(map[string]string{"out": o.Out}, func(w io.Writer) {
			fmt.Fprintf(w, "share %d is in %s; gather all %d and run lanternlab merge\n", c.Share.I, o.Out, c.Share.N)
		})
	}
	if err == nil {
		err = merge(out, o.Out, o.Out)
	}
	if err != nil && c.Dir == "" {
		keepLogs(o)
	}
	return err
}

// keepLogs copies the nodes' logs out of a folder that is about to be removed.
func keepLogs(o run.Options) {
	kept := filepath.Join(o.Out, "logs")
	if os.CopyFS(kept, os.DirFS(filepath.Join(o.Dir, "logs"))) == nil {
		o.Log.Info("the nodes' logs are kept", "in", kept)
	}
}

func (c *runCommand) options() (o run.Options, err error) {
	o = run.Options{
		Seed: c.Seed, Cores: cmp.Or(c.Cores, runtime.GOMAXPROCS(0)), Dir: c.Dir, Out: c.Out, Profiles: c.Profiles, Untimed: c.Untimed, Watch: c.Watch,
		Fleet: fleet.Fleet{Share: c.Share, Hosts: c.Hosts, FirstPort: c.Port, Callers: c.Callers}, Outside: c.Outside,
		DiskBytes: int64(c.DiskGB * 1e9), HistoryBytes: int64(c.HistoryMiB * (1 << 20)), Log: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	}
	if c.Start != 0 {
		o.Start = time.Unix(c.Start, 0)
	}
	switch {
	case o.Cores < 1 || o.HistoryBytes < 0 || o.DiskBytes < 0:
		return o, errors.New("--cores, --disk-gb and --history-mib must be positive")
	case len(c.Outside) > 0 && c.Start == 0:
		return o, errors.New("--outside needs --start")
	case len(c.Hosts) > 0 && len(c.Hosts) != c.Share.N || c.Share.N > 1 && (len(c.Hosts) == 0 || c.Start == 0):
		return o, fmt.Errorf("a run in %d shares needs as many --hosts, and --start", c.Share.N)
	case c.Share.N > 1:
		o.Skew = c.Skew
	}
	if o.Scenario, err = scenario.Open(c.Scenario); err != nil {
		return o, err
	}
	o.Scenario.Load.Readers = cmp.Or(c.Readers, o.Scenario.Load.Readers)
	if o.Scenario.Network.ReplaceEvicted && len(c.Hosts)+len(c.Outside) > 0 {
		return o, errors.New("a scenario with replace_evicted runs on one machine")
	}
	if c.StewardsApart {
		o.Fleet.Apart = o.Scenario.Network.Stewards
		if o.Fleet.Apart >= c.Share.N || len(c.Outside) > 0 || c.Trace != "" {
			return o, errors.New("--stewards-apart needs more machines than stewards, and neither --outside nor --trace")
		}
	}
	if c.Callers < 0 || c.Callers > 0 && (c.Callers >= c.Share.N-o.Fleet.Apart || len(c.Outside) > 0 || c.Trace != "") {
		return o, errors.New("--callers must leave a machine for the peers, and goes with neither --outside nor --trace")
	}
	if c.Trace == "" {
		return o, nil
	}
	file, err := os.Open(c.Trace)
	if err != nil {
		return o, err
	}
	defer file.Close()
	o.Trace, err = load.ReadTrace(file)
	return o, err
}

// spareTheLoadFromGC makes collections rare in this process, which stands in for
// thousands of readers who would not all pause together. The ballast is never
// touched, so it takes no memory itself.
func spareTheLoadFromGC() (release func()) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(200)
	}
	ballast := make([]byte, min(runtime.GOMAXPROCS(0), 32)*(32<<20))
	return func() { runtime.KeepAlive(ballast) }
}

type hostCommand struct {
	Scenario string      `arg:"" help:"The run's scenario."`
	Share    fleet.Share `required:"" placeholder:"I/N" help:"Run the I'th of N shares of the nodes, counting from 0."`
	Hosts    []string    `required:"" help:"The run's --outside."`
	Start    int64       `required:"" placeholder:"UNIXTIME" help:"The run's --start."`
	Dir      string      `required:"" placeholder:"DIR" help:"Where the nodes keep their data."`
	Seed     uint64      `default:"1" help:"The run's --seed."`
	Cores    int         `placeholder:"N" help:"The run's --cores."`
	Port     int         `default:"4000" help:"The run's --port."`
}

func (c *hostCommand) Run(ctx context.Context) error {
	same := runCommand{Scenario: c.Scenario, Share: c.Share, Hosts: c.Hosts, Start: c.Start, Dir: c.Dir, Seed: c.Seed, Cores: c.Cores, Port: c.Port}
	o, err := same.options()
	if err != nil {
		return usageError{err}
	}
	return run.Host(ctx, o)
}

type mergeCommand struct {
	Dirs []string `arg:"" name:"dir" type:"existingdir" help:"Folders in or below which the shares' --out folders are. The merged history goes in the first."`
}

func (c *mergeCommand) Run(out *output) error { return merge(out, c.Dirs[0], c.Dirs...) }

func merge(out *output, into string, dirs ...string) error {
	result, err := run.Merge(into, dirs...)
	if err != nil {
		return err
	}
	if err := out.print(result, result.Print); err != nil || result.Passed() {
		return err
	}
	return errFailed
}

type scenarioCommand struct {
	Name string `arg:"" optional:"" help:"The scenario to print."`
}

func (c *scenarioCommand) Run(out *output) error {
	if c.Name == "" {
		names := scenario.Builtins()
		return out.print(names, func(w io.Writer) { fmt.Fprintln(w, strings.Join(names, "\n")) })
	}
	text, err := scenario.Text(c.Name)
	if err != nil {
		return usageError{err}
	}
	return out.print(string(text), func(w io.Writer) { w.Write(text) })
}
