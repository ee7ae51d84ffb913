package datagram

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/base/recent"
)

func TestOnlyARepeatThatCrossedOurAnswerIsIgnored(t *testing.T) {
	s := &Server{late: recent.New[callKey, time.Time](maxLate)}
	for _, step := range []struct {
		what             string
		call             uint64
		arrived, takenUp int64 // in milliseconds
		ignored          bool
	}{
		{"a request that has waited", 1, 0, 100, false},
		{"its repeat", 1, 50, 150, true},
		{"another call", 2, 50, 150, false},
		{"a repeat because the answer was lost", 1, 200, 300, false},
	} {
		if s.overtaken(callKey{number: step.call}, time.UnixMilli(step.arrived), time.UnixMilli(step.takenUp)) != step.ignored {
			t.Errorf("%s: ignored is not %v", step.what, step.ignored)
		}
	}
}
