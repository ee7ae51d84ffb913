package store

import (
	"lanternpost.org/lanternpost/proof"
)

// The note outlasts the proposal, since a proposal that was removed may come back when the index is rebuilt.
func unvouchedNote(block proof.BlockID) string { return "unvouched/" + block.String() }

// CarryUnvouched is CarryPending for a proposal that may be a forgery. It notes that first, so the store never has the proposal without the note.
func (s *Store) CarryUnvouched(p *proof.Proposal, bytes []byte) error {
	err := s.carry(func() error {
		if !p.Revision.After(s.unvouched(p.Block())) {
			return nil
		}
		return s.commit(&noteRecord{unvouchedNote(p.Block()), s.encode(&p.Revision)}, nil, 0)
	})
	if err != nil {
		return err
	}
	return s.CarryPending(p, bytes)
}

// Unvouched returns the highest revision of a block that CarryUnvouched has been given, or zero.
func (s *Store) Unvouched(block proof.BlockID) (proof.Revision, error) {
	return view(s, func() (proof.Revision, error) { return s.unvouched(block), nil })
}

func (s *Store) unvouched(block proof.BlockID) (r proof.Revision) {
	if value := s.note(unvouchedNote(block)).value; len(value) > 0 {
		s.decode(value, &r)
	}
	return r
}
