package repair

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

// formerHolders are the members of earlier terms that handovers or searches have met, who may have bytes that no
// present member has. The store keeps them, or after a restart those bytes would be called lost without asking.
type formerHolders struct {
	mu      sync.Mutex
	list    seatList // oldest first
	unsaved bool
}

type seatList []seat

func (l *seatList) Code(c *codec.Coder) {
	codec.ListFunc(c, (*[]seat)(l), maxFormerHolders, func(s *seat) {
		s.prefix.Code(c)
		s.member.Code(c)
	})
}

func (f *formerHolders) load(s *store.Store) {
	if note, _ := s.Note(formerNote); codec.Decode(note, &f.list) != nil {
		f.list = nil // they also offer what they have, though later
	}
}

// save writes down any news, if the store lacks bytes.
func (f *formerHolders) save(s *store.Store) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unsaved && s.Usage().Wanted > 0 {
		f.unsaved = s.SetNote(formerNote, codec.Encode(&f.list)) != nil || s.Sync() != nil
	}
}

// remember reports whether the holder is new to the list.
func (f *formerHolders) remember(s seat) (isNew bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	same := func(o seat) bool { return o.prefix == s.prefix && o.member.ID == s.member.ID }
	f.unsaved = f.unsaved || !slices.ContainsFunc(f.list, func(o seat) bool { return same(o) && slices.Equal(o.member.Addrs, s.member.Addrs) })
	isNew = !slices.ContainsFunc(f.list, same)
	f.list = slices.DeleteFunc(f.list, same)
	f.list = append(f.list[max(len(f.list)-maxFormerHolders+1, 0):], s)
	return isNew
}

// after returns the members of a cohort, followed by its latest former holders.
func (f *formerHolders) after(members []proof.Contact, prefix proof.Prefix) []proof.Contact {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range slices.Backward(f.list) {
		known := slices.ContainsFunc(members, func(c proof.Contact) bool { return c.ID == s.member.ID })
		if s.prefix.Overlaps(prefix) && !known && len(members) < 2*proof.MaxSigners {
			members = append(members, s.member)
		}
	}
	return members
}
