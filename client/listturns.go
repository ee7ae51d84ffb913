package client

import (
	"sync"
	"time"
)

const (
	// A listing begins with so few cohorts at once that a slow line carries their answers in time, and may go on to so many.
	fewestCohortsAtOnce, mostCohortsAtOnce = 32, 512
	// briskTurn is longer than it takes to find and ask a cohort on the other side of the world, and well within what a member is given to answer.
	briskTurn = 1200 * time.Millisecond
	// turnsPerStep is how many brisk turns make room for one more. So a queue that builds up is noticed before it is much longer.
	turnsPerStep = 4
)

// turns bounds how many cohorts a listing asks at once. That grows while they answer briskly, and shrinks while they do not.
type turns struct {
	free chan struct{}

	mu           sync.Mutex
	count, brisk int
}

func newTurns() *turns {
	t := &turns{free: make(chan struct{}, mostCohortsAtOnce), count: fewestCohortsAtOnce}
	for range t.count {
		t.free <- struct{}{}
	}
	return t
}

// take waits for a turn, and returns the function that ends it.
func (t *turns) take() (end func(answered bool)) {
	<-t.free
	began := time.Now()
	return func(answered bool) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if answered && time.Since(began) < briskTurn {
			if t.brisk++; t.brisk%turnsPerStep == 0 && t.count < mostCohortsAtOnce {
				t.count++
				t.free <- struct{}{}
			}
		} else if t.count > fewestCohortsAtOnce {
			t.count--
			return
		}
		t.free <- struct{}{}
	}
}
