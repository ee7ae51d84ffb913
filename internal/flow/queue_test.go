package flow

import (
	"math/rand/v2"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/slow"
)

const (
	serviceTime = 100 * time.Microsecond
	capacity    = int(time.Second / serviceTime)
)

var testClass = Class{Weight: 1, Target: 100 * time.Millisecond, MaxQueued: 8192}

// A source is some callers, and what has become of their requests.
type source struct {
	class, perSecond int
	account          func(*rand.Rand) Account

	served, refused    int
	slowest, slowestNo time.Duration // since the first two seconds
}

func anyOf(accounts int) func(*rand.Rand) Account {
	return func(r *rand.Rand) Account { return stranger(r.IntN(accounts)) }
}

func only(a Account) func(*rand.Rand) Account { return func(*rand.Rand) Account { return a } }

// serve runs a queue for ten seconds, in which its server is stopped from the first second for stall.
func serve(stall time.Duration, sources ...*source) {
	q, random, start := NewQueue[*source](testClass, testClass), rand.New(rand.NewPCG(1, 2)), time.Unix(1e9, 0)
	var unread []Item[*source]
	for t := time.Duration(0); t < 10*time.Second; t += serviceTime {
		now := start.Add(t)
		note := func(it Item[*source], count *int, slowest *time.Duration) {
			if *count++; t > 2*time.Second {
				*slowest = max(*slowest, now.Sub(it.Arrived))
			}
		}
		for _, s := range sources {
			for due := s.perSecond; due > 0; due -= capacity {
				if random.IntN(capacity) < due {
					unread = append(unread, Item[*source]{Work: s, Class: s.class, Account: s.account(random), Cost: 1})
				}
			}
		}
		if t > time.Second && t < time.Second+stall {
			continue
		}
		for _, it := range unread {
			if it, refused := q.Push(now, it); refused {
				note(it, &it.Work.refused, &it.Work.slowestNo)
			}
		}
		unread = unread[:0]
		it, verdict := q.Pop(now, nil)
		for ; verdict == Shed; it, verdict = q.Pop(now, nil) {
			note(it, &it.Work.refused, &it.Work.slowestNo)
		}
		if verdict == Serve {
			note(it, &it.Work.served, &it.Work.slowest)
			q.Done(it, 0)
		}
	}
}

func TestAtTwiceItsCapacityAQueueStaysBusyAndAnswersPromptly(t *testing.T) {
	for _, accounts := range []int{3, 100, 5000} {
		s := &source{perSecond: 2 * capacity, account: anyOf(accounts)}
		serve(0, s)
		if s.served < 9*capacity || s.slowest > testClass.Target || s.slowestNo > 2*testClass.Target {
			t.Errorf("%d accounts: %d served within %v, and the rest refused within %v", accounts, s.served, s.slowest, s.slowestNo)
		}
	}
}

func TestAFloodDelaysNoLightUserKnownAccountOrOtherClass(t *testing.T) {
	slow.EvenIfShort(t)
	for _, accounts := range []int{1, 1000} {
		light := &source{perSecond: 2, account: only(stranger(-1))}
		known := &source{perSecond: capacity / 5, account: only(Account{Known: true})}
		other := &source{class: 1, perSecond: capacity / 5, account: only(stranger(0))}
		serve(0, &source{perSecond: 5 * capacity, account: anyOf(accounts)}, light, known, other)
		for name, s := range map[string]*source{"a light user": light, "a known account": known, "another class": other} {
			if s.refused > 0 || s.served == 0 || s.slowest > testClass.Target {
				t.Errorf("beside %d flooders, %s had %d refused and waited up to %v", accounts, name, s.refused, s.slowest)
			}
		}
	}
}

func TestTheBacklogOfAStallIsServed(t *testing.T) {
	for _, accounts := range []int{1, 100} {
		s := &source{perSecond: capacity * 4 / 10, account: anyOf(accounts)}
		if serve(2*time.Second, s); s.refused > 0 {
			t.Errorf("%d accounts: %d were refused", accounts, s.refused)
		}
	}
}

