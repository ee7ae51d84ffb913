package store

import (
	"bytes"
	"encoding/binary"

	"lanternpost.org/lanternpost/proof"
)

const readyNotes = "ready/"

func readyNote(prefix proof.Prefix) string { return readyNotes + prefix.String() }

func termBytes(term proof.Term) []byte { return binary.BigEndian.AppendUint64(nil, uint64(term)) }

// NoteReady notes that the store has been given what was saved under a prefix before a term.
func (s *Store) NoteReady(prefix proof.Prefix, term proof.Term) error {
	if err := s.noteUncertified(); err != nil {
		return err
	}
	return s.SetNote(readyNote(prefix), termBytes(term))
}

// WasReady reports whether that is the last term that was noted for the prefix.
func (s *Store) WasReady(prefix proof.Prefix, term proof.Term) bool {
	note, _ := s.Note(readyNote(prefix))
	return bytes.Equal(note, termBytes(term))
}

// ReadySince reports whether that term or a later one was noted for the prefix.
func (s *Store) ReadySince(prefix proof.Prefix, term proof.Term) bool {
	since, _ := s.notedSince(readyNote(prefix), term)
	return since
}

func (s *Store) notedSince(key string, term proof.Term) (bool, error) {
	return view(s, func() (bool, error) { return bytes.Compare(s.note(key).value, termBytes(term)) >= 0, nil })
}

func wholeNote(prefix proof.Prefix) string { return "whole/" + prefix.String() }

// NoteWhole notes that the store has been given what was saved under a prefix before a term, with no term still missing.
func (s *Store) NoteWhole(prefix proof.Prefix, term proof.Term) error {
	return s.SetNote(wholeNote(prefix), termBytes(term))
}

// WholeSince reports whether NoteWhole has noted that term or a later one for the prefix.
func (s *Store) WholeSince(prefix proof.Prefix, term proof.Term) bool {
	since, _ := s.notedSince(wholeNote(prefix), term)
	return since
}

func droppedNote(prefix proof.Prefix) string { return "dropped/" + prefix.String() }

// NoteDropped notes that the store is about to drop proposals that the handover to a term would copy.
func (s *Store) NoteDropped(prefix proof.Prefix, term proof.Term) error {
	if since, err := s.notedSince(droppedNote(prefix), term); since || err != nil {
		return err
	}
	return s.SetNote(droppedNote(prefix), termBytes(term))
}

// DroppedSince reports whether NoteDropped has noted that term or a later one for the prefix, or may have if the note cannot be read.
func (s *Store) DroppedSince(prefix proof.Prefix, term proof.Term) bool {
	since, err := s.notedSince(droppedNote(prefix), term)
	return since || err != nil
}
