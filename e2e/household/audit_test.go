package household

import (
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/lab/liar"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
)

// Every peer has an address of its own here, so the liar knows its neighbours and the steward whatever they call themselves.
func TestAMemberThatServesOnlyTheAddressesItKnowsIsReported(t *testing.T) {
	if !*wanted {
		t.Skip("give -household to run it")
	}
	plan := localnet.DefaultPlan(28, 1) // four cohorts, so that most peers are not its neighbours
	plan.SeatsPerPeer = 1
	n := labtest.StartOn(t, plan, &testbed.WAN{RoundTrips: [][]time.Duration{{*roundTrip}}, Mbit: []float64{lineMbit}})
	n.Put("atlas", make([]byte, 200<<10))
	members, began := n.Members("atlas"), time.Now()
	n.Must(members[0].Lie(t.Context(), liar.TwoFaced))
	n.Eventually("a neighbour reports it", func() bool {
		return slices.ContainsFunc(members, func(m *testbed.Node) bool {
			book, err := testbed.Ask[*wire.Findings](t.Context(), n.Bed, m.Contact, new(wire.ListFindings))
			return err == nil && slices.ContainsFunc(book.Findings, func(f findings.Finding) bool {
				if f.Kind == findings.Omission {
					t.Logf("after %v: %s", time.Since(began).Round(time.Second), f.Detail)
				}
				return f.Kind == findings.Omission && f.Peer == members[0].ID
			})
		})
	})
}
