package stewardship

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/proof"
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

func TestNobodyIsBlamedForASilenceThatALongBlockHasCaused(t *testing.T) {
	timing, now := proof.PublicTiming(), time.Now()
	var block time.Duration
	s := &Server{timing: &timing, Config: Config{Now: func() time.Time { return now }, Read: func(func(*ledger.State)) { now = now.Add(block) }}}
	s.StartListening()
	for _, block = range []time.Duration{0, 0, 0, time.Second, 0, 6 * time.Second} {
		now = now.Add(timing.Heartbeat.Std() / 2)
		if s.Tick(); s.listenedFor(now) == 0 != (block > timing.Heartbeat.Std()) {
			t.Errorf("after a block of %v, it has listened for %v", block, s.listenedFor(now))
		}
	}
}
