package sim

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/proof"
)

// A scheduler runs events in order of virtual time, and of scheduling among equals.
type scheduler struct {
	origin time.Time
	now    time.Duration
	events queue
	tasks  []*task
	over   bool // the run has ended, and tasks are only unwinding
}

// An event is something to run. If it has a host, it belongs to one life of that host's process.
type event struct {
	run  func()
	host *host
	life int
}

func (s *scheduler) after(d time.Duration, run func()) { s.schedule(d, event{run: run}) }

func (s *scheduler) schedule(d time.Duration, e event) turn { return s.events.push(s.now+max(d, 0), e) }

func (s *scheduler) runFor(d time.Duration) {
	end := s.now + d
	for s.events.due(end) {
		var e event
		s.now, e = s.events.pop()
		switch {
		case e.host == nil:
			e.run()
		case e.host.life != e.life:
		case e.host.pausedUntil > s.now:
			s.schedule(e.host.pausedUntil-s.now, e)
		default:
			e.run()
		}
	}
	s.now = end
}

// end unwinds every task, so that none outlives the run.
func (s *scheduler) end() {
	s.over = true
	for i := 0; i < len(s.tasks); i++ { // one that unwinds may start another
		s.tasks[i].stop()
	}
}

// reap unwinds the tasks of processes that have died, and forgets all that are over. A long run needs that.
func (s *scheduler) reap() {
	for i := 0; i < len(s.tasks); i++ {
		if t := s.tasks[i]; t.life != t.host.life {
			t.stop()
			t.returned = true
		}
	}
	s.tasks = slices.DeleteFunc(s.tasks, func(t *task) bool { return t.returned })
}

// A host is a machine, with a clock of its own that is neither right nor true to rate.
type host struct {
	*world
	id        proof.Key
	directory *directory.Replica // a peer's, which corrects the addresses that it calls
	addrs     []string           // if there are any, a request reaches it only at the first
	distance  time.Duration      // is added to the flight of every message to or from it
	offset    time.Duration
	rate      float64

	life         int // how many times its process has died
	pausedUntil  time.Duration
	cutUntil     time.Duration
	aloofUntil   time.Duration // it is out of touch with every steward that would tell it the news
	sendingUntil time.Duration // when its uplink will be idle

	stepped func() // if set, is called whenever one of its tasks has run
}

func (w *world) newHost(id proof.Key) host {
	return host{world: w, id: id, offset: pick(w, 0, 0, w.upTo(4*time.Second)-2*time.Second), rate: pick(w, 1, 1, 0.91, 1.09)}
}

func (h *host) uptime() time.Duration { return time.Duration(float64(h.now) * h.rate) }
func (h *host) clock() time.Time      { return h.origin.Add(h.offset + h.uptime()) }

// do runs f in the host's present process after d, or when a pause is over.
func (h *host) do(d time.Duration, f func()) turn { return h.schedule(d, event{f, h, h.life}) }
