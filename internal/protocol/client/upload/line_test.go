package upload

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/proof"
)

// directShare plays uploads of the largest block, one every gap, over a line that carries
// so many Mbit/s in order. Each then waits for its cohort. It returns the share that supplied every member.
func directShare(mbit float64, gap, cohortTakes time.Duration) float64 {
	const uploads, size = 200, proof.MaxBlockBytes
	type event struct {
		at time.Time
		do func(time.Time)
	}
	var l Line
	var events []event
	var idleAt time.Time
	direct := 0
	for i := range uploads {
		now := time.Unix(1e9, 0).Add(time.Duration(i) * gap)
		slices.SortStableFunc(events, func(a, b event) int { return a.at.Compare(b.at) })
		for ; len(events) > 0 && !events[0].at.After(now); events = events[1:] {
			events[0].do(events[0].at)
		}
		l.addLoad(now, 7*size)
		l.enqueue(now, relayedCopies*size)
		bytes := size
		if further := (7 - relayedCopies) * size; l.affords(now, bid{bulk: gap < 100*time.Millisecond, size: size, further: further, trip: 50 * time.Millisecond}) {
			l.enqueue(now, further)
			bytes, direct = 7*size, direct+1
		}
		l.begin(now)
		idleAt = now.Add(max(idleAt.Sub(now), 0) + timeToSend(bytes, mbit*1e6/8))
		events = append(events, event{idleAt, func(at time.Time) { l.deliver(at, bytes, now) }},
			event{idleAt.Add(cohortTakes), func(at time.Time) { l.addLoad(at, -7*size) }})
	}
	return float64(direct) / uploads
}

func TestOnlyALineWithRoomToSpareCarriesEveryCopy(t *testing.T) {
	for name, c := range map[string]struct {
		mbit             float64
		gap, cohortTakes time.Duration
		direct           bool
	}{
		"a few writes on a slow line":             {20, 10 * time.Second, time.Second, false},
		"a few writes on a fast line":             {200, 10 * time.Second, time.Second, true},
		"a large file that fills a fast line":     {200, 50 * time.Millisecond, time.Second, false},
		"many writes that wait for their cohorts": {200, 400 * time.Millisecond, 10 * time.Second, true},
	} {
		if share := directShare(c.mbit, c.gap, c.cohortTakes); c.direct && share < 0.98 || !c.direct && share > 0.02 {
			t.Errorf("%s: %.0f%% of the uploads supplied every member", name, 100*share)
		}
	}
}

func TestABurstMayQueueOnALineThatHasHadRoomButNotForLong(t *testing.T) {
	var l Line
	now, b := time.Unix(1e9, 0), bid{size: 1e6, further: 5e6, trip: 50 * time.Millisecond}
	l.addLoad(now, 1e9)
	l.begin(now.Add(-time.Second))
	l.deliver(now, 10e6, now.Add(-time.Second))
	if !l.affords(now, b) {
		t.Fatal("an idle line of 80 Mbit/s has no room")
	}
	l.enqueue(now, 20e6)
	bulk := b
	if bulk.bulk = true; !l.affords(now, b) || l.affords(now, bulk) {
		t.Error("behind two seconds of queue, a single write must have room and a bulk one none")
	}
	now = now.Add(burstFor)
	if l.enqueue(now, 20e6); l.affords(now, b) {
		t.Error("a standing queue passes for a burst")
	}
}

func TestABlockGoesWithItsProposalOnlyIfALostRaceWouldCostLittle(t *testing.T) {
	const near, far = time.Millisecond, 50 * time.Millisecond
	for _, c := range []struct {
		mbit, size int
		trip       time.Duration
		want       int // of ten at once
	}{{0, 9000, near, 0}, {20, 64 << 10, far, 0}, {100, 64 << 10, far, 1}, {1000, 1 << 20, far, 0}, {100, 1 << 20, near, 0}, {1000, 1 << 20, near, 10}} {
		var l Line
		now, got := time.Unix(1e9, 0), 0
		l.begin(now.Add(-time.Second))
		l.deliver(now, c.mbit*1e6/8, now.Add(-time.Second))
		for range 10 {
			if l.Inlines(now, uint32(c.size), 7, c.trip) {
				got++
			}
		}
		if got != c.want {
			t.Errorf("%+v: %d went with their proposals", c, got)
		}
	}
}
