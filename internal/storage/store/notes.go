package store

import (
	"bytes"
	"cmp"
	"fmt"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
)

// Limits on a note.
const (
	maxNoteKeyBytes = 1 << 10
	maxNoteBytes    = 1 << 20
)

// Note returns the value last set for key, or ErrNotFound.
func (s *Store) Note(key string) ([]byte, error) {
	return view(s, func() ([]byte, error) {
		if n := s.note(key); len(n.value) > 0 {
			return bytes.Clone(n.value), nil
		}
		return nil, ErrNotFound
	})
}

// Notes lists, in order, up to limit of the keys that start with prefix, come after another, and have a value.
func (s *Store) Notes(prefix, after string, limit int) ([]string, error) {
	keys := from(startingWith(noteSpace.key([]byte(prefix))), successor(noteSpace.key([]byte(after))))
	return view(s, func() (list []string, _ error) {
		for key, value := range s.index.Walk(keys) {
			if n := new(note); s.decode(value, n) && len(n.value) > 0 {
				if list = append(list, string(key[1:])); len(list) == limit {
					break
				}
			}
		}
		return list, nil
	})
}

// SetNote keeps a small value that lives and dies with the blocks. An empty
// value deletes the note. Damage that changes the store's id may also have
// brought back an older value.
func (s *Store) SetNote(key string, value []byte) error {
	if len(key) > maxNoteKeyBytes || len(value) > maxNoteBytes {
		return fmt.Errorf("note %.40q of %d bytes is too large", key, len(value))
	}
	return s.update(func() error {
		if bytes.Equal(s.note(key).value, value) {
			return nil
		}
		return s.commit(&noteRecord{key, value}, nil, 0)
	})
}

// A firstNote is one that the log must have before it takes any other record.
type firstNote struct {
	noteRecord
	keep func(old []byte) bool
}

// SetNoteFirst is SetNote, put off until the store next has something to write. Nothing else is written until that has succeeded.
// If keep accepts the value that the note has by then, it stays. There is one such note at a time.
func (s *Store) SetNoteFirst(key string, value []byte, keep func(old []byte) bool) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.first = &firstNote{noteRecord{key, value}, keep}
}

// CancelNoteFirst undoes SetNoteFirst, unless the note has been written.
func (s *Store) CancelNoteFirst() {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.first = nil
}

// writeFirst writes the note that must come first, if there is one.
func (s *Store) writeFirst() (err error) {
	n := s.first
	if n == nil {
		return nil
	}
	if s.first = nil; !n.keep(s.note(n.key).value) {
		err = s.commit(&n.noteRecord, nil, 0)
	}
	if err = cmp.Or(err, s.index.Err()); err != nil {
		s.first = n
	}
	return err
}

// A note is the index's copy of a noteRecord. A deleted one is kept, empty, for
// as long as an older segment might hold a value for it.
type note struct {
	record seglog.Extent
	value  []byte
}

func (n *note) Code(c *codec.Coder) {
	n.record.Code(c)
	c.Bytes(&n.value, maxNoteBytes)
}

func (s *Store) note(key string) (n note) {
	s.decode(s.index.Get(noteSpace.key([]byte(key))), &n)
	return n
}

func (s *Store) setNote(key string, next note) {
	s.moveRecord(s.note(key).record, next.record)
	if k := noteSpace.key([]byte(key)); next.record.IsZero() {
		s.index.Delete(k)
	} else {
		s.index.Put(k, s.encode(&next))
	}
}

type noteRecord struct {
	key   string
	value []byte
}

func (*noteRecord) kind() seglog.Kind { return kindNote }

func (r *noteRecord) Code(c *codec.Coder) {
	c.String(&r.key, maxNoteKeyBytes)
	c.Bytes(&r.value, maxNoteBytes)
}

func (r *noteRecord) apply(s *Store, at seglog.Place) {
	value := s.settleAside(r.key, r.value)
	if s.setNote(r.key, note{at.Meta, value}); r.key == lostNote {
		s.readLost(value)
	}
	s.readAside(r.key, value)
	s.applyHalfPruned(r.key, value)
}
