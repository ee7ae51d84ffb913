package ledger

import (
	"cmp"
	"slices"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// The registry is the current entry of every collection.
type registry struct {
	byOwner   map[proof.Key]*Collection
	byVersion []*Collection
}

func (r *registry) version() uint64 {
	if len(r.byVersion) == 0 {
		return 0
	}
	return r.byVersion[len(r.byVersion)-1].Version
}

// upTo returns how many entries have at most the given version.
func (r *registry) upTo(version uint64) int {
	i, found := slices.BinarySearchFunc(r.byVersion, version, func(cl *Collection, v uint64) int {
		return cmp.Compare(cl.Version, v)
	})
	if found {
		i++
	}
	return i
}

// enter adds the newest entry of all.
func (s *State) enter(cl *Collection) {
	r := &s.registry
	s.history.use(cl.Epoch, +1)
	if old := r.byOwner[cl.Owner]; old != nil {
		s.history.use(old.Epoch, -1)
		i := r.upTo(old.Version)
		r.byVersion = slices.Delete(r.byVersion, i-1, i)
	}
	r.byOwner[cl.Owner], r.byVersion = cl, append(r.byVersion, cl)
}

func (s *State) register(owner proof.Key, b *record.Register) (change, error) {
	entry := record.Collection{Owner: owner}
	if old := s.registry.byOwner[owner]; old != nil {
		entry = old.Collection
	}
	if b.Previous != entry.Version {
		return nil, ErrStale
	}
	use := func() {}
	if entry.Version == 0 || b.Admission != nil {
		var err error
		if use, err = s.admit(b.Admission); err != nil {
			return nil, err
		}
		entry.QuotaBytes = b.Admission.Invitation.QuotaBytes
	}
	if s.council.retiring() {
		return nil, ErrRetiring
	}
	return func() {
		use()
		entry.Version, entry.Writers = s.registry.version()+1, b.Writers
		cl := &Collection{Collection: entry, Epoch: s.nextTerm()}
		s.enter(cl)
		s.outcome.Collections = append(s.outcome.Collections, cl)
	}, nil
}

// Collection returns the entry of the collection with that owner, or nil.
func (s *State) Collection(owner proof.Key) *Collection { return s.registry.byOwner[owner] }

// Collections returns, oldest first, up to limit of the entries that changed
// after a version of the registry.
func (s *State) Collections(after uint64, limit int) []*Collection {
	changed := s.registry.byVersion[s.registry.upTo(after):]
	return slices.Clone(changed[:min(limit, len(changed))])
}
