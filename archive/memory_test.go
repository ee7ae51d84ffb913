package archive

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
	"lanternpost.org/lanternpost/proof/prooftest"
)

// memory is a collection with real proofs and no network.
type memory struct {
	*prooftest.Network
	cohort *prooftest.Cohort

	mu              sync.Mutex
	revisions       map[string][]client.Block // newest first
	floors          map[string]proof.Revision // only those that a test has set
	puts            int
	listCaveat      client.Caveat
	stored, fetched int               // bytes
	failPut         func(n int) error // asked before the n'th put, if set
}

func newArchive() (*Archive, *memory) {
	m := &memory{Network: prooftest.New(1, 1), revisions: make(map[string][]client.Block)}
	m.cohort = m.Seat(proof.Prefix{})
	return &Archive{blocks: m, chunks: m, timeout: time.Second}, m
}

func (m *memory) Collection() proof.Key { return proof.Key{} }

func (m *memory) Floor(name string) (proof.Revision, error) { return m.floors[name], nil }

// lose removes a chunk under all of its names.
func (m *memory) lose(b blob) {
	for _, name := range b.names() {
		delete(m.revisions, name)
	}
}

func (m *memory) Get(_ context.Context, name string, o client.GetOptions) (*client.Block, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, b := range m.revisions[name] {
		if o.Revision.IsZero() || o.Revision == b.Revision {
			if !o.NoBytes {
				m.fetched += b.Size
			} else if b.Size > int(o.PeekBytes) {
				b.Data = nil
			}
			return &b, nil
		}
	}
	return nil, client.ErrAbsent
}

func (m *memory) Log(_ context.Context, name string) (log []*client.Block, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, b := range m.revisions[name] {
		b.Data = nil
		log = append(log, &b)
	}
	return log, nil
}

func (m *memory) Put(_ context.Context, name string, data []byte, o client.PutOptions) (*client.Block, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.puts++; m.failPut != nil {
		if err := m.failPut(m.puts); err != nil {
			return nil, err
		}
	}
	history := m.revisions[name]
	switch {
	case len(data) > proof.MaxBlockBytes:
		return nil, client.ErrTooLarge
	case len(history) > 0 && (o.IfAbsent || !o.IfRevision.IsZero() && o.IfRevision != history[0].Revision):
		return nil, client.ErrConflict
	}
	p := m.cohort.Commit(name, uint64(m.puts), data)
	b := client.Block{Revision: p.Proposal.Revision, Size: len(data), Data: slices.Clone(data), Proof: p, Fresh: true, Anchored: true, Kept: true}
	m.stored += len(data)
	m.revisions[name] = slices.Insert(history, 0, b)
	return &b, nil
}

func (m *memory) List(_ context.Context, o client.ListOptions) (*client.Listing, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	page := &client.Listing{Caveat: m.listCaveat}
	for _, name := range slices.Sorted(maps.Keys(m.revisions)) {
		within := len(o.Within) == 0 || slices.ContainsFunc(o.Within, proof.NewBlockID(m.Collection(), name).Prefix(64).Overlaps)
		if history := m.revisions[name]; within && strings.HasPrefix(name, o.Prefix) && len(history) > 0 && (o.Deleted || !history[0].Deleted) {
			page.Entries = append(page.Entries, client.Entry{Name: name, Revision: history[0].Revision, Size: history[0].Size, Deleted: history[0].Deleted, Forked: history[0].Forked})
		}
	}
	return page, nil
}
