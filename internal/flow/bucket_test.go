package flow

import (
	"testing"
	"time"
)

func TestABucketGivesItsBurstAndThenItsRate(t *testing.T) {
	b, now, taken := Bucket{Rate: 10, Burst: 5}, time.Unix(1e9, 0), 0
	for range 1001 {
		for b.Take(now, 1) {
			taken++
		}
		now = now.Add(10 * time.Millisecond)
	}
	if taken < 104 || taken > 105 {
		t.Errorf("%d tokens in 10 s, want 105", taken)
	}
	if level := b.Level(now.Add(time.Hour)); level != 5 {
		t.Errorf("an idle bucket has %v tokens, want its burst", level)
	}
}

func TestADebtIsPaidAtTheBucketsRate(t *testing.T) {
	b, now := Bucket{Rate: 10, Burst: 5}, time.Unix(1e9, 0)
	b.Charge(now, 25)
	if wait := b.Wait(now, 0); wait != 2*time.Second {
		t.Errorf("the debt takes %v to pay, want 2 s", wait)
	}
	if b.Take(now.Add(-time.Hour), 1) || !b.Take(now.Add(b.Wait(now, 1)), 1) {
		t.Error("a token came before its time, or not at its time")
	}
}

func TestABucketWithoutARateIsFilledOnlyByHand(t *testing.T) {
	b, now := Bucket{Burst: 2}, time.Unix(1e9, 0)
	if !b.Take(now, 2) || b.Wait(now.Add(time.Hour), 1) < 1000*time.Hour {
		t.Error("it did not start full, or it fills by itself")
	}
	if b.Add(10); b.Level(now) != 2 {
		t.Errorf("it holds %v tokens, want its burst", b.Level(now))
	}
}

func TestOneSenderCannotUseUpAnothersRate(t *testing.T) {
	l, now := NewRateLimit(time.Second, 3), time.Now()
	allowed := 0
	for range 10 {
		if l.Take(now, stranger(1).ID) {
			allowed++
		}
	}
	if other, later := l.Take(now, stranger(2).ID), l.Take(now.Add(time.Second), stranger(1).ID); allowed != 3 || !other || !later {
		t.Errorf("allowed a burst of %d, another sender: %v, a second later: %v", allowed, other, later)
	}
}
