package flow

import (
	"testing"
	"time"
)

// expiry returns when a deadline of ten seconds passes, if so many transfers each move so many bytes a second for a while.
func expiry(transfers, rate int, moving time.Duration) time.Duration {
	began := time.Unix(1, 0)
	d := NewDeadline(began, 10*time.Second)
	for now := began.Add(time.Second); now.Before(d.At()) && now.Sub(began) <= moving; now = now.Add(time.Second) {
		for range transfers {
			d.Excuse(MovingSince(now.Add(-time.Second), now, rate), now)
		}
	}
	return d.At().Sub(began).Round(time.Second)
}

func TestADeadlineBoundsTheTimeWithoutProgress(t *testing.T) {
	for name, c := range map[string]struct{ got, want time.Duration }{
		"nothing moves":                        {expiry(0, 0, 0), 10 * time.Second},
		"a seventh of 1 Mbit/s, for a minute":  {expiry(1, 17_000, time.Minute), 70 * time.Second},
		"seven transfers excuse a minute once": {expiry(7, 17_000, time.Minute), 70 * time.Second},
		"a fast line saves nothing up":         {expiry(1, 1<<30, time.Second), 11 * time.Second},
		"liars trickle":                        {expiry(7, 50, time.Hour), 10 * time.Second},
		"a liar is just quick enough for ever": {expiry(1, SlowestRate, time.Hour), 10*time.Second + LongestExcuse},
	} {
		if c.got != c.want {
			t.Errorf("%s: it passes after %v, want %v", name, c.got, c.want)
		}
	}
}
