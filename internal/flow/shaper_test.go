package flow

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"lanternpost.org/lanternpost/proof"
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
	if all := sent[Small] + sent[Fill] + sent[Bulk] + sent[Exchange] + sent[Background]; all > limit*(seconds+1) || all < limit*seconds*95/100 || sent[Background] < all/15 {
		t.Errorf("sent %v bytes in %d s", sent, seconds)
	}
}

// A soundedLine is an uplink that its node pings through, and a stranger who takes all that the shaper lets go.
type soundedLine struct {
	*Shaper
	bytesPerSecond float64
	router         time.Duration
	now, idleAt    time.Time
}

func newSoundedLine(mbit float64, router time.Duration) *soundedLine {
	l := &soundedLine{Shaper: NewShaper(0), bytesPerSecond: mbit * 1e6 / 8, router: router, now: time.Unix(1e9, 0)}
	l.Watch(Sounded)
	return l
}

// run returns what is sent in some seconds, as a share of the line. The stranger says lie of every piece, unless that is nil.
func (l *soundedLine) run(seconds int, lie *Flight) float64 {
	const part = 8 << 10
	random, sent := rand.New(rand.NewPCG(3, 4)), 0
	for ms := range 1000 * seconds {
		l.now = l.now.Add(time.Millisecond)
		dropping := false
		for ; l.Wait(l.now, Bulk) == 0; sent += part {
			l.Charge(l.now, Bulk, part)
			if queued := max(l.idleAt.Sub(l.now), 0); queued < l.router {
				l.idleAt = l.now.Add(queued + time.Duration(part/l.bytesPerSecond*float64(time.Second)))
			} else {
				dropping = true
			}
			if lie != nil && sent%(8*part) == 0 {
				l.Observe(l.now, *lie)
			}
		}
		if ms%100 == 0 {
			o := Sounding{Queued: max(l.idleAt.Sub(l.now), 0), Sent: 3}
			for range o.Sent {
				if o.Queued > 400*time.Millisecond || (dropping || o.Queued > l.router*3/4) && random.Float64()*l.Rate(l.now) > l.bytesPerSecond {
					o.Lost++
				}
			}
			l.Sound(l.now, o)
		}
	}
	return float64(sent) / l.bytesPerSecond / float64(seconds)
}

func TestASoundedLineIsNeitherFloodedNorThrottledWhateverAStrangerSays(t *testing.T) {
	for name, lie := range map[string]*Flight{
		"nothing":     nil,
		"it is slow":  {Bytes: 64 << 10, Queued: time.Second, Spread: time.Hour, Held: true},
		"it is quick": {Bytes: 64 << 10, ReplyBytes: 64 << 10, Held: true},
	} {
		for _, mbit := range []float64{2, 20, 500} {
			for _, router := range []time.Duration{50 * time.Millisecond, time.Second} {
				l := newSoundedLine(mbit, router)
				l.run(5, lie)
				if used := l.run(30, lie); used < 0.4 || used > 1.3 {
					t.Errorf("a stranger says %s of %v Mbit/s behind a router of %v, and %.2f of that is sent", name, mbit, router, used)
				}
				if speed := l.Measured(l.now) / l.bytesPerSecond; speed != 0 && (speed < 0.5 || speed > 2) {
					t.Errorf("a stranger says %s of %v Mbit/s behind a router of %v, and the capacity goes by %.2f of that", name, mbit, router, speed)
				}
			}
		}
	}
}

func TestOneBurstThatCostsThePingsDoesNotThrottleALine(t *testing.T) {
	l := newSoundedLine(50, 50*time.Millisecond)
	l.run(10, nil)
	lost := Sounding{Queued: 400 * time.Millisecond, Sent: 3, Lost: 3}
	l.Sound(l.now, lost)
	if kept := l.Rate(l.now) / l.bytesPerSecond; kept < 0.75 {
		t.Errorf("after one lost sounding the node keeps to %.2f of its line", kept)
	}
	l.Sound(l.now, lost)
	if kept := l.Rate(l.now) / l.bytesPerSecond; kept > 0.55 {
		t.Errorf("after two lost soundings in a row the node still sends %.2f of its line", kept)
	}
}

// A ping also crosses the node's own downlink, which a write or repair may have filled.
func TestAQueueElsewhereDoesNotThrottleALineBelowWhatItHasCarried(t *testing.T) {
	l := newSoundedLine(20, 50*time.Millisecond)
	l.run(10, nil)
	for range 10 {
		l.Sound(l.now, Sounding{Queued: 60 * time.Millisecond, Sent: 3})
	}
	if kept := l.Rate(l.now) / l.bytesPerSecond; kept < 0.75 {
		t.Errorf("the node keeps to %.2f of its line", kept)
	}
}

