package store

// A Health is the state of a store's disk. Each is graver than those before it, and hides them. See journal/disk-health.md.
type Health uint8

const (
	// Sound means that nothing is known to be wrong.
	Sound Health = iota
	// Flawed means that the disk fails the reads of some records, and answers others.
	Flawed
	// Unwritable means that the disk refuses writes although it has free space, as [Store.Full] last found it.
	Unwritable
	// Slow means that the disk has been at one call for so long that nobody can tell yet whether it works, or has lately been as long at a few.
	Slow
	// Unreadable means that the disk reads nothing of the log, or that the store cannot use its index, or has stopped.
	Unreadable
	// Hung means that the disk has left one call unanswered for far longer than a busy disk takes.
	Hung
)

// These count the calls of [Store.Watch] during one call to the disk. They do not follow a network's timings, because disks do not.
const (
	// slowTicks is half of the time that a client gives a write, so the verdict has changed before one fails.
	slowTicks = 5
	// hungTicks is as long as a lease with the public timings. The longest single call is a sync of a few megabytes.
	hungTicks = 20
	// besideTicks is for a write to a file outside the store. That is two syncs, and may wait for another write to the same file.
	besideTicks = 4 * hungTicks
)

// OutOfService reports whether the store is of no use to a cohort for now.
func (h Health) OutOfService() bool { return h >= Unreadable }

func (h Health) String() string {
	return [...]string{
		Sound:      "its disk is sound",
		Flawed:     "its disk fails some reads",
		Unwritable: "its disk has free space, and takes no writes",
		Slow:       "its disk is slow to answer",
		Unreadable: "its disk cannot be read",
		Hung:       "its disk has stopped answering",
	}[h]
}

// Health returns the state of the disk. It never waits for the disk, nor for anybody who does.
func (s *Store) Health() Health {
	longCalls, theirTicks := s.calls.lately()
	switch waited := s.calls.longest(); {
	case waited >= hungTicks, s.besides.longest() >= besideTicks:
		return Hung
	case s.blind.Load(), s.Fault() != nil:
		return Unreadable
	case waited >= slowTicks, longCalls > 1 && theirTicks > slowTicks: // a write takes two syncs
		return Slow
	}
	return s.lesserFault()
}

func (s *Store) lesserFault() Health {
	switch {
	case s.unwritable.Load():
		return Unwritable
	case s.failed.any():
		return Flawed
	}
	return Sound
}

// Watch is the clock by which the disk is timed. Call it a second after it last returned, from a goroutine that never waits for the disk.
// Time in which the process is paused or starved then counts for little.
// It returns the store's gravest fault, or else its health. That is at least Flawed if a read has failed since the last call.
func (s *Store) Watch() Health {
	s.calls.tick()
	s.besides.tick()
	health := s.Health()
	if fault := s.lesserFault(); health == Slow && fault != Sound { // slowness is no fault, and must hide none
		health = fault
	}
	if s.failed.news.Swap(false) {
		return max(health, Flawed)
	}
	return health
}

// Beside counts one write to a file outside the store, without which its peer cannot go on, until the result is called.
// That may take several calls to the disk, so it can make the store Hung, but not Slow.
func (s *Store) Beside() (ended func()) {
	group := s.besides.begin()
	return func() { group.Add(-1) }
}