func TestAFullQueueRefusesTheGreedyAndOnlySoManyRun(t *testing.T) {
	q, now := NewQueue[int](Class{Weight: 1, Target: time.Second, MaxQueued: 4, MaxRunning: 2}), time.Unix(1e9, 0)
	for i := range 10 {
		q.Push(now, Item[int]{Work: i, Account: stranger(1), Cost: 1})
	}
	if it, refused := q.Push(now, Item[int]{Account: stranger(2), Cost: 1}); !refused || it.Account != stranger(1) || q.Len() != 4 {
		t.Errorf("%d are queued, and %+v made way", q.Len(), it)
	}
	first, _ := q.Pop(now, nil)
	if q.Pop(now, nil); q.Ready(nil) {
		t.Error("a third could run")
	}
	if q.Done(first, 0); !q.Ready(nil) {
		t.Error("none could take the place of the first")
	}
}

// A call needs five members of seven. If each refused another half, hardly any would succeed.
func TestOverloadedMembersServeTheSameCalls(t *testing.T) {
	slow.EvenIfShort(t)
	const members, ticks, jitter = 7, 4 * capacity, 50
	for _, accounts := range []int{3, 100, 5000} {
		random, start := rand.New(rand.NewPCG(1, 2)), time.Unix(1e9, 0)
		callers, served := make([]Account, 2*ticks), make([]int, 2*ticks)
		for call := range callers {
			callers[call] = stranger(random.IntN(accounts))
		}
		for range members {
			q, arrivals := NewQueue[int](testClass), make([][]int, ticks+jitter)
			for call := range callers {
				tick := call/2 + random.IntN(jitter)
				arrivals[tick] = append(arrivals[tick], call)
			}
			for tick, calls := range arrivals {
				now := start.Add(time.Duration(tick) * serviceTime)
				for _, call := range calls {
					q.Push(now, Item[int]{Work: call, Account: callers[call], Cost: 1, Rank: uint8(call * 157)})
				}
				it, verdict := q.Pop(now, nil)
				for verdict == Shed {
					it, verdict = q.Pop(now, nil)
				}
				if verdict == Serve && random.IntN(50) > 0 { // members are not quite equal
					served[it.Work]++
				}
			}
		}
		succeeded := 0
		for _, n := range served {
			succeeded += n / 5
		}
		if succeeded < ticks*8/10 {
			t.Errorf("%d accounts: %d calls succeeded, and each member had time for %d", accounts, succeeded, ticks)
		}
	}
}

func TestFewerWritesRunAtOnceWhileReadsAreLate(t *testing.T) {
	q, now := NewQueue[int](Class{Weight: 1, MaxQueued: 1, Prompt: time.Millisecond}, Class{Weight: 1, MaxQueued: 1000, MaxRunning: 64}), time.Unix(1e9, 0)
	// round serves one read that has waited for so long, and then as many writes as may run together.
	round := func(waited time.Duration) int {
		now = now.Add(time.Second)
		q.Push(now, Item[int]{Arrived: now.Add(-waited)})
		var running []Item[int]
		for {
			it, verdict := q.Pop(now, nil)
			if verdict == Nothing && q.Len() > 0 {
				break
			} else if verdict == Serve {
				running = append(running, it)
			}
			if q.Len() == 0 {
				q.Push(now, Item[int]{Class: 1})
			}
		}
		for _, it := range running {
			q.Done(it, 0)
		}
		q.Done(must(q.Pop(now, nil)), 0)
		return len(running) - 1
	}
	for _, phase := range []struct {
		waited       time.Duration
		rounds, want int
	}{{0, 1, 64}, {time.Second / 10, 10, 1}, {0, 100, 64}} {
		got := 0
		for range phase.rounds {
			got = round(phase.waited)
		}
		if got != phase.want {
			t.Errorf("after reads that waited for %v, %d writes ran at once, want %d", phase.waited, got, phase.want)
		}
	}
}

func must[T any](it Item[T], _ Decision) Item[T] { return it }
