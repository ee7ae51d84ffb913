package stewardship

import (
	"testing"
	"time"
)

func TestStewardDoesNotCountItsOwnPauseAsSilence(t *testing.T) {
	var a liveness
	start := time.Now()
	a.restart(start)
	for _, step := range []struct{ at, want time.Duration }{{1, 1}, {3, 3}, {60, 0}, {61, 1}, {20, 0}} {
		if got := a.listenedFor(start.Add(step.at*time.Second), 2*time.Second); got != step.want*time.Second {
			t.Errorf("at second %d it has listened for %v, want %ds", step.at, got, step.want)
		}
	}
}
