package repair

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/wire/rpc"
)

const (
	saveEvery    = time.Second     // for findings
	afterFailure = 2 * time.Second // the least rest for a job that failed
	// gather lets a job that has been woken wait for more of the same.
	gather = 50 * time.Millisecond
)

// An alarm ends a job's wait early.
type alarm struct {
	rings *atomic.Uint64
	bell  chan struct{}
}

func newAlarm() alarm { return alarm{new(atomic.Uint64), make(chan struct{}, 1)} }

func (a alarm) ring() {
	a.rings.Add(1)
	select {
	case a.bell <- struct{}{}:
	default:
	}
}

// Wake says that the peer's seats have changed.
func (r *Repairer) Wake() {
	r.fetchAlarm.ring()
	r.reconcileAlarm.ring()
	r.releaseAlarm.ring()
}

// Run runs every job until ctx is done.
func (r *Repairer) Run(ctx context.Context, caller rpc.Caller) {
	var jobs sync.WaitGroup
	start := func(name string, round func(rpc.Link) (time.Duration, error), bell <-chan struct{}) {
		jobs.Go(func() {
			for ctx.Err() == nil {
				wait, err := round(rpc.NewLink(ctx, caller))
				if err != nil && ctx.Err() == nil {
					r.cfg.Log.Warn("a round of repair failed", "job", name, "err", err)
					sleep(ctx, afterFailure, nil)
				}
				if sleep(ctx, wait, bell) {
					sleep(ctx, gather, nil)
				}
			}
		})
	}
	start("reconcile", r.Reconcile, r.reconcileAlarm.bell)
	start("fetch", r.Fetch, r.fetchAlarm.bell)
	start("release", r.Release, r.releaseAlarm.bell)
	start("audit", r.Audit, nil)
	start("scrub", r.Scrub, nil)
	start("stamp", r.Stamp, nil)
	start("bridge", r.Bridge, nil)
	start("findings", func(rpc.Link) (time.Duration, error) { return saveEvery, r.cfg.Findings.Sync() }, nil)
	jobs.Wait()
	if err := r.cfg.Findings.Sync(); err != nil {
		r.cfg.Log.Error("the last findings were not saved", "err", err)
	}
}

// sleep waits for d, and reports whether the bell cut that short.
func sleep(ctx context.Context, d time.Duration, bell <-chan struct{}) bool {
	select {
	case <-bell:
		return d > 0
	case <-time.After(d):
	case <-ctx.Done():
	}
	return false
}
