package figures

import (
	"encoding/json"
	"fmt"

	"lanternpost.org/lanternpost/internal/lab/check"
	"lanternpost.org/lanternpost/internal/lab/latency"
)

// The delay line may add so many milliseconds of its own to a round trip. The first is about a tenth of the lowest target for
// a read. The second keeps out a stall that is too short to show at p99, and yet holds up one read in a hundred. See journal/yardstick.md.
const mostLateP99, mostLateP999 = 20, 100

// voidBecause returns why a run's figures describe the lab and not the product, or "" if they do not.
func voidBecause(line latency.Summary) string {
	switch {
	case line.Misses > 0:
		return "the delay line could not be measured"
	case line.P99 > mostLateP99 || line.P999 > mostLateP999:
		return fmt.Sprintf("the delay line was %.0f ms late at p99 and %.0f ms at p99.9, where %d and %d are allowed; run it alone on an idle machine",
			line.P99, line.P999, mostLateP99, mostLateP999)
	}
	return ""
}

// starved returns why the machines of a run that limits their use were too few or too slow, or "" if they were not.
// One in twenty may be over the limit, since a cohort does without two members in seven.
func (p *Part) starved() string {
	if p.MostBusy == 0 {
		return ""
	}
	busy, over := p.Gauges[MachineBusy], 0
	for _, percent := range busy {
		if percent > 100*p.MostBusy {
			over++
		}
	}
	switch late := p.Calls.Lateness.Summary().P99; {
	case len(busy) < p.Machines:
		return fmt.Sprintf("only %d of the %d machines could tell how busy they were", len(busy), p.Machines)
	case 20*over > len(busy):
		return fmt.Sprintf("%d of the %d machines were over %.0f%% busy, where one in twenty may be", over, len(busy), 100*p.MostBusy)
	case late > mostLateP99:
		return fmt.Sprintf("calls began %.0f ms late at p99, where %d are allowed", late, mostLateP99)
	}
	return ""
}

// MarshalJSON leaves out the figures of a void run, so that no script can quote them.
func (r *Result) MarshalJSON() ([]byte, error) {
	if r.Void == "" {
		type whole Result
		return json.Marshal((*whole)(r))
	}
	return json.Marshal(struct {
		Setup
		Void        string            `json:"void"`
		Violations  int               `json:"violations"`
		FaultsFired int               `json:"faults_fired"`
		Failures    []string          `json:"failures"`
		WANLateness latency.Summary   `json:"wan_lateness"`
		Unread      []Unread          `json:"unread,omitempty"`
		Errors      map[string]uint64 `json:"errors,omitempty"`
		Check       *check.Result     `json:"check"`
		History     string            `json:"history"`
		Report      string            `json:"report,omitempty"`
	}{r.Setup, r.Void, r.Violations, r.FaultsFired, r.Failures, r.WANLateness, r.Unread, r.Errors, r.Check, r.History, r.Report})
}
