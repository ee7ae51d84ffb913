package cli

import (
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/protocol/survey"
)

func TestAcceptingAHandoverAcceptsNoOtherDoubt(t *testing.T) {
	handover := survey.Doubt{Handover: true}
	for i, tc := range []struct {
		cmd     moveCommand
		salvage client.Salvage
		ok      bool
	}{
		{moveCommand{AcceptGap: true}, client.Salvage{Unsure: []survey.Doubt{handover}}, false},
		{moveCommand{AcceptHandover: true}, client.Salvage{Unsure: []survey.Doubt{handover}}, true},
		{moveCommand{AcceptHandover: true}, client.Salvage{Unsure: []survey.Doubt{handover, {}}}, false},
		{moveCommand{AcceptHandover: true}, client.Salvage{Gaps: []survey.Doubt{{}}}, false},
	} {
		if err := tc.cmd.judge(&tc.salvage, 0, 0); (err == nil) != tc.ok {
			t.Errorf("case %d: %v", i, err)
		}
	}
}
