package cli

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/protocol/client/survey"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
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
		{importFlags{AcceptHandover: true}, client.Salvage{Unsure: []survey.Doubt{{Handover: true, Restarts: true}}}, false},
		{importFlags{AcceptRestarts: true}, client.Salvage{Unsure: []survey.Doubt{{Handover: true, Restarts: true}}}, false},
		{importFlags{AcceptRestarts: true}, client.Salvage{Unsure: []survey.Doubt{{Restarts: true}}}, true},
	} {
		if err := tc.cmd.judge("", &tc.salvage, new(importOutcome)); (err == nil) != tc.ok {
			t.Errorf("case %d: %v", i, err)
		}
	}
}

func TestAGapIsAcceptedOnlyAfterItsHoldersHaveHadTimeToOffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timing, began := proof.PublicTiming(), time.Now()
		salvage, err := (&moveCommand{importFlags: importFlags{AcceptGap: true}}).list(t.Context(), timing, func() (*client.Salvage, error) {
			s := &client.Salvage{Gaps: make([]survey.Doubt, 1)}
			if time.Since(began) > (timing.Handover + timing.Reconcile).Std() {
				s.Blocks = make([][]*client.Remnant, 1)
			}
			return s, nil
		})
		if err != nil || len(salvage.Blocks) != 1 {
			t.Errorf("what the holders were about to offer is left behind: %v", err)
		}
	})
}

func TestACollectionThatIsBeingWrittenIsFrozenBeforeItIsMoved(t *testing.T) {
	net := prooftest.New(3, 4)
	cohort, writable := net.Seat(proof.Prefix{}), errors.New("it is not frozen")
	var history []*client.Remnant
	for _, seq := range []uint64{1, 2} {
		v, err := net.Verifier().Verify(cohort.Commit("minutes", seq, nil), net.Now)
		if err != nil {
			t.Fatal(err)
		}
		history = append(history, &client.Remnant{Verified: v})
	}
	higher, both := [][]*client.Remnant{history[1:]}, [][]*client.Remnant{history}
	for what, c := range map[string]struct {
		listed, again client.Salvage
		want          bool
	}{
		"is at rest":           {client.Salvage{Blocks: both, Writable: writable}, client.Salvage{Blocks: both}, false},
		"saves a lower write":  {client.Salvage{Blocks: higher, Writable: writable}, client.Salvage{Blocks: both}, true},
		"is frozen already":    {client.Salvage{Blocks: both}, client.Salvage{Blocks: both}, true},
		"has an unsure cohort": {client.Salvage{Blocks: higher, Writable: writable, Unsure: make([]survey.Doubt, 1)}, client.Salvage{Blocks: both}, false},
	} {
		if first, err := freezesFirst(&c.listed, func() (*client.Salvage, error) { return &c.again, nil }); err != nil || first != c.want {
			t.Errorf("a collection that %s is frozen first: %v, %v", what, first, err)
		}
	}
}
