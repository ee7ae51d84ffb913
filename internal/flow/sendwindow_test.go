package flow

import (
	"testing"
	"time"
)

func TestSendWindowsFillALineAndNotItsQueue(t *testing.T) {
	const streams, trip, tick = 7, 50 * time.Millisecond, 10 * time.Millisecond
	for _, mbit := range []int{1, 5, 50, 1000} {
		type flight struct {
			stream  int
			total   int64
			arrives time.Time
		}
		var windows [streams]SendWindow
		var flights []flight
		var longest time.Duration
		began, sent := time.Unix(1, 0), 0
		free := began
		for now := began; now.Sub(began) < 30*time.Second; now = now.Add(tick) {
			for ; len(flights) > 0 && !flights[0].arrives.After(now); flights = flights[1:] {
				windows[flights[0].stream].Acknowledge(now, flights[0].total)
			}
			for i := range windows {
				for n := 1; n > 0; sent += n {
					if n = windows[i].Take(now, mbit<<14); n > 0 {
						free = now.Add(max(free.Sub(now), 0) + time.Duration(8*n)*time.Microsecond/time.Duration(mbit))
						flights = append(flights, flight{i, windows[i].written, free.Add(trip)})
					}
				}
			}
			longest = max(longest, free.Sub(now))
		}
		if longest > 5*time.Second || sent < 29*mbit*125_000 {
			t.Errorf("at %d Mbit/s the queue reached %v, and %d bytes were sent", mbit, longest, sent)
		}
	}
}

func TestAReceiverCannotAcknowledgeWhatWasNotSent(t *testing.T) {
	var w SendWindow
	w.Take(time.Time{}, 100)
	for _, c := range [][3]int64{{1 << 40, 0, 100}, {50, 100, 100}} {
		if from, to := w.Acknowledge(time.Time{}, c[0]); from != c[1] || to != c[2] {
			t.Errorf("a total of %d acknowledged from %d to %d", c[0], from, to)
		}
	}
}
