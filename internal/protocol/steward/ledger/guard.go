package ledger

import (
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// entryOf returns a collection's entry, which has no version if it is not registered.
func (s *State) entryOf(collection proof.Key) record.Collection {
	if old := s.registry.byOwner[collection]; old != nil {
		return old.Collection
	}
	return record.Collection{Owner: collection}
}

// asAmend returns what an owner's transaction of either kind asks for.
func (s *State) asAmend(tx *record.Tx) *record.Amend {
	plain, ok := tx.Body.(*record.Register)
	if !ok {
		return tx.Body.(*record.Amend)
	}
	b := new(s.entryOf(tx.Sender)).Amendment()
	b.Register = *plain
	return b
}

// guard judges the rest of an amendment whose Register has passed, and is carried out by register.
func (s *State) guard(sender proof.Key, b *record.Amend, register change) (change, error) {
	old := s.entryOf(b.Collection)
	if sender != old.Holder() {
		return nil, fmt.Errorf("%w: %s is not the collection's owner", ErrSender, sender.Short())
	}
	g := old.Guard
	g.Scopes = slices.DeleteFunc(slices.Clone(b.Scopes), func(s record.Scope) bool { return !slices.Contains(b.Writers, s.Writer) })
	if s.Level() >= record.Level7 {
		g.Granted = s.dateGrants(&old, &record.Collection{Writers: b.Writers, Guard: g})
	}
	if old.Version == 0 {
		g.Retention = b.Retention
	}
	switch r := b.Recovery; {
	case r != nil && g.Recovery != nil && r.Writer == g.Recovery.Writer:
	case g.Recovery != nil && g.RecoveryFrom <= s.recoveryDate():
		return nil, fmt.Errorf("%w: the collection has a recovery key, which no key can change", ErrSender)
	case r == nil:
		g.Recovery, g.RecoveryFrom = nil, 0
	case r.From != nil || r.Right != proof.MayGrant || r.Writer == b.Collection || !r.IsFrom(s.genesis.Network, b.Collection):
		return nil, fmt.Errorf("%w: the recovery key lacks the collection's grant", ErrEvidence)
	case old.Version == 0, s.Level() >= record.Level8 && g.Retention.Under(s.timing) == 0:
		g.Recovery = r
	default: // or a thief would add one, and erase everything with it
		g.Recovery, g.RecoveryFrom = r, s.Date().Add(g.Retention.Under(s.timing))
	}
	return func() {
		register()
		s.registry.byOwner[b.Collection].Guard = g
	}, nil
}

// dateGrants returns for each of an entry's next writers since when it has had its present rights.
func (s *State) dateGrants(old, next *record.Collection) (dates []proof.Time) {
	for _, writer := range next.Writers {
		had, wrote := old.ScopeOf(writer, 0)
		if has, _ := next.ScopeOf(writer, 0); wrote && has == had {
			dates = append(dates, old.GrantedAt(writer))
		} else {
			dates = append(dates, s.Date())
		}
	}
	return dates
}

func (s *State) recover(sender proof.Key, b *record.Recover) (change, error) {
	entry := s.entryOf(b.Collection)
	switch {
	case !entry.Recovers(sender, s.recoveryDate()):
		return nil, fmt.Errorf("%w: %s is not the collection's recovery key, or not yet", ErrSender, sender.Short())
	case b.Previous != entry.Recoveries:
		return nil, ErrStale
	case b.Owner == sender || b.Owner == entry.Owner:
		return nil, fmt.Errorf("%w: the new owner needs a new key", ErrEvidence)
	case s.council.retiring():
		return nil, ErrRetiring
	}
	if entry.Recoveries++; b.Owner != (proof.Key{}) {
		entry.Successor, entry.Writers, entry.Scopes, entry.Granted = b.Owner, nil, nil, nil
	}
	if b.Retention.Chosen {
		entry.Retention = b.Retention
	}
	return func() { s.amend(entry) }, nil
}

// recoveryDate returns the date up to which recovery keys work. From level 8 the ledger clears a key's date when it has waited.
func (s *State) recoveryDate() proof.Time {
	if s.Level() >= record.Level8 {
		return 0
	}
	return s.Date()
}

// matureRecoveryKeys lets the added keys work that have waited for the retention in running time.
func (s *State) matureRecoveryKeys() {
	if s.Level() < record.Level8 || s.council.retiring() {
		return
	}
	var ripe []record.Collection
	for _, cl := range s.registry.byVersion {
		if cl.RecoveryFrom != 0 && s.recoveryDue(cl) <= s.Date() {
			ripe = append(ripe, cl.Collection)
		}
	}
	for _, entry := range ripe {
		entry.RecoveryFrom = 0
		s.amend(entry)
	}
}

// recoveryDue returns the date from which a collection's added key works, unless the date leaps first.
// One that worked below level 8 goes on working, or the owner's key could withdraw it again.
func (s *State) recoveryDue(cl *Collection) proof.Time {
	if s.Level() < record.Level8 || cl.RecoveryFrom <= s.leaps.began {
		return cl.RecoveryFrom
	}
	return cl.RecoveryDue(s.timing, s.leaps.past)
}

// nextRecovery returns the running time at which the next recovery key that waits will begin to work.
// Transactions are checked by the date of the last block, so an idle ledger needs a block then.
// From level 8 it also needs one in each lease until then, since no stall counts.
func (s *State) nextRecovery() (at proof.Time, ok bool) {
	for _, cl := range s.registry.byVersion {
		if cl.RecoveryFrom <= s.recoveryDate() {
			continue
		}
		if due := s.clock.now + max(s.recoveryDue(cl)-s.Date(), 0); !ok || due < at {
			at, ok = due, true
		}
	}
	if s.Level() >= record.Level8 {
		at = min(at, s.clock.now.Add(s.timing.Lease))
	}
	return at, ok
}
