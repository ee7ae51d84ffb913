package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/proof"
)

const (
	// maxSeeds keeps a genesis file small. With 5% of peers replaced each hour, one of so many
	// is still there after two days, and far longer if any of them has a server or a host name.
	maxSeeds = 32
	// exploredCohorts is enough to hear from as many peers as that.
	exploredCohorts = 16
)

// seeds are the peers that answered when a network last looked for some.
type seeds struct {
	mu    sync.Mutex
	at    time.Time
	peers []proof.Contact
}

// Reseed returns the network's genesis with other seeds: first some peers that answer now, and then
// the seeds that it had. Seeds are no part of a network's id, so the result is as good as the original.
// However often it is called, it looks for peers only once in a heartbeat.
func (n *Network) Reseed(ctx context.Context) (*proof.Genesis, error) {
	peers, err := n.explore(ctx)
	if err != nil {
		return nil, err
	}
	g := n.Genesis()
	peers = slices.Clone(peers[:min(len(peers), maxSeeds-min(len(g.Seeds), maxSeeds/4))])
	for _, old := range g.Seeds {
		if len(peers) < maxSeeds && !slices.ContainsFunc(peers, func(c proof.Contact) bool { return c.ID == old.ID }) {
			peers = append(peers, old)
		}
	}
	g.Seeds = peers
	return g, nil
}

// explore asks the way to cohorts all over the ids, and returns the peers that answered.
func (n *Network) explore(ctx context.Context) (_ []proof.Contact, err error) {
	s := &n.seeds
	s.mu.Lock()
	defer s.mu.Unlock()
	began := time.Now()
	if began.Sub(s.at) < n.config.Genesis.Timing.Heartbeat.Std() {
		return s.peers, nil
	}
	link, cancel := n.link(ctx)
	defer cancel()
	defer n.diagnose(ctx, nil)(&err)
	for i := range exploredCohorts {
		if _, err := n.quorum.Refresh(link, proof.BlockID{byte(i * 256 / exploredCohorts)}, nil); err != nil {
			return nil, err
		}
	}
	s.at, s.peers = time.Now(), n.quorum.HeardSince(began)
	return s.peers, nil
}
