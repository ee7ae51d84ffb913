package client

import (
	"fmt"
	"slices"
	"testing"

	"lanternpost.org/lanternpost/proof"
)

// One seed that was given by name never answers, and the other answers at its number. In each round all the other peers are new.
func TestSeedsThatHaveHostNamesOutlastEveryReseed(t *testing.T) {
	for _, strangersAddr := range []string{"/ip4/192.0.2.1/tcp/%d", "/dns/passing.example/tcp/%d"} {
		given := []proof.Contact{{ID: proof.Key{1}, Addrs: []string{"/dns/a.example/tcp/1"}}, {ID: proof.Key{2}, Addrs: []string{"/dns4/b.example/tcp/1"}}}
		seeds := slices.Clone(given)
		for round := range 5 {
			peers := []proof.Contact{{ID: given[1].ID, Addrs: []string{fmt.Sprintf("/ip4/192.0.2.2/tcp/%d", round)}}}
			for i := range 2 * maxSeeds {
				peers = append(peers, proof.Contact{ID: proof.Key{3, byte(round), byte(i)}, Addrs: []string{fmt.Sprintf(strangersAddr, i)}})
			}
			seeds = renewSeeds(seeds, peers)
			addrs := make(map[proof.Key][]string)
			for _, c := range seeds {
				addrs[c.ID] = c.Addrs
			}
			if len(seeds) != maxSeeds || len(addrs) != maxSeeds || addrs[peers[maxSeeds/4].ID] == nil {
				t.Fatalf("round %d leaves %d seeds, of which %d differ, or too few that answer", round, len(seeds), len(addrs))
			}
			if !slices.Equal(addrs[given[0].ID], given[0].Addrs) || !slices.Equal(addrs[given[1].ID], slices.Concat(given[1].Addrs, peers[0].Addrs)) {
				t.Fatalf("round %d leaves them the addresses %q and %q", round, addrs[given[0].ID], addrs[given[1].ID])
			}
		}
	}
}

func TestASeedThatIsGivenByItsAddressKeepsItsHostName(t *testing.T) {
	id, address, name := proof.Key{1}, "/ip4/192.0.2.1/tcp/4640", "/dns/a.example/tcp/4640"
	seeds := renewSeeds([]proof.Contact{{ID: id, Addrs: []string{address}}, {ID: id, Addrs: []string{name}}}, nil)
	if len(seeds) != 1 || !slices.Equal(seeds[0].Addrs, []string{name, address}) {
		t.Errorf("the seeds are %v", seeds)
	}
}
