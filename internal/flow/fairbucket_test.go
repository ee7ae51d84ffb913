package flow

import (
	"testing"
	"time"
)

func TestJunkMakesTokensScarceForItsAccountAndNoOther(t *testing.T) {
	f, start, junk := NewFairBucket(100, 100), time.Unix(1e9, 0), 0
	for now := start; now.Sub(start) < time.Minute; now = now.Add(50 * time.Millisecond) {
		if f.Take(now, stranger(1)) {
			f.Penalize(now, stranger(1))
			junk++
		}
		if !f.Take(now, stranger(2)) {
			t.Fatal("another account was refused")
		}
	}
	if junk > 30+60 || junk < 60 {
		t.Errorf("a sender of junk had %d tokens in a minute, want 30 at once and one a second", junk)
	}
	if !f.Take(start.Add(time.Minute+2*time.Second), stranger(1)) {
		t.Error("the penalty did not end")
	}
}

func TestAFairBucketKeepsItsRateAndTheGreedyDoNotKeepOthersOut(t *testing.T) {
	const seconds, rate, burst = 60, 200, 1000
	for _, greedy := range []int{1, 50, 1000, 50_000} {
		f, start, allowed, keptOut := NewFairBucket(rate, burst), time.Unix(1e9, 0), 0, 0
		for i := range seconds * 1000 {
			now := start.Add(time.Duration(i) * time.Millisecond)
			if f.Take(now, stranger(i%greedy)) {
				allowed++
			}
			newcomer := stranger(i)
			newcomer.ID[2] = 2
			if i%50 == 0 && !f.Take(now, newcomer) {
				keptOut++
			}
		}
		if allowed > burst+seconds*rate || allowed < seconds*rate*3/4 {
			t.Errorf("%d accounts had %d tokens", greedy, allowed)
		}
		if greedy <= 1000 && keptOut > 0 {
			t.Errorf("%d accounts kept out %d newcomers", greedy, keptOut)
		}
	}
}
