package figures

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/lab/check"
	"lanternpost.org/lanternpost/internal/lab/history"
)

// probed returns a run with one read, in which so many of 5,000 probes were late by so much.
func probed(t *testing.T, p Part, probes int, by time.Duration) (r *Result, text, encoded string) {
	for i := range 5000 {
		if i == probes {
			by = time.Millisecond
		}
		p.WANLateness.Add(by, false)
	}
	h := &history.History{Calls: []history.Call{{Op: history.Get, Outcome: history.Absent, End: time.Millisecond}}}
	r = NewResult(&p, h, check.Run(h))
	var printed strings.Builder
	r.Print(&printed)
	data, err := json.Marshal(r)
	if err != nil {
		t.Fatal(err)
	}
	return r, printed.String(), string(data)
}

func TestARunWhoseDelayLineWasLateFailsAndGivesNoFigures(t *testing.T) {
	for name, c := range map[string]struct {
		probes int
		by     time.Duration
		void   bool
	}{
		"on time":              {0, 0, false},
		"a hiccup":             {4, 80 * time.Millisecond, false},
		"often somewhat late":  {100, 30 * time.Millisecond, true},
		"one stall of a while": {25, 500 * time.Millisecond, true},
	} {
		r, text, encoded := probed(t, Part{}, c.probes, c.by)
		if r.Passed() == c.void || strings.Contains(text, "VOID") != c.void || strings.Contains(encoded, `"void"`) != c.void ||
			strings.Contains(text, "p50") == c.void || strings.Contains(encoded, `"reads"`) == c.void {
			t.Errorf("%s: passed: %v\n%s\n%s", name, r.Passed(), text, encoded)
		}
	}
}

func TestAnUntimedRunIsExcusedItsLatenessAndNothingElse(t *testing.T) {
	if r, text, encoded := probed(t, Part{Untimed: true}, 5000, time.Second); !r.Passed() || strings.Contains(text, "p50") || strings.Contains(encoded, `"reads"`) {
		t.Errorf("passed: %v\n%s\n%s", r.Passed(), text, encoded)
	}
	for _, p := range []Part{{Untimed: true, Violations: 1}, {Untimed: true, Failures: []string{"repair had not finished"}}} {
		if r, text, _ := probed(t, p, 5000, time.Second); r.Passed() {
			t.Errorf("it passed:\n%s", text)
		}
	}
}

func TestARunOnStarvedMachinesIsVoidIfItsScenarioLimitsTheirUse(t *testing.T) {
	for name, c := range map[string]struct {
		most           float64
		measured, over int
		late           time.Duration
		void           bool
	}{
		"no limit":            {0, 40, 40, time.Second, false},
		"two of forty over":   {0.7, 40, 2, time.Millisecond, false},
		"three over":          {0.7, 40, 3, time.Millisecond, true},
		"late calls":          {0.7, 40, 0, 30 * time.Millisecond, true},
		"one is not measured": {0.7, 39, 0, time.Millisecond, true},
	} {
		p := &Part{Setup: Setup{Machines: 40, MostBusy: c.most}}
		for i := range c.measured {
			p.Gauges.Add(MachineBusy, map[bool]float64{true: 71, false: 69}[i < c.over])
		}
		if p.Calls.Lateness.Add(c.late, false); p.starved() != "" != c.void {
			t.Errorf("%s: %q", name, p.starved())
		}
	}
}
