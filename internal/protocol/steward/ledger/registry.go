package ledger

import (
	"cmp"
	"fmt"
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
	entry := s.entryOf(owner)
	if b.Previous != entry.Version {
		return nil, ErrStale
	}
	use := func() {}
	if entry.Version == 0 || b.Admission != nil {
		var err error
		if use, err = s.admit(b.Admission); err != nil {
			return nil, err
		}
		if s.Level() >= record.Level5 && entry.QuotaBytes > 0 && b.Admission.Invitation.QuotaBytes == 0 {
			return nil, fmt.Errorf("%w: it names no quota, and so cannot raise one; ask for a new invitation", record.ErrInvitation)
		}
		entry.QuotaBytes = b.Admission.Invitation.QuotaBytes
	}
	if s.council.retiring() {
		return nil, ErrRetiring
	}
	return func() {
		use()
		entry.Writers = b.Writers
		s.amend(entry)
	}, nil
}

// setQuota limits a collection that was registered without a quota. No motion lowers one that an inviter has given.
func (s *State) setQuota(owner proof.Key, bytes int64) (change, error) {
	old := s.registry.byOwner[owner]
	switch {
	case old == nil:
		return nil, fmt.Errorf("%w: %s is not a registered collection", ErrEvidence, owner.Short())
	case old.QuotaBytes > 0:
		return nil, fmt.Errorf("%w: the collection has a quota already, of %d bytes", ErrStale, old.QuotaBytes)
	case bytes <= 0:
		return nil, fmt.Errorf("%w: a quota must be above zero", ErrEvidence)
	}
	entry := old.Collection
	entry.QuotaBytes = bytes
	return func() { s.amend(entry) }, nil
}

// amend issues an entry as the registry's next version.
func (s *State) amend(entry record.Collection) {
	entry.Version = s.registry.version() + 1
	cl := &Collection{Collection: entry, Epoch: s.nextTerm()}
	s.enter(cl)
	s.outcome.Collections = append(s.outcome.Collections, cl)
}

// Collection returns the entry of the collection with that owner, or nil.
func (s *State) Collection(owner proof.Key) *Collection { return s.registry.byOwner[owner] }

// Collections returns, oldest first, up to limit of the entries that changed
// after a version of the registry.
func (s *State) Collections(after uint64, limit int) []*Collection {
	changed := s.registry.byVersion[s.registry.upTo(after):]
	return slices.Clone(changed[:min(limit, len(changed))])
}
