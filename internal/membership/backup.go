package membership

import (
	"lanternpost.org/lanternpost/internal/store"
	"lanternpost.org/lanternpost/internal/wire"
)

// A peer whose whole folder comes from a backup has nothing to tell it so. But
// heartbeats say how far its store has got, and stewards remember that.

func markOf(s *store.Store) wire.StoreMark {
	id := s.ID() // first, or a new store might be credited with the mark of the last
	return wire.StoreMark{Store: id, Mark: uint64(s.Mark())}
}

// StoreChecked reports whether the stewards have said how far the store had got. Until
// then it may have forgotten the end of a term, and must hand over none.
func (a *Agent) StoreChecked() bool { return a.storeChecked.Load() }

// mark returns what to tell the stewards. Until they have answered, it is what the peer started with.
func (a *Agent) mark() wire.StoreMark {
	if !a.StoreChecked() {
		return a.opened
	}
	return markOf(a.Member.Store)
}

// checkStore gives the store a new id if it opened short of what an honest steward remembers.
func (a *Agent) checkStore(b *beat) {
	if a.StoreChecked() || len(b.leases) < b.council.Quorum() {
		return
	}
	reached := attested(b, func(l *wire.Lease) uint64 { return l.Reached })
	if a.opened.Mark < reached && a.Member.Store.ID() == a.opened.Store {
		if err := a.Member.Store.Disown(); err != nil {
			a.Log.Warn("the store is from a backup, and cannot take a new id", "err", err)
			return
		}
	}
	a.storeChecked.Store(true)
}
