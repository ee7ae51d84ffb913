package repair

import (
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/wire/rpc"
)

const (
	afterFailure = 2 * time.Second // the least rest for a job that failed
	// gather lets a job that has been woken wait for more of the same.
	gather = 50 * time.Millisecond
)

// An alarm ends a job's wait early.
type alarm struct {
	rings atomic.Uint64
	bell  rpc.Signal
}

func (a *alarm) ring() {
	a.rings.Add(1)
	a.bell.Raise()
}

// Wake says that the peer's seats have changed.
func (r *Repairer) Wake() {
	r.fetchAlarm.ring()
	r.reconcileAlarm.ring()
	r.releaseAlarm.ring()
}

// A Job is one kind of background work, done in rounds.
type Job struct {
	Name string
	// Round does some of the work, and returns how long to wait before the next round.
	Round func(rpc.Link) (time.Duration, error)

	bell *rpc.Signal // cuts the wait short; it may be nil
}

// Jobs returns all that a repairer does in the background.
func (r *Repairer) Jobs() []Job {
	return []Job{
		{"reconcile", r.Reconcile, &r.reconcileAlarm.bell},
		{"fetch", r.Fetch, &r.fetchAlarm.bell},
		{"release", r.Release, &r.releaseAlarm.bell},
		{"audit", r.Audit, nil},
		{"scrub", r.Scrub, nil},
		{"stamp", r.Stamp, nil},
		{"bridge", r.Bridge, nil},
		{"file", r.File, &r.filer.bell},
	}
}

// Start runs each of the jobs as a task of its own, until the parent ends.
func (r *Repairer) Start(parent rpc.Task, jobs []Job) {
	for _, job := range jobs {
		parent.Go(func(task rpc.Task) {
			for task.Err() == nil {
				wait, err := job.Round(task.Link())
				if err != nil && task.Err() == nil {
					r.cfg.Log.Warn("a round of repair failed", "job", job.Name, "err", err)
					task.Sleep(afterFailure, nil)
				}
				if task.Sleep(wait, job.bell) && wait > 0 {
					task.Sleep(gather, nil)
				}
			}
		})
	}
}
