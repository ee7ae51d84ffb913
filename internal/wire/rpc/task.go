package rpc

import (
	"context"
	"sync"
	"time"
)

// A Task is one thread of a node's background work, such as its heartbeats or a
// job of repair. On a real node it is a goroutine, and in the simulator a coroutine.
// Only the function that was given a task may use it.
type Task interface {
	// Link returns a new link, on which no answer is outstanding.
	Link() Link
	// Go runs f as another task. It is told to give up when cancel is called, or when this task ends.
	Go(f func(Task)) (cancel func())
	// Sleep waits until d has passed or the task should give up. If early is not nil, it also stops
	// waiting when early is raised. It then lowers the signal, and reports true.
	Sleep(d time.Duration, early *Signal) bool
	// Err is not nil once the task should give up.
	Err() error
}

// Forever is a wait that only a signal ends.
const Forever = 100 * 365 * 24 * time.Hour

// A Signal wakes the one task that sleeps on it. It stays raised until that task has noticed.
// The zero Signal is ready for use, by any goroutine.
type Signal struct {
	mu     sync.Mutex
	raised bool
	wake   func()
}

// Raise wakes the sleeper, or cuts its next sleep short. It does not block.
func (s *Signal) Raise() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.raised = true
	if s.wake != nil {
		s.wake()
		s.wake = nil
	}
}

// Lower is for implementations of [Task.Sleep]. It reports whether s was raised.
// If not, the next Raise calls wake, which may be nil and must not block.
func (s *Signal) Lower(wake func()) (raised bool) {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	raised, s.raised, s.wake = s.raised, false, nil
	if !raised {
		s.wake = wake
	}
	return raised
}

// Run runs f as a task that calls through c. When f returns or ctx is done, it tells
// every task that has been started to give up. It returns once they all have.
func Run(ctx context.Context, c Caller, f func(Task)) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f(&goroutine{ctx, c, &running})
}

// A goroutine is the Task of a real node.
type goroutine struct {
	ctx     context.Context
	caller  Caller
	running *sync.WaitGroup
}

func (g *goroutine) Link() Link { return NewLink(g.ctx, g.caller) }
func (g *goroutine) Err() error { return g.ctx.Err() }

func (g *goroutine) Go(f func(Task)) (cancel func()) {
	ctx, cancel := context.WithCancel(g.ctx)
	g.running.Go(func() {
		defer cancel()
		f(&goroutine{ctx, g.caller, g.running})
	})
	return cancel
}

func (g *goroutine) Sleep(d time.Duration, early *Signal) bool {
	woken := make(chan struct{})
	if early.Lower(func() { close(woken) }) {
		return true
	}
	select {
	case <-woken:
	case <-time.After(d):
	case <-g.ctx.Done():
	}
	return early.Lower(nil)
}
