package core

import (
	"slices"
	"sync"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

const (
	maxFormerHolders = 256
	formerNote       = "repair/former"
)

// FormerHolders are the members of earlier terms that handovers or searches have met, who may have bytes that no
// present member has. The store keeps them, or after a restart those bytes would be called lost without asking.
type FormerHolders struct {
	mu      sync.Mutex
	list    seatList // oldest first
	unsaved bool
}

type seatList []Seat

func (l *seatList) Code(c *codec.Coder) {
	codec.ListFunc(c, (*[]Seat)(l), maxFormerHolders, func(s *Seat) {
		s.Prefix.Code(c)
		s.Member.Code(c)
	})
}

func (f *FormerHolders) load(s *store.Store) {
	if note, _ := s.Note(formerNote); codec.Decode(note, &f.list) != nil {
		f.list = nil // they also offer what they have, though later
	}
}

// Save writes down any news, if the store lacks bytes.
func (f *FormerHolders) Save(s *store.Store) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unsaved && s.Usage().Wanted > 0 {
		f.unsaved = s.SetNote(formerNote, codec.Encode(&f.list)) != nil || s.Sync() != nil
	}
}

// Remember reports whether the holder is new to the list.
func (f *FormerHolders) Remember(s Seat) (isNew bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	same := func(o Seat) bool { return o.Prefix == s.Prefix && o.Member.ID == s.Member.ID }
	f.unsaved = f.unsaved || !slices.ContainsFunc(f.list, func(o Seat) bool { return same(o) && slices.Equal(o.Member.Addrs, s.Member.Addrs) })
	isNew = !slices.ContainsFunc(f.list, same)
	f.list = slices.DeleteFunc(f.list, same)
	f.list = append(f.list[max(len(f.list)-maxFormerHolders+1, 0):], s)
	return isNew
}

// After returns the members of a cohort, followed by its latest former holders.
func (f *FormerHolders) After(members []proof.Contact, prefix proof.Prefix) []proof.Contact {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range slices.Backward(f.list) {
		known := slices.ContainsFunc(members, func(c proof.Contact) bool { return c.ID == s.Member.ID })
		if s.Prefix.Overlaps(prefix) && !known && len(members) < 2*proof.MaxSigners {
			members = append(members, s.Member)
		}
	}
	return members
}
