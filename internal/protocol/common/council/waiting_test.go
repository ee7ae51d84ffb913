package council_test

import (
	"strings"
	"testing"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestTroublesNameTheMissingStewardAndTheDisk(t *testing.T) {
	stewards := prooftest.New(3, 4).Genesis.Stewards
	text := strings.Join(council.ExplainAll(stewards, map[proof.Key]*wire.Waiting{
		stewards[0].ID: {Unreached: wire.Stewards{stewards[2].ID}},
		stewards[1].ID: {},
		stewards[2].ID: {Wait: wire.WaitForRoom},
	}), " ")
	if !strings.Contains(text, stewards[3].ID.Short()) || !strings.Contains(text, "takes no writes") || strings.Contains(text, "firewalls") {
		t.Error(text)
	}
}
