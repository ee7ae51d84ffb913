package household

import (
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/base/knownbug"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/proof"
)

// One member has an uplink of 1 Mbit/s, so its copy of a mebibyte takes nine seconds. The others' come at once.
func TestWhereWaitsForAMemberWhoseCopyIsOnItsWay(t *testing.T) {
	if knownbug.OpenTimed(t, "admitted-6") {
		return
	}
	if !*wanted {
		t.Skip("give -household to run it")
	}
	n := labtest.StartOn(t, localnet.DefaultPlan(7, 1), &testbed.WAN{RoundTrips: [][]time.Duration{{*roundTrip}}, Mbit: []float64{50}})
	saved := n.Put("atlas", make([]byte, proof.MaxBlockBytes))
	reader := n.NewClient()
	n.Eventually("where shows seven holders", func() bool {
		w, err := reader.Where(t.Context(), "atlas")
		return err == nil && w.Revision == saved.Revision && len(w.Holders) == 7
	})

	n.Members("atlas")[0].CapUplink(1)
	began := time.Now()
	w, err := n.NewClient().Where(t.Context(), "atlas")
	if n.Must(err); len(w.Missing) > 0 {
		t.Errorf("after %v, where says of a member that is sending its copy: %q", time.Since(began).Round(time.Second), w.Missing[0].Reason)
	}
}
