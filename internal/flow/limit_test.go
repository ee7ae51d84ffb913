package flow

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/proof"
)

var testLimit = LimitConfig{Least: 1, First: 256, Light: 256, Most: 8192, Prompt: 50 * time.Millisecond}

// A trial offers calls to a limit, a millisecond at a time.
type trial struct {
	*Limit
	now, began time.Time
	cost       int
	// serve returns when a call that starts now ends, and how.
	serve   func(now time.Time) (time.Time, Ending)
	patient bool
	moving  bool // running calls report progress
	running []job

	done, refused, mostRunning int
	lastWait                   time.Duration
}

type job struct {
	turn   **Turn
	end    time.Time
	ending Ending
}

func newTrial(c LimitConfig, serve func(time.Time) (time.Time, Ending)) *trial {
	began := time.Unix(1, 0)
	return &trial{Limit: NewLimit(c), now: began, began: began, cost: 1, serve: serve}
}

func (r *trial) call() {
	asked, turn := r.now, new(*Turn)
	start := func() {
		end, ending := r.serve(r.now)
		r.running, r.lastWait = append(r.running, job{turn, end, ending}), r.now.Sub(asked)
		r.mostRunning = max(r.mostRunning, len(r.running))
	}
	deadline := r.now.Add(time.Hour)
	if r.patient {
		deadline = time.Time{}
	}
	t, queued, err := r.Enter(r.now, r.cost, deadline, start)
	if *turn = t; err != nil {
		r.refused++
	} else if !queued {
		start()
	}
}

// offer makes so many calls a second for a while.
func (r *trial) offer(rate int, length time.Duration) *trial {
	for ms := range int(length / time.Millisecond) {
		r.now = r.now.Add(time.Millisecond)
		for i := 0; i < len(r.running); i++ {
			if j := r.running[i]; !j.end.After(r.now) {
				r.running, r.done, i = slices.Delete(r.running, i, i+1), r.done+1, i-1
				r.Leave(r.now, *j.turn, r.cost, j.ending)
			}
		}
		if r.Poll(r.now); r.moving {
			r.Moved(r.now)
		}
		for range (ms+1)*rate/1000 - ms*rate/1000 {
			r.call()
		}
	}
	return r
}

func (r *trial) fail(t *testing.T) {
	t.Helper()
	t.Errorf("%d done, %d refused, at most %d running and now %d; the last waited %v", r.done, r.refused, r.mostRunning, len(r.running), r.lastWait)
}

// oneAtATime is a machine that does one call in each period.
func oneAtATime(period time.Duration) func(time.Time) (time.Time, Ending) {
	var free time.Time
	return func(now time.Time) (time.Time, Ending) {
		free = now.Add(max(free.Sub(now), 0) + period)
		return free, Answered
	}
}

func taking(d time.Duration, ending Ending) func(time.Time) (time.Time, Ending) {
	return func(now time.Time) (time.Time, Ending) { return now.Add(d), ending }
}

func TestABurstQueues(t *testing.T) {
	r := newTrial(testLimit, oneAtATime(time.Millisecond)).offer(3_000_000, time.Millisecond).offer(0, 4*time.Second)
	if r.done != 3000 || r.mostRunning > 3*testLimit.Light {
		r.fail(t)
	}
}

func TestAStallAtHalfLoadCostsNoCall(t *testing.T) {
	for _, stall := range []time.Duration{200 * time.Millisecond, 2 * time.Second, 6 * time.Second} {
		from, work := time.Unix(2, 0), oneAtATime(time.Millisecond)
		r := newTrial(testLimit, func(now time.Time) (time.Time, Ending) {
			if now.After(from) && now.Before(from.Add(stall)) {
				now = from.Add(stall)
			}
			return work(now)
		}).offer(500, 2*time.Second+2*stall)
		if r.refused > 0 || r.lastWait > 0 {
			r.fail(t)
		}
	}
}

