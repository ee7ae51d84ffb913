package disk

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// A scheduler lets Pebble merge files one job at a time. Pebble's own wakes ten
// times a second for ever, and retries a failed job at once.
type scheduler struct {
	db              pebble.DBForCompaction
	running, paused atomic.Bool
	calling         sync.Mutex // held while db is being called
}

func (s *scheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }
func (s *scheduler) UpdateGetAllowedWithoutPermission()        {}

// Unregister returns once db will be called no more.
func (s *scheduler) Unregister() {
	s.calling.Lock()
	defer s.calling.Unlock()
	s.paused.Store(true)
}

func (s *scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	return !s.paused.Load() && s.running.CompareAndSwap(false, true), s
}

// resume ends a pause, and starts the job that was refused meanwhile. Pebble asks only once, and then waits to be called.
func (s *scheduler) resume() {
	s.paused.Store(false)
	if s.running.CompareAndSwap(false, true) {
		s.Done()
	}
}

// Done starts the next job, if one is waiting.
func (s *scheduler) Done() {
	s.calling.Lock()
	defer s.calling.Unlock()
	if s.paused.Load() || !s.db.Schedule(s) {
		s.running.Store(false)
	}
}

func (s *scheduler) Started()                                          {}
func (s *scheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (s *scheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