func TestFalseReportsCountForNothingOrAreSoonForgotten(t *testing.T) {
	for _, watch := range []Watch{Unwatched, NoLine, Sounded} {
		s, now := NewShaper(0), time.Unix(1e9, 0)
		s.Watch(watch)
		before := s.Rate(now)
		for range 1000 {
			s.Observe(now, Flight{Bytes: 64 << 10, Queued: time.Second, Spread: time.Hour, Held: true})
		}
		if rate := s.Rate(now); watch != Unwatched && rate != before || rate != 0 && rate < leastRate || s.Measured(now) != 0 {
			t.Errorf("watch %d: the rate has gone from %v to %v, and the capacity goes by %v", watch, before, rate, s.Measured(now))
		}
		if later := now.Add(10 * time.Second); s.Rate(later) != before || s.Speed(later) != 0 {
			t.Errorf("watch %d: ten seconds later the rate is %v, and the speed %v", watch, s.Rate(later), s.Speed(later))
		}
	}
}

// A read needs most of its cohort, so members that each turned away other readers would serve none.
func TestMembersWhoseLinesAreFullOfHeadsTurnAwayTheSameReaders(t *testing.T) {
	const members, readers, headBytes = 7, 2000, 800
	random, now := rand.New(rand.NewPCG(5, 6)), time.Unix(1e9, 0)
	var lines [members]*Shaper
	for i := range lines {
		lines[i] = NewShaper(0)
		lines[i].Watch(Sounded)
		lines[i].gauge.ceiling = 250_000
	}
	sent, served := 0, 0
	for range readers {
		now = now.Add(2 * time.Millisecond)
		var reader proof.Key
		binary.BigEndian.PutUint64(reader[:], random.Uint64())
		heads := 0
		for _, s := range lines {
			if s.Spend(now, 600); s.MayQuery(now, Account{ID: reader}, reader) {
				s.Replied(now, Account{ID: reader}, headBytes)
				heads++
			}
			if random.IntN(20) == 0 { // each member has other readers too
				s.MayQuery(now, Account{}, proof.Key{byte(random.IntN(256))})
			}
		}
		if sent += heads; heads >= 5 {
			served++
		}
	}
	if sent > members*readers/2 || served < sent/members*2/3 || !lines[0].Swamped(now) {
		t.Errorf("%d heads were sent to %d readers, of whom %d had five", sent, readers, served)
	}
}

// The line has room by the node's own count, since the queue is the household's.
func TestRepairThatGivesWayKeepsToItsShareThoughPacketsAreLost(t *testing.T) {
	const piece, lost, seconds = 64 << 10, 3 << 10, 30
	l, sent := newSoundedLine(20, 50*time.Millisecond), 0
	l.run(10, nil)
	for ms := range 1000 * seconds {
		if l.now = l.now.Add(time.Millisecond); ms%100 == 0 {
			l.Sound(l.now, Sounding{Queued: 30 * time.Millisecond, Sent: 3})
		}
		bytes := 0
		if ms%50 == 0 {
			bytes = lost
		} else if l.Wait(l.now, Background) == 0 {
			bytes = piece
		}
		if l.Charge(l.now, Background, bytes); ms >= 1000*seconds/2 {
			sent += bytes
		}
	}
	if share := float64(sent) / l.Rate(l.now) / (seconds / 2); share < 0.9*guaranteedShare || share > 1.1*guaranteedShare {
		t.Errorf("repair had %.3f of the line", share)
	}
}

// Each burst of readers is held for a moment, and the line is clear again when the next ping leaves.
func TestBurstsOnALineWithRoomDoNotLiftTheRateBeyondIt(t *testing.T) {
	const piece = 64 << 10
	for _, mbit := range []float64{20, 50, 100} {
		l := newSoundedLine(mbit, 50*time.Millisecond)
		for tick := range 600 {
			if l.now = l.now.Add(100 * time.Millisecond); tick%5 == 0 {
				for range 3 {
					l.Wait(l.now, Bulk)
					l.Charge(l.now, Bulk, piece)
					l.Observe(l.now, Flight{Bytes: piece, ReplyBytes: piece, Spread: time.Duration(piece / l.bytesPerSecond * float64(time.Second)), Held: true})
				}
			}
			l.Sound(l.now, Sounding{Sent: 3, Lost: tick % 2})
		}
		if share := l.Rate(l.now) / l.bytesPerSecond; share < 0.9 || share > 1.01 {
			t.Errorf("on %v Mbit/s the rate is %.3g times the line's", mbit, share)
		}
	}
}

func TestSlowProcessorsDoNotLeaveALineThrottled(t *testing.T) {
	const piece = 64 << 10
	l := newSoundedLine(20, 50*time.Millisecond)
	play := func(ticks int, speed float64, o Sounding) float64 {
		for range ticks {
			l.now = l.now.Add(100 * time.Millisecond)
			l.Charge(l.now, Bulk, piece/4)
			l.Sound(l.now, o)
			l.Observe(l.now, Flight{Bytes: piece, ReplyBytes: piece, Queued: o.Queued, Spread: time.Duration(piece / speed * float64(time.Second))})
		}
		return l.Rate(l.now) / l.bytesPerSecond
	}
	play(50, l.bytesPerSecond, Sounding{Sent: 3})
	if kept := play(50, slowLine, Sounding{Queued: 30 * time.Millisecond, Sent: 3}); kept < 0.6 {
		t.Errorf("while its callers are slow to read, the node keeps to %.2f of its line", kept)
	}
}
