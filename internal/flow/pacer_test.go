package flow

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/proof"
)

func TestRepairTakesTheProcessorThatLiveTrafficLeavesAndNeverNothing(t *testing.T) {
	for _, c := range []struct {
		name   string
		live   bool
		waited time.Duration
		want   float64 // jobs of a millisecond, each second
	}{
		{"idle", false, 0, 1000 * idleShare},
		{"many reads that find a processor idle", true, lateWait / 10, 1000 * idleShare},
		{"saturated", true, lateWait, 1000 * minShare},
	} {
		p, jobs, next := NewPacer(0), 0.0, noon
		for _, now := range ticks {
			if c.live {
				p.Waited(c.waited)
			}
			if end := now.Add(time.Millisecond); !now.Before(next) {
				jobs, next = jobs+1, end.Add(p.Worked(now, end))
			}
		}
		if got := jobs / 60; math.Abs(got/c.want-1) > 0.1 {
			t.Errorf("%s: %.1f jobs a second, want %.1f", c.name, got, c.want)
		}
	}
}

func TestASlowDiskDoesNotTakeAwayTheMinimum(t *testing.T) {
	p, end := NewPacer(0), noon.Add(sharePeriod)
	p.share, p.measured = minShare, end
	if rest := p.Worked(noon, end); rest > time.Second {
		t.Errorf("one slow step costs a rest of %v", rest)
	}
}

// The line has a queue without end. Others use a share of it, whatever their delay.
func TestRepairTakesTheLineThatOthersLeaveAndKeepsItsQueueShort(t *testing.T) {
	for _, c := range []struct {
		mbit, others float64
		trip         time.Duration
	}{
		{20, 0, time.Millisecond}, {20, 0, 50 * time.Millisecond}, {20, 0.5, 50 * time.Millisecond}, {100, 0, 120 * time.Millisecond},
	} {
		type request struct{ asked, done time.Time }
		var flying []request
		var queues []time.Duration
		p, next, idleAt, parts := NewPacer(0), noon, noon, 0.0
		partTime := time.Duration(8 * PartBytes / c.mbit * float64(time.Microsecond))
		for i, now := range ticks {
			idleAt = later(idleAt, now).Add(time.Duration(c.others * float64(time.Millisecond)))
			for ; len(flying) > 0 && !flying[0].done.After(now); flying = flying[1:] {
				p.Arrived(now, proof.Key{byte(i % 6)}, PartBytes, now.Sub(flying[0].asked))
				parts++
			}
			if most, _ := p.Window(); !now.Before(next) && len(flying) < most {
				idleAt, next = idleAt.Add(partTime), now.Add(p.Asked(now, PartBytes))
				flying = append(flying, request{now, idleAt.Add(c.trip)})
			}
			queues = append(queues, idleAt.Sub(now))
		}
		slices.Sort(queues)
		used, queue := parts*partTime.Minutes()/(1-c.others), queues[len(queues)*95/100]
		if t.Logf("%+v: %.2f of what is left, with a queue of %v", c, used, queue); used < 0.85 || queue > 50*time.Millisecond {
			t.Fail()
		}
	}
}

// The line is that of the scenario home, and idle. A part that loses one of its packets takes another round trip, which is no sign of a queue.
func TestRepairTakesAnIdleLineThatLosesOnePacketInAHundred(t *testing.T) {
	if knownbug.Open(t, "transport-61", "repair took .* of the line") {
		return
	}
	const partTime, trip, jitter, lossyParts = 28 * time.Millisecond, 50 * time.Millisecond, 10 * time.Millisecond, 0.4
	type request struct{ asked, done time.Time }
	var flying []request
	var queues []time.Duration
	p, random, next, idleAt, parts := NewPacer(0), rand.New(rand.NewPCG(1, 0)), noon, noon, 0.0
	for i, now := range ticks {
		flying = slices.DeleteFunc(flying, func(r request) bool {
			if !r.done.After(now) {
				p.Arrived(now, proof.Key{byte(i % 6)}, PartBytes, now.Sub(r.asked))
				parts++
			}
			return !r.done.After(now)
		})
		if most, _ := p.Window(); !now.Before(next) && len(flying) < most {
			idleAt, next = later(idleAt, now).Add(partTime), now.Add(p.Asked(now, PartBytes))
			done := idleAt.Add(trip + time.Duration(random.Int64N(int64(jitter))))
			if random.Float64() < lossyParts {
				done = done.Add(trip)
			}
			flying = append(flying, request{now, done})
		}
		queues = append(queues, idleAt.Sub(now))
	}
	slices.Sort(queues)
	if used, queue := parts*partTime.Minutes(), queues[len(queues)*95/100]; used < 0.85 || queue > 50*time.Millisecond {
		t.Errorf("repair took %.2f of the line, with a queue of %v", used, queue)
	}
}

var noon = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

// ticks yields each millisecond of a minute.
func ticks(yield func(int, time.Time) bool) {
	for i := 0; i < 60_000 && yield(i, noon.Add(time.Duration(i)*time.Millisecond)); i++ {
	}
}
