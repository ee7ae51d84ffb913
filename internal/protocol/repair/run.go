package repair

import (
	"iter"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// callTimeout is how long a call may go without progress.
	callTimeout  = 3 * time.Second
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
	r.noteSeats()
	r.fetchAlarm.ring()
	r.reconcileAlarm.ring()
	r.releaseAlarm.ring()
	r.inheritAlarm.ring()
	r.certifier.wake()
	if len(r.cfg.Verifier.Successions()) > 0 { // a change of stewards gives every seat a new term
		r.bridgeAlarm.ring()
	}
}

// WakeFetch says that a seat may no longer be bare.
func (r *Repairer) WakeFetch() { r.fetchAlarm.ring() }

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
		{"stamp", r.Stamp, &r.stampAlarm.bell},
		{"bridge", r.Bridge, &r.bridgeAlarm.bell},
		{"file", r.File, &r.filer.bell},
		{"witness", r.Witness, &r.errands.bell},
		{"resolve", r.Resolve, nil},
		{"review", r.Review, &r.reviewer.alarm.bell},
		{"follow", r.Follow, nil},
		{"inherit", r.Inherit, &r.inheritAlarm.bell},
		{"certify", r.Certify, &r.certifier.bell},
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

// poll sends one request to several peers, and yields their answers until enough have given
// a reply and the rest have had as long again. So the dead do not cost a timeout every time.
func poll(link rpc.Link, peers []proof.Contact, request wire.Message, enough int, timeout time.Duration) iter.Seq[rpc.Answer] {
	return func(yield func(rpc.Answer) bool) {
		for _, peer := range peers {
			link.Ask(peer, request, timeout)
		}
		start := link.Now()
		for left, until := len(peers), start.Add(rpc.Forever); left > 0; {
			a, ok := link.Next(until)
			if ok && a.Request != request {
				continue // it is left over from an earlier step
			}
			if left--; !ok || !yield(a) {
				return
			}
			if a.Err != nil {
				continue
			}
			if enough--; enough == 0 {
				until = link.Now().Add(max(link.Now().Sub(start), gather))
			}
		}
	}
}
