package load

import (
	"context"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/lab/history"
	"lanternpost.org/lanternpost/proof"
)

const retryPause = 250 * time.Millisecond

// Preload makes writes as fast as so many workers can, each until it is saved.
// It gives up when none has been for the length of patience.
func (d *Driver) Preload(ctx context.Context, ops iter.Seq[Op], workers int, patience time.Duration) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var lastSaved atomic.Int64
	lastSaved.Store(int64(time.Since(d.Origin)))
	parallel(ctx, ops, workers, func(op Op) {
		for ctx.Err() == nil {
			op.Due = time.Since(d.Origin)
			r := d.do(ctx, op)
			d.Report(r)
			if r.Outcome == history.OK {
				lastSaved.Store(int64(r.End))
				return
			}
			if r.End-time.Duration(lastSaved.Load()) > patience {
				cancel(fmt.Errorf("preload: nothing was saved for %v: %w", patience, r.Err))
			}
			time.Sleep(retryPause)
		}
	})
	return context.Cause(ctx)
}

// Warm reads each name through each network, off the record, so that routes
// are cached and connections open when the clock starts.
func (d *Driver) Warm(ctx context.Context, names iter.Seq[string], workers int) {
	ctx, cancel := context.WithTimeout(ctx, d.Timeout)
	defer cancel()
	parallel(ctx, names, workers, func(name string) {
		for _, network := range d.Networks {
			if ctx.Err() == nil { // or it would still send its first requests, and wait for none
				d.newUser(network).Get(ctx, name, client.GetOptions{})
			}
		}
	})
}

// ReadBack has a new reader, with the given number, fetch saved revisions.
// A refusal only says "not now", so it asks again until the time given. It returns the reads that failed.
func (d *Driver) ReadBack(ctx context.Context, network *client.Network, number uint32, saved iter.Seq2[string, proof.Revision], workers int, until time.Time) (failed []*Result) {
	type job struct {
		name     string
		revision proof.Revision
	}
	jobs := func(yield func(job) bool) {
		saved(func(name string, revision proof.Revision) bool { return yield(job{name, revision}) })
	}
	reader := d.newUser(network)
	var mu sync.Mutex
	parallel(ctx, jobs, workers, func(j job) {
		for {
			r, _ := d.begin(Op{Due: time.Since(d.Origin), Client: number, Name: j.name})
			r.Op, r.Want = history.Final, RevisionOf(j.revision)
			call, cancel := context.WithTimeout(ctx, d.Timeout)
			d.read(call, reader, r, client.GetOptions{Revision: j.revision})
			cancel()
			if r.Outcome != history.Refused || time.Now().After(until) || ctx.Err() != nil {
				if d.Report(r); !r.Verified {
					mu.Lock()
					defer mu.Unlock()
					failed = append(failed, r)
				}
				return
			}
			time.Sleep(retryPause)
		}
	})
	return failed
}

// parallel calls f on every item, from so many goroutines.
func parallel[T any](ctx context.Context, items iter.Seq[T], workers int, f func(T)) {
	queue := make(chan T, workers)
	var wg sync.WaitGroup
	for range workers {
		wg.Go(func() {
			for item := range queue {
				f(item)
			}
		})
	}
	for item := range items {
		if ctx.Err() != nil {
			break
		}
		queue <- item
	}
	close(queue)
	wg.Wait()
}
