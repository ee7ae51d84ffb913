package client

import (
	"testing"
	"testing/synctest"
	"time"

	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

func TestTheVerdictTellsOfAFailedWriteUntilTheNextHasHadTimeToFail(t *testing.T) {
	genesis := prooftest.New(5, 7).Genesis
	genesis.Timing = proof.LocalTiming()
	n := &Network{config: Config{Genesis: genesis}}
	synctest.Test(t, func(t *testing.T) {
		for _, took := range []time.Duration{0, DefaultTimeout, time.Minute} {
			n.noteWrite(t.Context(), took, ErrRefused)
			if time.Sleep(took + time.Second); !n.surveyor().Unsaved {
				t.Errorf("a write that failed after %v is forgotten while the next is still failing", took)
			}
			if time.Sleep(genesis.Timing.Lease.Std()); n.surveyor().Unsaved {
				t.Errorf("a write that failed after %v is told of for too long", took)
			}
		}
	})
}
