package store

import (
	"slices"

	"lanternpost.org/lanternpost/proof"
)

// A proof that is found damaged leaves a hole in its block's history. A newer proof lets the store say
// again what the block's latest is, but only that very proof, or an order to prune it, fills the hole.

const holesNote = "store/holes"

// Holes returns the proven revisions under a prefix whose proofs the store has lost, and should still have.
func (s *Store) Holes(prefix proof.Prefix) ([]proof.Ref, error) {
	return view(s, func() ([]proof.Ref, error) { return s.holesUnder(prefix), nil })
}

func (s *Store) holesUnder(prefix proof.Prefix) []proof.Ref {
	var holes lossList
	s.decode(s.note(holesNote).value, &holes)
	return slices.DeleteFunc(holes.refs, func(ref proof.Ref) bool {
		return !prefix.Contains(ref.Block) || s.isFilled(ref)
	})
}

// tidyHoles drops a block's holes that have been filled or pruned, before it is released and would seem to have them again.
func (s *Store) tidyHoles(block proof.BlockID) error {
	var holes lossList
	s.decode(s.note(holesNote).value, &holes)
	still := slices.DeleteFunc(holes.refs, func(ref proof.Ref) bool { return ref.Block == block && s.isFilled(ref) })
	if len(still) == len(holes.refs) {
		return nil
	}
	return s.commit(&noteRecord{holesNote, s.encode(&lossList{s.ID(), still})}, nil, 0)
}

func (s *Store) isFilled(hole proof.Ref) bool { return s.revision(hole).exists() || s.pruned(hole) }

// noteHole is called before a damaged record is taken out. It reports false if that would leave a hole that is not noted.
func (s *Store) noteHole(ref proof.Ref) bool {
	if !s.revision(ref).exists() {
		return true // it was only pending
	}
	refs := append(s.holesUnder(proof.Prefix{}), ref)
	kept := refs[max(len(refs)-maxLost, 0):]
	return s.commit(&noteRecord{holesNote, s.encode(&lossList{s.ID(), kept})}, nil, 0) == nil && len(kept) == len(refs)
}
