package household

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lanternpost.org/lanternpost/internal/app/localnet"
	"lanternpost.org/lanternpost/internal/lab/labtest"
	"lanternpost.org/lanternpost/internal/lab/liar"
	"lanternpost.org/lanternpost/internal/lab/testbed"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/proof"
)

// Every peer has an address of its own here, so the liar knows its neighbours and the steward whatever they call themselves.
func TestAMemberThatServesOnlyTheAddressesItKnowsIsReported(t *testing.T) {
	needsNamespace(t)
	plan := localnet.DefaultPlan(28, 1) // four cohorts, so that most peers are not its neighbours
	plan.SeatsPerPeer = 1
	n := labtest.StartOn(t, plan, &testbed.WAN{RoundTrips: [][]time.Duration{{*roundTrip}}, Mbit: []float64{lineMbit}})
	n.Put("atlas", make([]byte, 200<<10))
	members, began := n.Members("atlas"), time.Now()
	twoFaced := seatedOnlyFor(t, n, "atlas", members)
	n.Must(twoFaced.Lie(t.Context(), liar.TwoFaced))
	n.Eventually("a neighbour reports it", func() bool {
		return slices.ContainsFunc(members, func(m *testbed.Node) bool {
			book, err := testbed.Ask[*wire.Findings](t.Context(), n.Bed, m.Contact, new(wire.ListFindings))
			return err == nil && slices.ContainsFunc(book.Findings, func(f findings.Finding) bool {
				if f.Kind == findings.Omission {
					t.Logf("after %v: %s", time.Since(began).Round(time.Second), f.Detail)
				}
				return f.Kind == findings.Omission && f.Peer == twoFaced.ID
			})
		})
	})
}

// seatedOnlyFor returns one of a name's members that sits in none of the other three cohorts. The ledger
// may take a second seat from a peer before the audits have had their time, but it takes nobody's only seat.
func seatedOnlyFor(t *testing.T, n *labtest.Network, name string, members []*testbed.Node) *testbed.Node {
	prefixOf := func(name string) proof.Prefix { return proof.NewBlockID(n.Owner.Key(), name).Prefix(2) }
	members, seen := slices.Clone(members), []proof.Prefix{prefixOf(name)}
	for i := 0; len(seen) < 4; i++ {
		if other := fmt.Sprint(i); !slices.Contains(seen, prefixOf(other)) {
			seen = append(seen, prefixOf(other))
			elsewhere := n.Members(other)
			members = slices.DeleteFunc(members, func(m *testbed.Node) bool { return slices.Contains(elsewhere, m) })
		}
	}
	if len(members) == 0 {
		t.Fatal("every member has another seat, though there are as many peers as seats")
	}
	return members[0]
}
