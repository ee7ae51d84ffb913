package cli

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/protocol/survey"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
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
		{moveCommand{AcceptHandover: true}, client.Salvage{Unsure: []survey.Doubt{{Handover: true, Restarts: true}}}, false},
		{moveCommand{AcceptRestarts: true}, client.Salvage{Unsure: []survey.Doubt{{Handover: true, Restarts: true}}}, false},
		{moveCommand{AcceptRestarts: true}, client.Salvage{Unsure: []survey.Doubt{{Restarts: true}}}, true},
		{moveCommand{AcceptHandover: true, AcceptRestarts: true}, client.Salvage{Writable: errors.New("it runs")}, false},
	} {
		if err := tc.cmd.judge(&tc.salvage, 0, 0); (err == nil) != tc.ok {
			t.Errorf("case %d: %v", i, err)
		}
	}
}

func TestAMoveFindsTheBlocksThatAnEarlierRunBegan(t *testing.T) {
	net := prooftest.New(5, 7)
	cohort, cmd := net.Seat(proof.Prefix{}), &moveCommand{Proofs: t.TempDir()}
	salvage := new(client.Salvage)
	for seq, name := range []string{"unshown", "unshown", "shown"} {
		v, err := net.Verifier().Verify(cohort.Prove(cohort.Propose(name, uint64(1+seq), nil)), net.Now)
		if err = errors.Join(err, cmd.keep(v), os.WriteFile(filepath.Join(cmd.Proofs, "junk.proof"), nil, 0o644)); err != nil {
			t.Fatal(err)
		}
		salvage.Blocks = [][]*client.Remnant{{{Verified: v}}}
	}
	for collection, want := range map[proof.Key][]string{net.Owner.Key(): {"unshown"}, {1}: nil} {
		if got, err := cmd.begunBefore(collection, salvage); err != nil || !slices.Equal(got, want) {
			t.Errorf("got %q, and the error %v; want %q", got, err, want)
		}
	}
}

func TestAGapIsAcceptedOnlyAfterItsHoldersHaveHadTimeToOffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timing, began := proof.PublicTiming(), time.Now()
		salvage, err := (&moveCommand{AcceptGap: true}).list(t.Context(), timing, func() (*client.Salvage, error) {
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
