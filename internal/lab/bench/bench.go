// Package bench measures what an operation costs on a small healthy network
// and, for comparison, what the same work costs etcd. docs/bench.md has the rules.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/lab/bench/work"
	"lanternpost.org/lanternpost/proof"
)

const (
	servers  = 7 // peers, or members of etcd
	stewards = 4
)

// Options are the flags of lanternlab bench.
type Options struct {
	// Against gives etcd's figures for the very same work. It measures, and gains nothing itself. It is off because it must build
	// etcd, which took 10 s cold on 32 cores. Give it to compare costs, on an idle machine and at least three times. See
	// journal/bench.md.
	Against  string        `enum:",etcd" default:"" placeholder:"etcd" help:"Give the same work to 7 etcd members too. This builds etcd, so it needs Go."`
	Ops      []work.Op     `enum:"put,get,get-first" default:"put,get,get-first" help:"What to measure."`
	Sizes    []int         `default:"4096,524288" help:"Block sizes, in bytes."`
	Duration time.Duration `default:"4s" help:"Longest time for each op at each size."`
	PutMiB   int64         `name:"put-mib" default:"512" help:"Most to put at each size. The disk needs about 7 times as much, and etcd twice that."`
	Clients  int           `default:"64" help:"How many clients, each making one call at a time."`
	Share    int           `default:"8" help:"How many clients share one pool of connections and checked proofs."`
	Dir      string        `type:"existingdir" placeholder:"DIR" help:"Where to keep data meanwhile, if not in the temporary folder. It should be on a real disk."`
	// Profiles shows where the processors' time goes. Neither its gain nor its cost was measured. It is off because the figures do
	// not need it. Give it to look into a cost. No journal entry covers it.
	Profiles string `type:"path" placeholder:"DIR" help:"Write a CPU profile of the clients and of each peer here, for each op and size."`
}

// Validate refuses options that leave nothing to measure.
func (o *Options) Validate() error {
	if o.Duration <= 0 || o.PutMiB < 1 || o.Clients < 1 || o.Share < 1 || len(o.Ops) == 0 || len(o.Sizes) == 0 {
		return errors.New("--duration, --put-mib, --clients and --share must be positive, and --ops and --sizes not empty")
	}
	for i, size := range o.Sizes {
		if size < 1 || size > proof.MaxBlockBytes || slices.Contains(o.Sizes[:i], size) {
			return fmt.Errorf("--sizes: want different sizes from 1 to %d bytes", proof.MaxBlockBytes)
		}
	}
	return nil
}

// Run measures one system after the other, and tells progress what it is doing.
// The program must call node.Intercept.
func Run(ctx context.Context, o Options, progress io.Writer) (Results, error) {
	dir, err := os.MkdirTemp(o.Dir, "lanternlab-bench-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	plan := work.Plan{
		Ops: o.Ops, Sizes: o.Sizes, Duration: o.Duration, PutBytes: o.PutMiB << 20,
		Clients: o.Clients, Share: min(o.Share, o.Clients),
	}

	var etcd string
	if o.Against != "" {
		fmt.Fprintln(progress, "building etcd")
		if etcd, err = buildEtcd(ctx, filepath.Join(dir, "source")); err != nil {
			return nil, err
		}
	}
	var results Results
	measure := func(system string, run func(dir string) ([]work.Sample, error)) error {
		fmt.Fprintln(progress, "measuring", system)
		dir := filepath.Join(dir, system)
		defer os.RemoveAll(dir)
		samples, err := run(dir)
		if err != nil {
			if ctx.Err() == nil {
				printLogs(progress, dir)
			}
			return fmt.Errorf("%s: %w", system, err)
		}
		for _, s := range samples {
			if s.Misses > 0 {
				fmt.Fprintf(progress, "%s: %d calls of %s %d failed, as with: %s\n", system, s.Misses, s.Op, s.Size, s.Failure)
			}
			results = append(results, newResult(system, plan, s))
		}
		return nil
	}
	err = measure("lanternpost", func(dir string) ([]work.Sample, error) {
		return measureLanternpost(ctx, dir, o.Profiles, plan)
	})
	if err == nil && etcd != "" {
		err = measure("etcd", func(dir string) ([]work.Sample, error) { return measureEtcd(ctx, etcd, dir, plan) })
	}
	return results, err
}

// printLogs shows how each server's log ends, since it is about to be deleted.
func printLogs(w io.Writer, dir string) {
	const tailBytes = 600
	paths, _ := filepath.Glob(filepath.Join(dir, "logs", "*"))
	for _, path := range paths {
		if log, _ := os.ReadFile(path); len(log) > 0 {
			fmt.Fprintf(w, "the end of %s:\n%s\n", filepath.Base(path), log[max(0, len(log)-tailBytes):])
		}
	}
}
