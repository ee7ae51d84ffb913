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
		o := offer(t, &gate{limit: 32}, time.Microsecond, 800*time.Microsecond, oneAtATime(time.Millisecond))
		if o.refused > 0 || o.mostRunning > 32+2 {
			t.Errorf("%+v", o)
		}
	})
}

func TestAStallAtHalfLoadCostsNoCall(t *testing.T) {
	for _, stall := range []time.Duration{200 * time.Millisecond, 2 * time.Second, 6 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			from, work := time.Now().Add(time.Second), oneAtATime(5*time.Millisecond)
			o := offer(t, &gate{limit: 32}, 10*time.Millisecond, 2*time.Second+2*stall, func() {
				if time.Now().After(from) {
					time.Sleep(time.Until(from.Add(stall)))
				}
				work()
			})
			if o.refused > 0 || o.lastWait > 0 {
				t.Errorf("a stall of %v: %+v", stall, o)
			}
		})
	}
}

func TestAnOverloadIsRefusedEarlyAndLeavesNoQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := offer(t, &gate{limit: 8}, time.Millisecond, 6*time.Second, oneAtATime(3*time.Millisecond))
		if o.done < 1900 || o.mostRunning > 8+2 || o.lastWait > 3*shortWait || o.slowestRefusal > 0 {
			t.Errorf("%+v", o)
		}
	})
}

func TestAnOverloadIsRefusedThoughItNeverFillsTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := offer(t, &gate{limit: 32}, 20*time.Millisecond, 20*time.Second, oneAtATime(30*time.Millisecond))
		if o.done < 660 || o.mostRunning > 32+2 || o.lastWait > 5*shortWait || o.slowestRefusal > 0 {
			t.Errorf("%+v", o)
		}
	})
}

func TestAnOverloadIsNotGivenAsLongAsAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := offer(t, &gate{limit: 256}, time.Millisecond/2, 2500*time.Millisecond, oneAtATime(time.Millisecond))
		if o.refused == 0 {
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

func TestASickCohortKeepsNoOtherCallWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gate{limit: 8}
		for i := range 1000 {
			began := time.Now()
			turn, err := g.enter(t.Context())
			if err != nil || time.Since(began) > 0 {
				t.Fatalf("call %d waited %v: %v", i, time.Since(began), err)
			}
			time.Sleep(time.Millisecond)
			if i%3 > 0 { // the others never end
				turn.end(nil)
			}
		}
	})
}

func TestAStuckCallMakesWayOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gate{limit: 1}
		first, _ := g.enter(t.Context())
		if _, err := g.enter(t.Context()); err != nil {
			t.Fatal(err)
		}
		first.end(ErrRefused)
		if g.hasRoom(time.Now()) || g.stuck.Len() != 0 {
			t.Errorf("%d are running and %d stuck", g.running.Len(), g.stuck.Len())
		}
	})
}

func TestNoCallMakesWayWhileAllAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gate{limit: 1, usual: time.Second}
		if _, err := g.enter(t.Context()); err != nil {
			t.Fatal(err)
		}
		for _, want := range []bool{false, true} {
			time.Sleep(time.Second * stuckTimes * 3 / 4)
			if g.hasRoom(time.Now()) != want {
				t.Errorf("%d are stuck", g.stuck.Len())
			}
		}
	})
}

// fill starts calls for as long as they need not wait.
func fill(t *testing.T, g *gate) (turns []*turn) {
	for g.hasRoom(time.Now()) {
		turn, err := g.enter(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		turns = append(turns, turn)
	}
	return turns
}

func TestWritesGiveWayWhileReadsQueueButNeverStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gs := newGates()
		reads := fill(t, gs.reads)
		go gs.reads.enter(t.Context())
		time.Sleep(2 * shortWait)
		few := len(fill(t, gs.writes))
		reads[0].end(ErrRefused)
		if all := few + len(fill(t, gs.writes)); len(reads) != maxReads || few != leastWrites || all != maxWrites {
			t.Errorf("%d reads ran; %d writes while one waited, and then %d", len(reads), few, all)
		}
	})
}

func TestAQueueIsBoundedInLengthAndInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gate{limit: 2, usual: time.Hour} // so that no call makes way
		fill(t, g)
		began, waits := time.Now(), make(chan time.Duration)
		for range 2*queueTimes + 1 {
			go func() {
				if _, err := g.enter(t.Context()); !errors.Is(err, ErrRefused) {
					t.Error(err)
				}
				waits <- time.Since(began)
			}()
		}
		for i := range 2*queueTimes + 1 {
			if wait := <-waits; wait != maxWait*time.Duration(min(i, 1)) {
				t.Errorf("refusal %d came after %v", i, wait)
			}
		}
	})
}
