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

var errEnded = errors.New("the task's time is up")

// A task is a sequential function that runs as a coroutine. It implements rpc.Task.
// For the simulator's own scripts it is an rpc.Link as well.
type task struct {
	*link
	host     *host
	life     int
	children []*task
	deadline time.Duration    // zero for none
	naps     int              // tells a timer whether the task has been woken since
	ended    bool             // it should give up
	returned bool             // and has
	hidden   func(*peer) bool // if set, the peers that its requests never reach

	yield  func(struct{}) bool
	resume func() (struct{}, bool)
	stop   func()
}

// spawn runs f on h, for at most limit if that is not zero.
func (h *host) spawn(limit time.Duration, f func(*task)) *task {
	t := &task{host: h, life: h.life}
	t.link = &link{task: t}
	if limit > 0 {
		t.deadline = h.now + limit
	}
	t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		t.yield = yield
		f(t)
		t.cancel()
		t.returned = true
	})
	h.tasks = append(h.tasks, t)
	t.wakeSoon()
	return t
}

// wake runs the task until it next waits. Only an event may call it, and never another task.
func (t *task) wake() {
	t.resume()
	if t.host.stepped != nil {
		t.host.stepped()
	}
}

func (t *task) wakeSoon() { t.host.schedule(0, event{t.wake, t.host, t.life}) }

func (t *task) cancel() {
	t.ended = true
	for _, child := range t.children {
		if !child.ended {
			child.cancel()
			child.wakeSoon()
		}
	}
}

func (t *task) Link() rpc.Link { return &link{task: t} }

func (t *task) Go(f func(rpc.Task)) (cancel func()) {
	child := t.host.spawn(0, func(child *task) { f(child) })
	child.ended = t.Err() != nil
	t.children = append(slices.DeleteFunc(t.children, func(c *task) bool { return c.ended }), child)
	return func() {
		child.cancel()
		child.wakeSoon()
	}
}

func (t *task) Err() error {
	if t.ended || t.life != t.host.life || t.deadline > 0 && t.host.now >= t.deadline {
		return errEnded
	}
	return nil
}

// wait yields until something wakes the task, or its host's clock shows until.
// It reports false, without yielding, if that time has come or the task has ended.
func (t *task) wait(until time.Time) bool {
	left := until.Sub(t.host.clock())
	if left <= 0 || t.Err() != nil {
		return false
	}
	wait := time.Duration(float64(left) / t.host.rate)
	if t.deadline > 0 {
		wait = min(wait, t.deadline-t.host.now)
	}
	nap := t.naps
	timer := t.host.do(wait+time.Microsecond, func() {
		if t.naps == nap {
			t.wake()
		}
	})
	if !t.yield(struct{}{}) {
		t.ended = true
	}
	t.naps++
	t.host.events.cancel(timer)
	return true
}

// Sleep always lets some time pass, as it does on a real machine.
func (t *task) Sleep(d time.Duration, early *rpc.Signal) bool {
	for until := t.host.clock().Add(max(d, time.Microsecond)); !early.Lower(t.wakeSoon); {
		if !t.wait(until) {
			return early.Lower(nil)
		}
	}
	return true
}

// sleep reports whether the task may go on.
func (t *task) sleep(d time.Duration) bool {
	t.Sleep(d, nil)
	return t.Err() == nil
}

// A link implements rpc.Link for a task.
type link struct {
	task    *task
	inbox   []rpc.Answer
	waiting int
}

func (l *link) Now() time.Time { return l.task.host.clock() }
func (l *link) Waiting() int   { return l.waiting }
func (l *link) Err() error     { return l.task.Err() }

func (l *link) Next(until time.Time) (rpc.Answer, bool) {
	for len(l.inbox) == 0 && l.task.wait(until) {
	}
	if len(l.inbox) == 0 || l.Err() != nil {
		return rpc.Answer{}, false
	}
	a := l.inbox[0]
	l.inbox, l.waiting = slices.Delete(l.inbox, 0, 1), l.waiting-1
	return a, true
}

func (l *link) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	t := l.task
	if t.Err() != nil {
		return
	}
	l.waiting++
	done := func(reply wire.Message, err error) {
		l.inbox = append(l.inbox, rpc.NewAnswer(to, request, reply, err))
		t.wake()
	}
	if t.hidden != nil && t.host.byID[to.ID] != nil && t.hidden(t.host.byID[to.ID]) {
		t.host.do(timeout, func() { done(nil, rpc.ErrUnreachable) })
		return
	}
	t.host.Go(to, request, timeout, done)
}
