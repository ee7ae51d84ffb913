package store

import (
	"errors"

	"lanternpost.org/lanternpost/internal/storage/store/seglog"
)

// The keys for names, orders and erased bytes are derived: the store would serve its blocks without them, so a program that
// does not know them could move the index on and leave them behind. A listing would then lack names, and pass for whole.
// So they are saved with the position in the log that they cover. See journal/derived-keys.md.

var errStaleKeys = errors.New("the index has been moved on by a program that does not keep its names and orders")

// noteCovered is called as the state is saved.
func (s *Store) noteCovered() { s.index.Put(coveredSpace.key(nil), s.encode(&s.state.through)) }

// hasStaleKeys reports whether the derived keys cover another part of the log than the rest of the index. One that never had them has none that are stale.
func (s *Store) hasStaleKeys() bool {
	var covered seglog.Position
	return s.decode(s.index.Get(coveredSpace.key(nil)), &covered) && covered != s.state.through
}
