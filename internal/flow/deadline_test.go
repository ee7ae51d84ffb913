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

func TestALineIsCloggedOnlyWhileItIsBusyAndNoAnswerIsPrompt(t *testing.T) {
	at := func(seconds int) time.Time { return time.Unix(int64(seconds), 0) }
	for name, c := range map[string]struct {
		rate       int
		answerTook time.Duration
		want       time.Duration
	}{
		"a deep queue":    {125_000, 3 * time.Second, 10 * time.Second},
		"a shallow queue": {125_000, time.Second / 5, 0},
		"a trickle":       {SlowestRate / 4, 3 * time.Second, time.Second / 4},
	} {
		var l Line
		for s := 1; s <= 10; s++ {
			l.Moved(MovingSince(at(s-1), at(s), c.rate), at(s))
			l.Answered(at(s).Add(-c.answerTook), at(s))
		}
		if since, until := l.Clogged(); until.Sub(since) != c.want {
			t.Errorf("%s: clogged for %v, want %v", name, until.Sub(since), c.want)
		}
	}
}
