package store

import (
	"bytes"
	"encoding/binary"

	"lanternpost.org/lanternpost/proof"
)

func readyNote(prefix proof.Prefix) string { return "ready/" + prefix.String() }

func termBytes(term proof.Term) []byte { return binary.BigEndian.AppendUint64(nil, uint64(term)) }

// NoteReady notes that the store has been given what was saved under a prefix before a term.
func (s *Store) NoteReady(prefix proof.Prefix, term proof.Term) error {
	return s.SetNote(readyNote(prefix), termBytes(term))
}

// WasReady reports whether that is the last term that was noted for the prefix.
func (s *Store) WasReady(prefix proof.Prefix, term proof.Term) bool {
	note, _ := s.Note(readyNote(prefix))
	return bytes.Equal(note, termBytes(term))
}

// ReadySince reports whether that term or a later one was noted for the prefix.
func (s *Store) ReadySince(prefix proof.Prefix, term proof.Term) bool {
	note, _ := s.Note(readyNote(prefix))
	return bytes.Compare(note, termBytes(term)) >= 0
}
