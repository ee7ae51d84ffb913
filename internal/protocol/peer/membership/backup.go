package membership

import (
	"errors"
	"math"
	"sync"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A peer whose whole folder comes from a backup has nothing to tell it so. But
// heartbeats say how far its store has got, and stewards remember that.

// uncheckedNote holds the mark at which a store was opened, until the stewards have judged it.
const uncheckedNote = "unchecked"

func markOf(s *store.Store) wire.StoreMark {
	id := s.SavedID() // first, or a new store might be credited with the mark of the last
	return wire.StoreMark{Store: id, Mark: uint64(s.Mark())}
}

// openedAt returns the mark by which a store is to be judged, given the one that it has started with. What it has written
// since makes up for nothing, however often it has been restarted. If it cannot tell, it returns the lowest mark and false.
func openedAt(s *store.Store, started wire.StoreMark) (opened wire.StoreMark, known bool) {
	note, err := s.Note(uncheckedNote)
	if opened, known = notedMark(note, started.Store); known {
		return opened, true
	}
	known = err == nil || errors.Is(err, store.ErrNotFound)
	if !known || s.SetNote(uncheckedNote, codec.Encode(&started)) != nil {
		// The store must not grow without the note, since it may be restarted at any moment.
		s.SetNoteFirst(uncheckedNote, codec.Encode(&started), func(old []byte) bool {
			_, noted := notedMark(old, started.Store)
			return noted
		})
	}
	if !known {
		return wire.StoreMark{Store: started.Store}, false
	}
	return started, true
}

// notedMark returns the mark in a note, if it is that of the given store.
func notedMark(note []byte, id proof.StoreID) (mark wire.StoreMark, ok bool) {
	ok = codec.Decode(note, &mark) == nil && mark.Store == id
	return mark, ok
}

// StoreChecked reports whether the stewards have said how far the store had got. Until
// then it may have forgotten the end of a term, and must hand over none.
func (a *Agent) StoreChecked() bool { return a.storeChecked.Load() }

// mark returns what to tell the stewards. Until they have judged the store it claims nothing, since a
// steward that remembers no mark repeats what it is told. A reply of zero thus means that it does not know.
func (a *Agent) mark() wire.StoreMark {
	if !a.knowsOpened {
		a.opened, a.knowsOpened = openedAt(a.Member.Store, a.started)
	}
	if a.StoreChecked() {
		return markOf(a.Member.Store)
	}
	return wire.StoreMark{Store: a.opened.Store}
}

// checkStore judges the store, once enough stewards have answered.
func (a *Agent) checkStore(b *beat) {
	if a.StoreChecked() || !a.knowsOpened || len(b.leases) < b.council.Quorum() {
		return
	}
	reached := attested(b, func(l *wire.Lease) uint64 {
		if l.Peer != nil && l.Peer.Store != a.opened.Store {
			return math.MaxUint64 // ours is an earlier one come back, or else so new that its id is no loss
		}
		return l.Reached
	})
	enrolled := attested(b, func(l *wire.Lease) int { return count(l.Peer != nil) }) > 0
	if reached = max(reached, a.proven(b, a.mark())); reached == 0 && (enrolled || a.MarkLost) {
		a.Log.Warn("no steward knows how far this peer's store had got, so it cannot be told from a backup; it takes a new id, and keeps its copies")
		reached = math.MaxUint64
	}
	if err := a.judgeStore(reached); err != nil {
		a.Log.Warn("the store cannot record whether it is from a backup", "err", err)
		return
	}
	a.storeChecked.Store(true)
}

// proven returns the highest mark of a store that any steward shows under this peer's own signature, or else the given one.
// No liar can forge that, so one steward is enough, though the others have missed the last heartbeats.
func (a *Agent) proven(b *beat, mark wire.StoreMark) uint64 {
	for _, l := range b.leases {
		if shown := (wire.StoreMark{Store: mark.Store, Mark: l.Reached}); shown.Mark > mark.Mark && l.ReachedBy != nil && a.Identity.Key().Signed(shown.Digest(), *l.ReachedBy) {
			mark = shown
		}
	}
	return mark.Mark
}

// A trail is what a running peer has told the stewards of its store.
type trail struct {
	mu    sync.Mutex
	told  wire.StoreMark // the highest mark, under the latest id
	named bool           // a quorum has said that the ledger has that id

	signed    wire.StoreMark // the last to be
	signature proof.Signature
}

// sign signs a mark once, however many heartbeats carry it.
func (t *trail) sign(identity proof.Secret, mark wire.StoreMark) proof.Signature {
	t.mu.Lock()
	defer t.mu.Unlock()
	if mark != t.signed {
		t.signed, t.signature = mark, identity.Sign(mark.Digest())
	}
	return t.signature
}

// tell notes a mark that is about to be sent. A store that is being reopened may show a lower one for a moment.
func (t *trail) tell(mark wire.StoreMark) wire.StoreMark {
	t.mu.Lock()
	defer t.mu.Unlock()
	if mark.Store != t.told.Store {
		t.told, t.named = mark, false
	}
	t.told.Mark = max(t.told.Mark, mark.Mark)
	return mark
}

// highest returns the highest mark that has been told.
func (t *trail) highest() wire.StoreMark {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.told
}

// wentBack reports whether the stewards know of a future that the running peer does not, as
// when its machine has gone back to a snapshot, memory and all.
func (t *trail) wentBack(b *beat) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	var ours, ahead, others int
	for _, l := range b.leases {
		switch {
		case l.Peer == nil:
		case l.Peer.Store == t.told.Store:
			ours, ahead = ours+1, ahead+count(l.Reached > t.told.Mark)
		default:
			others++
		}
	}
	t.named = t.named || ours >= b.council.Quorum()
	return ahead > b.council.Faults() || t.named && others >= b.council.Quorum()
}

// recheckStore gives the store a new id if it has gone back since it was checked. It
// reports whether the store may go on, and so must come before any lease is renewed.
func (a *Agent) recheckStore(b *beat) bool {
	s := a.Member.Store
	if told := a.trail.highest(); !a.StoreChecked() || !a.trail.wentBack(b) && a.proven(b, told) == told.Mark || s.ID() != told.Store {
		return true
	}
	err := s.Disown()
	a.Log.Warn("the stewards know of a later state of this peer's store, or of another store; its machine may have gone back in time", "err", err)
	return err == nil
}

// judgeStore gives the store a new id if it opened short of what an honest steward remembers.
func (a *Agent) judgeStore(reached uint64) error {
	s := a.Member.Store
	if a.opened.Mark < reached && s.ID() == a.opened.Store {
		if err := s.Disown(); err != nil {
			return err
		}
	}
	s.CancelNoteFirst()
	if _, err := s.Note(uncheckedNote); errors.Is(err, store.ErrNotFound) {
		return nil
	}
	// The note must be gone before the stewards hear of more, or a crash would look like a backup.
	if err := s.SetNote(uncheckedNote, nil); err != nil {
		return err
	}
	return s.Sync()
}
