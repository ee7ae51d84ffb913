package flow

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A line is an uplink with a router's queue in front of it, and readers who each want a large block now and then.
type line struct {
	bytesPerSecond, readersLine float64
	load                        float64 // what readers ask for, as a share of the line
	liars                       float64 // the share of reports that claim a full line of 1 Mbit/s
	bunched                     float64 // the share that say, of a caller that read them late, that all packets came at once

	sent, overflowed int // pieces, after the first five seconds
}

func (l *line) run(seconds int) {
	const piece, together, router = 64 << 10, 3, 60 * time.Millisecond
	s, random, start := NewShaper(0), rand.New(rand.NewPCG(1, 2)), time.Unix(1e9, 0)
	takes := func(rate float64) time.Duration { return time.Duration(piece / rate * float64(time.Second)) }
	reports, idleAt, waiting, held := make(map[int][]Flight), start, 0, false
	for ms := range 1000 * seconds {
		now := start.Add(time.Duration(ms) * time.Millisecond)
		if ms == 5000 {
			l.sent, l.overflowed = 0, 0
		}
		for _, f := range reports[ms] {
			s.Observe(now, f)
		}
		for due := l.load * l.bytesPerSecond / 1000 / piece / together; due > 0; due-- {
			if random.Float64() < due {
				waiting += together
			}
		}
		for ; waiting > 0 && s.Wait(now, Bulk) == 0; waiting-- {
			s.Charge(now, Bulk, piece)
			queued := max(idleAt.Sub(now), 0)
			if queued > router {
				l.overflowed++
				continue
			}
			l.sent++
			idleAt = now.Add(queued + takes(l.bytesPerSecond))
			jitter := time.Duration(random.IntN(10)-3) * time.Millisecond
			f := Flight{Bytes: piece, ReplyBytes: piece, Queued: queued + jitter, Spread: takes(min(l.bytesPerSecond, l.readersLine)), Held: held}
			back := ms + 50 + int((f.Queued + f.Spread).Milliseconds())
			if random.Float64() < l.liars {
				f.Queued, f.Spread = time.Second, takes(slowLine)
			}
			if l.bunched > 0 && random.Float64() < l.bunched {
				f.Queued, f.Spread = 0, 0
			}
			reports[back] = append(reports[back], f)
		}
		held = waiting > 0
	}
}

func (l *line) used(seconds int) float64 {
	return float64(l.sent) * (64 << 10) / l.bytesPerSecond / float64(seconds-5)
}

func TestAShaperFindsTheSpeedOfAnyUplinkAndKeepsItsQueueShort(t *testing.T) {
	for _, mbit := range []float64{8, 20, 50, 100, 1000} {
		for _, load := range []float64{0.5, 2} {
			l := line{bytesPerSecond: mbit * 1e6 / 8, readersLine: 1e9, load: load}
			l.run(60)
			if l.overflowed > l.sent/20 || l.used(60) < 0.85*min(load, 1) {
				t.Errorf("%v Mbit/s, asked for %v of it: %.2f was used, and %d pieces of %d met a full router", mbit, load, l.used(60), l.overflowed, l.sent)
			}
		}
	}
}

func TestAFewFlightsThatSeemFastDoNotLiftTheLimit(t *testing.T) {
	l := line{bytesPerSecond: 20e6 / 8, readersLine: 1e9, load: 2, bunched: 0.05}
	if l.run(60); l.overflowed > l.sent/10 || l.used(60) < 0.85 {
		t.Errorf("%.2f was used, and %d pieces of %d met a full router", l.used(60), l.overflowed, l.sent)
	}
}

func TestNeitherSlowReadersNorLiarsThrottleAFastUplink(t *testing.T) {
	for name, l := range map[string]line{
		"readers on slow lines": {readersLine: slowLine},
		"a tenth of liars":      {readersLine: 1e9, liars: 0.1},
		"a half of liars":       {readersLine: 1e9, liars: 0.5},
	} {
		l.bytesPerSecond, l.load = 1e9/8, 0.3
		if l.run(20); l.used(20) < 0.9*l.load {
			t.Errorf("%s: %.2f of the uplink was used, of the %.2f that was asked for", name, l.used(20), l.load)
		}
	}
}

func TestADeclaredLimitIsKeptAndEveryPriorityGetsSomeOfIt(t *testing.T) {
	const limit, seconds = 1_000_000, 60
	s, start, sent := NewShaper(limit), time.Unix(1e9, 0), [Priorities]int{}
	for now := start; now.Sub(start) < seconds*time.Second; now = now.Add(time.Millisecond) {
		for p := range Priorities {
			if s.Wait(now, p) == 0 {
				s.Charge(now, p, 64<<10)
				sent[p] += 64 << 10
			}
		}
	}
	if all := sent[Small] + sent[Bulk] + sent[Exchange] + sent[Background]; all > limit*(seconds+1) || all < limit*seconds*95/100 || sent[Background] < all/15 {
		t.Errorf("sent %v bytes in %d s", sent, seconds)
	}
}
