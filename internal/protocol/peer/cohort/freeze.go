package cohort

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// This file is how an owner ends all writes to a collection without the stewards. See journal/freezing.md.
//
// A member that has a freeze neither votes nor acknowledges for that collection. It looks for one after it has stored a proof
// and before it signs for it, so all that it has ever acknowledged is in any list that it makes afterwards.
// Freezes are notes in the store, and every handover carries all of them, whatever the cohort.

const freezeNotes, replacedNotes = "freeze/", "replaced/"

var (
	errFrozen     = fmt.Errorf("%w: its owner has frozen this collection, as a move to another network does", wire.ErrForbidden)
	errReplaced   = fmt.Errorf("%w: this key is no longer the collection's owner", wire.ErrForbidden)
	errBadFreezes = errors.New("freezes out of order, or not signed")
)

func freezeNote(collection proof.Key) string { return freezeNotes + hex.EncodeToString(collection[:]) }

// readFreeze returns the zero value if the store has no such note.
func (m *Member) readFreeze(note string) (f wire.Freeze, _ error) {
	value, err := m.Store.Note(note)
	if errors.Is(err, store.ErrNotFound) {
		return f, nil
	} else if err == nil {
		err = codec.Decode(value, &f)
	}
	return f, err
}

// isReplaced reports whether the recovery key has taken a collection from its own key. That voids a thief's freeze.
func (m *Member) isReplaced(collection proof.Key) (bool, error) {
	if successor := m.guard(collection).Successor; successor != (proof.Key{}) {
		return successor != collection, nil
	}
	_, err := m.Store.Note(replacedNote(collection))
	if errors.Is(err, store.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

func replacedNote(collection proof.Key) string {
	return replacedNotes + hex.EncodeToString(collection[:])
}

// NoteOwner is told of each entry of the registry. That is not kept on disk, and a peer that restarts
// without the stewards must still refuse the freeze of a replaced key, which would be void once they return.
func (m *Member) NoteOwner(c *record.Collection) error {
	if c.Holder() == c.Owner {
		return nil
	}
	return cmp.Or(m.Store.SetNote(replacedNote(c.Owner), c.Successor[:]), m.Store.Sync())
}

// freezeOf returns the freeze that holds for a collection here, or the zero value.
func (m *Member) freezeOf(collection proof.Key) (wire.Freeze, error) {
	f, err := m.readFreeze(freezeNote(collection))
	if f.Serial == 0 || err != nil {
		return wire.Freeze{}, err
	} else if replaced, err := m.isReplaced(collection); replaced || err != nil {
		return wire.Freeze{}, err
	}
	return f, nil
}

// SyncedFreeze returns the freeze that holds for a collection here, or the zero value, once that is on disk.
func (m *Member) SyncedFreeze(collection proof.Key) (wire.Freeze, error) {
	f, err := m.freezeOf(collection)
	if err == nil && f.Serial > 0 {
		err = m.Store.Sync()
	}
	return f, err
}

// unfrozen returns nil if a collection is known to take writes here.
func (m *Member) unfrozen(collection proof.Key) error {
	f, err := m.freezeOf(collection)
	if err == nil && f.Frozen() {
		return errFrozen
	}
	return err
}

// mayWrite is [Config.MayWrite] for a writer's requests. A handover must not use it, or it would take every writer for revoked.
func (m *Member) mayWrite(bid *proof.Bid, change *proof.Change) error {
	if err := m.unfrozen(bid.Collection); err != nil {
		return err
	}
	return m.MayWrite(bid, change)
}

func (m *Member) isRegistered(collection proof.Key) bool {
	return !errors.Is(m.MayWrite(&proof.Bid{Collection: collection}, nil), wire.ErrUnregistered)
}

// setFreeze needs no open term. It takes only those of real collections, since anybody can sign for one of their own making.
func (m *Member) setFreeze(r *wire.SetFreeze) (wire.Message, error) {
	switch replaced, err := m.isReplaced(r.Collection); {
	case !r.IsGenuine(m.genesis.Network):
		return nil, fmt.Errorf("%w: the collection's key has not signed this freeze", wire.ErrInvalid)
	case err != nil:
		return nil, err
	case replaced:
		return nil, errReplaced
	case m.isRegistered(r.Collection):
	case r.Sample == nil || r.Sample.Proposal.Collection != r.Collection:
		return nil, wire.ErrUnregistered
	default:
		if _, err := m.Verifier.Verify(r.Sample, 0); err != nil {
			return nil, err
		}
	}
	if kept, err := m.keepFreeze(r.Freeze); err != nil {
		return nil, err
	} else if kept != r.Serial {
		return nil, fmt.Errorf("%w: the collection has been frozen or thawed since", wire.ErrInvalid)
	}
	return new(wire.Done), m.Store.Sync()
}

// keepFreeze notes a genuine freeze unless the store has one as high, and returns the serial that it then has.
func (m *Member) keepFreeze(f wire.Freeze) (uint64, error) {
	m.freezing.Lock()
	defer m.freezing.Unlock()
	known, err := m.readFreeze(freezeNote(f.Collection))
	if err != nil || known.Serial >= f.Serial {
		return known.Serial, err
	}
	return f.Serial, m.Store.SetNote(freezeNote(f.Collection), codec.Append(nil, &f))
}

// mayHaveFreezes reports false only if the store is sure to have none.
func (m *Member) mayHaveFreezes() bool {
	notes, err := m.Store.Notes(freezeNotes, "", 1)
	return err != nil || len(notes) > 0
}

func (m *Member) listFreezes(r *wire.ListFreezes) (wire.Message, error) {
	page := new(wire.Freezes)
	var err error
	list := func() {
		var notes []string
		notes, err = m.Store.Notes(freezeNotes, freezeNote(r.After), wire.MaxFreezes)
		page.List = make([]wire.Freeze, len(notes))
		for i := 0; i < len(notes) && err == nil; i++ {
			page.List[i], err = m.readFreeze(notes[i])
		}
	}
	if err := m.Store.Vouch(r.Store, nil, list); err != nil {
		return nil, err
	}
	return page, err
}

// takeFreezes keeps a page of a source's freezes, and asks for the next. The member knows of every collection that was registered when its term began.
func (h *handover) takeFreezes(s *source, after proof.Key, page *wire.Freezes) error {
	for _, f := range page.List {
		if f.Collection.Compare(after) <= 0 {
			return errBadFreezes
		}
		after = f.Collection
		if known, err := h.readFreeze(freezeNote(after)); err != nil {
			return err
		} else if known.Serial >= f.Serial || !h.isRegistered(after) {
			continue
		} else if !f.IsGenuine(h.genesis.Network) {
			return errBadFreezes
		} else if _, err := h.keepFreeze(f); err != nil {
			return err
		}
	}
	if len(page.List) == wire.MaxFreezes {
		h.ask(s, &wire.ListFreezes{After: after, Store: s.store})
	}
	return nil
}
