package cohort

import (
	"errors"
	"fmt"
	"sync"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// listNames answers only for one of the peer's own seats. Any other span might have so few of its names that it had to pass over all.
func (m *Member) listNames(l *wire.ListNames) (wire.Message, error) {
	if l.Limit < 1 || l.Limit > wire.MaxNames {
		return nil, fmt.Errorf("%w: a page has 1 to %d names", wire.ErrInvalid, wire.MaxNames)
	}
	storeID := m.Store.ID()
	standing, seated := m.standingIn(l.Cohort) // first, as for a query
	page := &wire.Names{Standing: wire.Standing{Term: standing.Term}}
	if !seated {
		return page, nil
	}
	var names []store.Named
	var err error
	list := sync.OnceFunc(func() { names, err = m.Store.Names(l.Collection, l.Cohort, l.Prefix, l.After, l.Limit) })
	lost := m.Store.Vouch(storeID, []proof.Prefix{l.Cohort}, list)
	list() // what it has is of use even if it cannot vouch
	if page.Indexing = errors.Is(err, store.ErrIndexing); page.Indexing {
		return page, nil
	}
	page.Standing.Open = standing.Open && lost == nil
	page.Blocks = m.claimsOf(names)
	for i := 0; i < len(names) && l.Pasts; i++ {
		past := &page.Blocks[i].Past
		past.Orders, past.Content = m.Store.Past(names[i].Newest.Block)
	}
	return page, err
}

func (m *Member) claimsOf(names []store.Named) (blocks []wire.Named) {
	for _, n := range names {
		e := n.Newest
		blocks = append(blocks, wire.Named{
			Name: n.Name, Revision: e.Revision, Hash: e.Hash, Size: e.Size, Deleted: n.Deleted, Forked: n.Forked, Unanchored: m.seemsUnanchored(e),
		})
	}
	return blocks
}

func (m *Member) listChanges(l *wire.ListChanges) (wire.Message, error) {
	standing, seated := m.standingIn(l.Cohort)
	if !seated {
		return &wire.Changes{Standing: wire.Standing{Term: standing.Term}}, nil
	}
	names, next, err := m.Store.Changed(l.Collection, l.Cohort, l.Prefix, l.From, wire.MaxNames)
	return &wire.Changes{Standing: standing, Blocks: m.claimsOf(names), Next: next}, err
}

// seemsUnanchored reports whether this member's copy lacks a timely stamp, and can no longer get one. Another member may have it.
func (m *Member) seemsUnanchored(e store.Entry) bool {
	return e.Unanchored || !e.Stamped && m.Horizons != nil && e.Revision.Term < m.Horizons().Of(e.Block)
}

// standingIn is [Member.Standing] for all of a cohort's blocks at once. One that has since split or merged is no seat.
func (m *Member) standingIn(cohort proof.Prefix) (s wire.Standing, seated bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	t := m.newest(cohort.First())
	if t == nil {
		return s, false
	}
	return wire.Standing{Term: t.route.Charter.Term, Open: m.isOpen(t)}, t.seat >= 0 && t.route.Charter.Prefix == cohort
}
