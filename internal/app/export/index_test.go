package export

import (
	"errors"
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// Each kind of doubt has its own flag. One that the index dropped would be accepted by another's.
func TestAnIndexKeepsTheKindOfEachDoubt(t *testing.T) {
	net, dir, why := prooftest.New(5, 7), t.TempDir(), errors.New("why")
	doubts := []survey.Doubt{{Reason: why}, {Reason: why, Handover: true}, {Reason: why, Restarts: true}, {Reason: why, Handover: true, Restarts: true}}
	written, err := Write(t.Context(), dir, net.Owner, net.Genesis, net.Owner.Key(), &client.Salvage{Unsure: doubts, Writable: why})
	if err != nil {
		t.Fatal(err)
	} else if err := written.Seal(); err != nil {
		t.Fatal(err)
	}
	read, err := Open(t.Context(), dir)
	if err != nil || len(read.Unsure) != len(doubts) || read.Writable == nil {
		t.Fatalf("got %+v, %v", read, err)
	}
	for i, d := range read.Unsure {
		if d.Handover != doubts[i].Handover || d.Restarts != doubts[i].Restarts {
			t.Errorf("%+v has become %+v", doubts[i], d)
		}
	}
}
