package repair

import (
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/wire/rpc"
)

// Wake says that the peer's seats have changed.
func (r *Repairer) Wake() {
	r.NoteSeats()
	r.Alarms.Fetch.Ring()
	r.Alarms.Reconcile.Ring()
	r.Alarms.Release.Ring()
	r.Alarms.Expire.Ring()
	r.WakeCertify()
	if len(r.Verifier.Successions()) > 0 { // a change of stewards gives every seat a new term
		r.Alarms.Bridge.Ring()
	}
}

// WakeFetch says that a seat may no longer be bare.
func (r *Repairer) WakeFetch() { r.Alarms.Fetch.Ring() }

// A Job is one kind of background work, done in rounds.
type Job struct {
	Name string
	// Round does some of the work, and returns how long to wait before the next round.
	Round func(rpc.Link) (time.Duration, error)

	Bell *rpc.Signal // cuts the wait short; it may be nil
}

// Jobs returns all that a repairer does in the background.
func (r *Repairer) Jobs() []Job {
	return []Job{
		{"reconcile", r.Reconcile, &r.Alarms.Reconcile.Bell},
		{"fetch", r.Fetch, &r.Alarms.Fetch.Bell},
		{"release", r.Release, &r.Alarms.Release.Bell},
		{"audit", r.Audit, nil},
		{"scrub", r.Scrub, nil},
		{"stamp", r.Stamp, &r.Alarms.Stamp.Bell},
		{"bridge", r.Bridge, &r.Alarms.Bridge.Bell},
		{"file", r.File, &r.Alarms.File},
		{"witness", r.Witness, &r.Alarms.Witness},
		{"resolve", r.Resolve, nil},
		{"review", r.Review, &r.Alarms.Review.Bell},
		{"follow", r.Follow, nil},
		{"expire", r.Expire, &r.Alarms.Expire.Bell},
		{"certify", r.Certify, &r.Alarms.Certify},
		{"watch", r.Watch, &r.Alarms.Watch},
		{"spare", r.Spare, &r.Alarms.Spare},
	}
}

// Start runs each of the jobs as a task of its own, until the parent ends.
func (r *Repairer) Start(parent rpc.Task, jobs []Job) {
	for _, job := range jobs {
		parent.Go(func(task rpc.Task) {
			for task.Err() == nil {
				wait, err := job.Round(task.Link())
				if err != nil && task.Err() == nil {
					r.Log.Warn("a round of repair failed", "job", job.Name, "err", err)
					task.Sleep(core.AfterFailure, nil)
				}
				if task.Sleep(wait, job.Bell) && wait > 0 {
					task.Sleep(core.GatherFor, nil)
				}
			}
		})
	}
}
