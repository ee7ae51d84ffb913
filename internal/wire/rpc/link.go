package rpc

import (
	"context"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// usualAnswers is room for those of a whole cohort.
const usualAnswers = 7

// A Line is the Link of a real task: a Caller, the wall clock and a context.
// It needs no closing.
type Line struct {
	ctx     context.Context
	caller  Caller
	tracer  Tracer // nil outside the lab
	waiting int
	timer   *time.Timer
	wake    chan struct{}

	mu      sync.Mutex
	arrived []Answer
}

// NewLink returns a link that calls through c until ctx is done.
func NewLink(ctx context.Context, c Caller) *Line {
	return &Line{ctx: ctx, caller: c, tracer: takeTracer(ctx), wake: make(chan struct{}, 1)}
}

// Outlive moves l under another context, to collect the answers still to come.
func (l *Line) Outlive(ctx context.Context) { l.ctx = ctx }

func (l *Line) Waiting() int   { return l.waiting }
func (l *Line) Now() time.Time { return time.Now() }
func (l *Line) Err() error     { return context.Cause(l.ctx) }

func (l *Line) Ask(to proof.Contact, request wire.Message, timeout time.Duration) {
	l.waiting++
	var trace func(Answer)
	if l.tracer != nil {
		trace = l.tracer.Asked(to.ID, request)
	}
	l.caller.Go(to, request, timeout, func(reply wire.Message, err error) {
		a := NewAnswer(to, request, reply, err)
		if trace != nil {
			trace(a)
		}
		l.deliver(a)
	})
}

// Withdraw implements [Withdrawer].
func (l *Line) Withdraw(request wire.Message) { Withdraw(l.caller, request) }

func (l *Line) deliver(a Answer) {
	l.mu.Lock()
	if l.arrived == nil {
		l.arrived = make([]Answer, 0, usualAnswers)
	}
	l.arrived = append(l.arrived, a)
	l.mu.Unlock()
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *Line) Next(until time.Time) (Answer, bool) {
	for l.Err() == nil {
		if a, ok := l.pop(); ok {
			return a, true
		}
		wait := time.Until(until)
		if wait <= 0 {
			break
		}
		if l.timer == nil {
			l.timer = time.NewTimer(wait)
		} else {
			l.timer.Reset(wait)
		}
		l.sleep()
	}
	return Answer{}, false
}

func (l *Line) sleep() {
	if l.tracer != nil {
		l.tracer.Waiting(true)
		defer l.tracer.Waiting(false)
	}
	select {
	case <-l.wake:
	case <-l.timer.C:
	case <-l.ctx.Done():
	}
}

func (l *Line) pop() (Answer, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.arrived) == 0 {
		return Answer{}, false
	}
	a := l.arrived[0]
	l.arrived = slices.Delete(l.arrived, 0, 1)
	l.waiting--
	return a, true
}
