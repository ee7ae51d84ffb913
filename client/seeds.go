package client

import (
	"context"
	"slices"

	"lanternpost.org/lanternpost/proof"
)

// maxSeeds keeps a genesis file small. With 5% of peers replaced each hour, one of so many
// is still there after two days, and far longer if any of them has a server or a host name.
const maxSeeds = 32

// Reseeded returns the network's genesis with other seeds: first the peers that have lately answered, at their
// present addresses, and then the seeds that it had. Seeds are no part of a network's id, so it is as good as the original.
func (n *Network) Reseeded() *proof.Genesis {
	g := n.Genesis()
	heard := n.quorum.Heard()
	seeds := slices.Clone(heard[:min(len(heard), maxSeeds-min(len(g.Seeds), maxSeeds/4))])
	for _, old := range g.Seeds {
		if len(seeds) < maxSeeds && !slices.ContainsFunc(seeds, func(c proof.Contact) bool { return c.ID == old.ID }) {
			seeds = append(seeds, old)
		}
	}
	g.Seeds = seeds
	return g
}

// Explore asks the way to enough cohorts that [Network.Reseeded] has peers to choose from.
func (n *Network) Explore(ctx context.Context) (err error) {
	link, cancel := n.link(ctx)
	defer cancel()
	defer n.diagnose(ctx, nil)(&err)
	const cohorts = 16
	for i := 0; i < cohorts && err == nil; i++ {
		_, err = n.quorum.Refresh(link, proof.BlockID{byte(i * 256 / cohorts)}, nil)
	}
	return err
}
