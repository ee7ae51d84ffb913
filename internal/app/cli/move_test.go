package cli

import (
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/protocol/survey"
)

func TestAcceptingAHandoverAcceptsNoOtherDoubt(t *testing.T) {
	handover := survey.Doubt{Handover: true}
	for i, tc := range []struct {
		cmd     importFlags
		salvage client.Salvage
		ok      bool
	}{
		{importFlags{AcceptGap: true}, client.Salvage{Unsure: []survey.Doubt{handover}}, false},
		{importFlags{AcceptHandover: true}, client.Salvage{Unsure: []survey.Doubt{handover}}, true},
		{importFlags{AcceptHandover: true}, client.Salvage{Unsure: []survey.Doubt{handover, {}}}, false},
		{importFlags{AcceptHandover: true}, client.Salvage{Gaps: []survey.Doubt{{}}}, false},
	} {
		if err := tc.cmd.judge("", &tc.salvage, new(importOutcome)); (err == nil) != tc.ok {
			t.Errorf("case %d: %v", i, err)
		}
	}
}
