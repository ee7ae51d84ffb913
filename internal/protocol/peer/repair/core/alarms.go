package core

import (
	"sync/atomic"

	"lanternpost.org/lanternpost/internal/wire/rpc"
)

// An Alarm ends a job's wait early.
type Alarm struct {
	Rings atomic.Uint64
	Bell  rpc.Signal
}

// Alarms are how the jobs and the handlers wake each other.
type Alarms struct {
	Fetch, Reconcile, Release, Expire, Stamp, Bridge, Review Alarm
	File, Witness, Certify, Watch, Spare                     rpc.Signal
}

// Ring wakes the job.
func (a *Alarm) Ring() {
	a.Rings.Add(1)
	a.Bell.Raise()
}