// The members say "busy" for two seconds after they wake, and only then work off what has queued.
func TestAStallCostsNoCallThoughMembersAreBusyAfterIt(t *testing.T) {
	from, until := time.Unix(2, 0), time.Unix(4, 0)
	r := newTrial(testLimit, func(now time.Time) (time.Time, Ending) {
		switch {
		case now.Before(from) || now.After(until.Add(2*time.Second)):
			return now.Add(20 * time.Millisecond), Answered
		case now.Before(until):
			return until, Busy
		}
		return now.Add(500 * time.Millisecond), Busy
	}).offer(750, 10*time.Second)
	if r.refused > 0 || r.lastWait > 0 {
		r.fail(t)
	}
}

// A read that had heard from a few members before they stopped ends without the rest.
func TestAStallCostsNoCallThoughAFewEndDuringIt(t *testing.T) {
	from, until, work, few := time.Unix(2, 0), time.Unix(4, 0), oneAtATime(time.Millisecond), 0
	r := newTrial(testLimit, func(now time.Time) (time.Time, Ending) {
		if now.After(from) && now.Before(until) {
			if few++; few <= 2 {
				return now.Add(time.Duration(few) * 700 * time.Millisecond), Answered
			}
			now = until
		}
		return work(now)
	}).offer(750, 12*time.Second)
	if r.refused > 0 || r.lastWait > 0 {
		r.fail(t)
	}
}

func TestAnOverloadIsRefusedAtOnceAndKeepsItsThroughput(t *testing.T) {
	for _, period := range []time.Duration{time.Millisecond / 4, 3 * time.Millisecond, 30 * time.Millisecond} {
		capacity := int(time.Second / period)
		r := newTrial(testLimit, oneAtATime(period)).offer(2*capacity, 30*time.Second)
		if r.done < 29*capacity || r.refused < 15*capacity || r.mostRunning > 3*testLimit.Light || r.lastWait > max(3*shortWait, 5*period) {
			r.fail(t)
		}
	}
}

func TestCallsWithNoDeadlineAreRefusedOnlyInTheirThousands(t *testing.T) {
	r := newTrial(testLimit, oneAtATime(100*time.Millisecond))
	r.patient, r.moving = true, true
	if r.offer(200, 5*time.Second); r.refused > 0 {
		r.fail(t)
	}
	if r.offer(200, 5*time.Second); r.refused == 0 || r.calls() > patientCalls {
		r.fail(t)
	}
}

func TestAnOverloadIsNotGivenAsLongAsAStall(t *testing.T) {
	if r := newTrial(testLimit, oneAtATime(time.Millisecond)).offer(2000, 2500*time.Millisecond); r.refused == 0 {
		r.fail(t)
	}
}

func TestDistanceIsNotTakenForOverload(t *testing.T) {
	r := newTrial(testLimit, taking(time.Millisecond, Answered)).offer(4000, time.Second)
	r.serve = taking(200*time.Millisecond, Answered)
	if r.offer(4000, 4*time.Second); r.refused > 0 || r.lastWait > 0 {
		r.fail(t)
	}
}

func TestASickCohortKeepsNoOtherCallWaiting(t *testing.T) {
	calls := 0
	r := newTrial(testLimit, func(now time.Time) (time.Time, Ending) {
		if calls++; calls%3 == 0 {
			return now.Add(10 * time.Second), Unanswered
		}
		return now.Add(time.Millisecond), Answered
	})
	for range 12_000 {
		if r.offer(1000, time.Millisecond); r.refused > 0 || r.lastWait > 0 {
			r.fail(t)
			break
		}
	}
}

func TestCallsThatHaveStalledMakeWayAndThoseThatMoveDoNot(t *testing.T) {
	for moving, want := range map[bool]int{false: 2 * testLimit.Light, true: testLimit.Light} {
		r := newTrial(testLimit, taking(time.Hour, Unanswered))
		r.moving = moving
		if r.offer(1_000_000, time.Millisecond).offer(0, stallAfter*3/2); len(r.running) != want {
			r.fail(t)
		}
	}
}

