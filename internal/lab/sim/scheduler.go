package sim

import (
	"errors"
	"iter"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A scheduler runs events in order of virtual time, and of scheduling among equals.
type scheduler struct {
	origin time.Time
	now    time.Duration
	events queue
	tasks  []*task
}

// An event is something to run. If it has a host, it belongs to one life of that host's process.
type event struct {
	run  func()
	host *host
	life int
}

func (s *scheduler) after(d time.Duration, run func()) { s.schedule(d, event{run: run}) }

func (s *scheduler) schedule(d time.Duration, e event) { s.events.push(s.now+max(d, 0), e) }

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
	for _, t := range s.tasks {
		t.stop()
	}
}

// A host is a machine, with a clock of its own that is neither right nor true to rate.
type host struct {
	*world
	id     proof.Key
	offset time.Duration
	rate   float64

	life        int // how many times its process has died
	pausedUntil time.Duration
	cutUntil    time.Duration
}

func (w *world) newHost(id proof.Key) host {
	return host{world: w, id: id, offset: pick(w, 0, 0, w.upTo(4*time.Second)-2*time.Second), rate: pick(w, 1, 1, 0.91, 1.09)}
}

func (h *host) uptime() time.Duration { return time.Duration(float64(h.now) * h.rate) }
func (h *host) clock() time.Time      { return h.origin.Add(h.offset + h.uptime()) }

// do runs f in the host's present process after d, or when a pause is over.
func (h *host) do(d time.Duration, f func()) { h.schedule(d, event{f, h, h.life}) }

var errEnded = errors.New("the task's time is up")

// A task is a sequential function run as a coroutine. It is its own rpc.Link.
type task struct {
	host     *host
	life     int
	deadline time.Duration // zero for none
	inbox    []rpc.Answer
	waiting  int
	naps     int // tells a timer whether the task has been woken since
	ended    bool
	hidden   func(*peer) bool // if set, the peers that its requests never reach

	yield  func(struct{}) bool
	resume func() (struct{}, bool)
	stop   func()
}

// spawn runs f on h, for at most limit if that is not zero.
func (h *host) spawn(limit time.Duration, f func(*task)) {
	t := &task{host: h, life: h.life}
	if limit > 0 {
		t.deadline = h.now + limit
	}
	t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		t.yield = yield
		f(t)
	})
	h.tasks = append(h.tasks, t)
	h.do(0, func() { t.resume() })
}

func (t *task) Now() time.Time { return t.host.clock() }
func (t *task) Waiting() int   { return t.waiting }

func (t *task) Err() error {
	if t.ended || t.life != t.host.life || t.deadline > 0 && t.host.now >= t.deadline {
		return errEnded
	}
	return nil
}

func (t *task) Next(until time.Time) (rpc.Answer, bool) {
	for t.Err() == nil {
		if len(t.inbox) > 0 {
			a := t.inbox[0]
			t.inbox, t.waiting = slices.Delete(t.inbox, 0, 1), t.waiting-1
			return a, true
		}
		left := until.Sub(t.Now())
		if left <= 0 {
			break
		}
		wait := time.Duration(float64(left) / t.host.rate)
		if t.deadline > 0 {
			wait = min(wait, t.deadline-t.host.now)
		}
		nap := t.naps
		t.host.do(wait+time.Microsecond, func() {
			if t.naps == nap {
				t.resume()
			}
		})
		t.ended = !t.yield(struct{}{})
		t.naps++
	}
	return rpc.Answer{}, false
}

func (t *task) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	if t.Err() != nil {
		return
	}
	t.waiting++
	answered := false
	deliver := func(reply wire.Message, err error) {
		if !answered && t.life == t.host.life {
			answered = true
			t.inbox = append(t.inbox, rpc.NewAnswer(to, request, reply, err))
			t.resume()
		}
	}
	t.host.do(timeout, func() { deliver(nil, rpc.ErrUnreachable) })
	if p := t.host.byID[to.ID]; p == nil || t.hidden == nil || !t.hidden(p) {
		t.host.send(to.ID, request, deliver)
	}
}

// sleep reports whether the task may go on.
func (t *task) sleep(d time.Duration) bool { return rpc.Sleep(t, d) == nil }
