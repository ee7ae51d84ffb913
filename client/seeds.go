package client

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"lanternpost.org/lanternpost/proof"
)

const (
	// maxSeeds keeps a genesis file small. With 5% of peers replaced each hour, one of so many
	// is still there after two days, and far longer if any of them has a server or a host name.
	maxSeeds = 32
	// maxNamedSeeds leaves half of the places to peers that answer, however many host names have gone dead.
	maxNamedSeeds = maxSeeds / 2
	// exploredCohorts is enough to hear from as many peers as that.
	exploredCohorts = 16
	// savePeersEvery keeps strangers who ask a gateway for its genesis from wearing out its disk.
	savePeersEvery = 10 * time.Minute
)

// seeds are the peers that answered when a network last looked for some.
type seeds struct {
	mu      sync.Mutex
	at      time.Time
	savedAt time.Time
	peers   []proof.Contact
}

// Reseed returns the network's genesis with other seeds: first some peers that answer now, and then
// the seeds that it had, above all those with host names. Seeds are no part of a network's id, so the result is as good as the original.
// However often it is called, it looks for peers only once in a heartbeat.
// If no peer answers, it gives those that did the last time, or else fails with [ErrRefused].
func (n *Network) Reseed(ctx context.Context) (*proof.Genesis, error) {
	peers, err := n.explore(ctx)
	if err != nil {
		return nil, err
	}
	g := n.Genesis()
	g.Seeds = renewSeeds(g.Seeds, peers)
	return g, nil
}

// renewSeeds returns some peers that have answered, then the old seeds that have host names, and then other old ones.
//
// A host name can be pointed elsewhere, so it is kept whether or not it answers. If there are too many, those that come
// last are kept. They have been seeds for longest, so peers that announce names of their own cannot push them out.
func renewSeeds(old, answered []proof.Contact) []proof.Contact {
	find := func(list []proof.Contact, id proof.Key) int {
		return slices.IndexFunc(list, func(c proof.Contact) bool { return c.ID == id })
	}
	var named []proof.Contact
	for i, c := range old {
		names := slices.DeleteFunc(slices.Clone(c.Addrs), func(addr string) bool { return !strings.HasPrefix(addr, "/dns") })
		if len(names) == 0 || find(named, c.ID) >= 0 {
			continue
		}
		if newer := slices.Concat(old[:i], answered); find(newer, c.ID) >= 0 { // a seed that was just given comes first
			others := slices.DeleteFunc(slices.Clone(newer[find(newer, c.ID)].Addrs), func(addr string) bool { return slices.Contains(names, addr) })
			c.Addrs = append(names, others[:min(len(others), max(proof.MaxAddrs-len(names), 0))]...)
		}
		named = append(named, c)
	}
	named = named[max(len(named)-maxNamedSeeds, 0):]

	fresh := slices.DeleteFunc(slices.Clone(answered), func(c proof.Contact) bool { return find(named, c.ID) >= 0 })
	seeds := append(fresh[:min(len(fresh), maxSeeds-max(len(named), min(len(old), maxSeeds/4)))], named...)
	for _, c := range old {
		if len(seeds) < maxSeeds && find(seeds, c.ID) < 0 {
			seeds = append(seeds, c)
		}
	}
	return seeds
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
	if heard := n.quorum.HeardSince(began); len(heard) > 0 {
		s.peers = heard
	} else if len(s.peers) == 0 {
		return nil, fmt.Errorf("%w: no peer answered, so there are no seeds to give", ErrRefused)
	}
	s.at = time.Now()
	if s.at.Sub(s.savedAt) >= savePeersEvery { // a program that runs for long may never get to Close
		s.savedAt = s.at
		n.saveRoutes()
	}
	return s.peers, nil
}
