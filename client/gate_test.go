package client

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// An outcome is what became of the calls offered to a gate.
type outcome struct {
	done, refused, mostRunning int
	slowestRefusal, lastWait   time.Duration
}

// offer makes a call at every gap for a while. Once admitted, each does work.
func offer(t *testing.T, g *gate, gap, length time.Duration, work func()) (o outcome) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	running := 0
	for range length / gap {
		calls.Go(func() {
			start := time.Now()
			turn, err := g.enter(t.Context())
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				o.refused, o.slowestRefusal = o.refused+1, max(o.slowestRefusal, time.Since(start))
				return
			}
			running++
			o.mostRunning, o.lastWait = max(o.mostRunning, running), time.Since(start)
			mu.Unlock()
			work()
			mu.Lock()
			running--
			o.done++
			turn.end(nil)
		})
		time.Sleep(gap)
	}
	calls.Wait()
	return o
}

// oneAtATime returns work for a machine that does one call in each period.
func oneAtATime(period time.Duration) func() {
	busy := make(chan struct{}, 1)
	return func() {
		busy <- struct{}{}
		time.Sleep(period + 7) // so that no two things happen at one instant
		<-busy
	}
}

func TestABurstQueues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := offer(t, &gate{limit: 8}, time.Microsecond, 800*time.Microsecond, oneAtATime(time.Millisecond))
		if o.refused > 0 || o.mostRunning > 8+2 {
			t.Errorf("%+v", o)
		}
	})
}

func TestAnOverloadIsRefusedEarlyAndLeavesNoQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := offer(t, &gate{limit: 8}, time.Millisecond, 6*time.Second, oneAtATime(3*time.Millisecond))
		if o.done < 1900 || o.mostRunning > 8+2 || o.lastWait > 3*overloadQueue || o.slowestRefusal > 0 {
			t.Errorf("%+v", o)
		}
	})
}

func TestDistanceIsNotTakenForOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := offer(t, &gate{limit: 32}, time.Millisecond, 3*time.Second, func() { time.Sleep(100*time.Millisecond + 7) })
		if o.refused > 0 || o.lastWait > 0 {
			t.Errorf("%+v", o)
		}
	})
}

func TestAStuckCallMakesWayOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gate{limit: 1}
		first, _ := g.enter(t.Context())
		time.Sleep(stuckAfter / 2)
		if _, err := g.enter(t.Context()); err != nil {
			t.Fatal(err)
		}
		first.end(nil)
		if g.hasRoom(time.Now()) || g.stuck != 0 {
			t.Errorf("%d are running and %d stuck", g.running, g.stuck)
		}
	})
}

func TestNoCallMakesWayWhileAllAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gate{limit: 1, usual: stuckAfter}
		if _, err := g.enter(t.Context()); err != nil {
			t.Fatal(err)
		}
		for _, want := range []int{0, 1} {
			time.Sleep(stuckAfter * stuckTimes * 3 / 4)
			g.mu.Lock()
			if g.stuck != want {
				t.Errorf("%d are stuck, want %d", g.stuck, want)
			}
			g.mu.Unlock()
		}
	})
}

func TestWritesGiveWayWhileReadsQueueButNeverStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gs := newGates()
		for range maxReads {
			if _, err := gs.reads.enter(t.Context()); err != nil || gs.forWrite() != gs.writes {
				t.Fatalf("writes gave way too soon, or: %v", err)
			}
		}
		time.Sleep(stuckAfter / 2)
		_, err := gs.reads.enter(t.Context())
		if gs.forWrite() != gs.fewWrites {
			t.Error("writes did not give way")
		}
		if _, writeErr := gs.forWrite().enter(t.Context()); errors.Join(err, writeErr) != nil {
			t.Error(err, writeErr)
		}
		if time.Sleep(yieldFor); gs.forWrite() != gs.writes {
			t.Error("writes did not come back")
		}
	})
}

func TestEachGateRunsItsLimitAndThenRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gs := newGates()
		for g, limit := range map[*gate]int{gs.reads: maxReads, gs.writes: maxWrites, gs.fewWrites: leastWrites} {
			g.stuck = maxStuck // so that no call makes way
			n, err := -1, error(nil)
			for ; err == nil; n++ {
				_, err = g.enter(t.Context())
			}
			if n != limit || !errors.Is(err, ErrRefused) {
				t.Errorf("%d of %d calls ran, and then: %v", n, limit, err)
			}
		}
	})
}