func TestTheBytesInFlightFollowTheLineAndAProgramThatWaitsIsNeverRefused(t *testing.T) {
	const write = 3_500_000
	for mbit, want := range map[int][2]int{1: {1, 1}, 20: {2, 4}, 1000: {16, 64}} {
		line := oneAtATime(time.Duration(write*8/mbit) * time.Microsecond)
		r := newTrial(LimitConfig{Least: 256 << 10, First: 512 << 10, Light: 4 << 20, Most: 1 << 30, Prompt: time.Second / 2}, line)
		r.cost, r.moving = write, true
		for range 3000 {
			for r.calls() < 64 {
				r.call()
			}
			r.offer(0, 50*time.Millisecond)
		}
		if r.refused > 0 || len(r.running) < want[0] || r.mostRunning > want[1] {
			r.fail(t)
		}
	}
}

func TestBusyServersCloseTheLimitAndItOpensAgain(t *testing.T) {
	r := newTrial(testLimit, taking(100*time.Millisecond, Busy)).offer(2000, 5*time.Second)
	if len(r.running) > testLimit.Least || r.refused == 0 {
		r.fail(t)
	}
	r.serve = taking(100*time.Millisecond, Answered)
	r.offer(2000, 4*time.Second).refused = 0
	if r.offer(2000, time.Second); r.refused > 0 || r.lastWait > 0 {
		r.fail(t)
	}
}

func TestAQueueIsBounded(t *testing.T) {
	r := newTrial(testLimit, taking(time.Hour, Unanswered))
	if r.offer(1000*(testLimit.Light+maxQueue+1), time.Millisecond); r.refused != 1 || !r.HeldUp(r.now.Add(time.Second)) {
		r.fail(t)
	}
}

func TestTheNextWriteStartsWhenTheLineIsIdleAndASlowCohortDoesNotPassForASlowLine(t *testing.T) {
	const block = 1 << 20
	now, l, admitted := time.Unix(1e9, 0), NewLimit(WriteLimit), false
	first, _, _ := l.Enter(now, block, time.Time{}, nil)
	second, queued, _ := l.Enter(now, block, time.Time{}, func() { admitted = true })
	now = now.Add(100 * time.Millisecond)
	if l.Sent(now, first); !queued || !admitted {
		t.Errorf("the second write queued: %v, and was then admitted: %v", queued, admitted)
	}
	l.Sent(now.Add(time.Millisecond), second)
	now = now.Add(2 * slowCall)
	l.Leave(now, first, block, Answered)
	l.Leave(now, second, block, Answered)
	l.Enter(now, block, time.Time{}, nil)
	if _, queued, _ := l.Enter(now, block, time.Time{}, func() {}); queued {
		t.Error("the limit did not grow")
	}
}

func TestCallsThatQueueForASickCohortDoNotHoldUpOneToASoundCohort(t *testing.T) {
	l, began := NewLimit(WriteLimit), time.Unix(1, 0)
	var turns []*Turn
	enter := func(cohort proof.Prefix, cost int, admit func()) {
		turn, _, err := l.Enter(began, cost, time.Time{}, admit)
		if err != nil {
			t.Fatal(err)
		}
		l.Locate(turn, func() *proof.Prefix { return &cohort })
		turns = append(turns, turn)
	}
	sick, sound := proof.Prefix{}.Halves()
	uploads, admitted := 0, false
	for range 16 {
		enter(sick, 2<<20, func() { uploads++ })
	}
	enter(sound, 35<<10, func() { admitted = true })
	if l.Poll(began.Add(stallAfter)); !admitted {
		t.Error("the call to the sound cohort is still waiting")
	}
	if l.Poll(began.Add(2 * stallAfter)); uploads == 0 {
		t.Error("the sick cohort is tried no more")
	}
	for _, turn := range turns {
		l.Leave(began.Add(2*stallAfter), turn, 0, Unanswered)
	}
	if len(l.sick) > 0 {
		t.Errorf("with no call left, %v are sick", l.sick)
	}
}

func TestLargeReadsThatFollowSmallOnesTakeTurns(t *testing.T) {
	if knownbug.Open(t, "reads-745", "large reads run at once") {
		return
	}
	r := newTrial(ReadLimit, taking(10*time.Millisecond, Answered)).offer(100, 2*time.Second).offer(0, time.Second)
	r.serve = taking(8*time.Second, Answered) // a mebibyte on the slowest line
	for range 256 {
		r.call()
	}
	if len(r.running) > 32 {
		t.Errorf("%d large reads run at once", len(r.running))
	}
}
