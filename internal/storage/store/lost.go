package store

import (
	"errors"
	"slices"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

// A store that finds a proof or a pending proposal damaged still knows from its index which one it was.
// That proposal is lost until the block has a proof at least as new again. Meanwhile the store
// cannot say what the block's latest is, and can still speak for every other block.

// ErrLost reports that a store cannot vouch for some blocks, because it has lost something that it had of them.
var ErrLost = errors.New("the store has lost records")

const (
	// maxLost is far more than a bad sector holds. A disk that loses more is failing, and the store takes a new id.
	maxLost  = 1024
	lostNote = "store/lost"
)

// A lossList is what a store has lost under one id. It is replaced, and never changed.
type lossList struct {
	id   proof.StoreID
	refs []proof.Ref
}

func (l *lossList) Code(c *codec.Coder) {
	l.id.Code(c)
	codec.List(c, &l.refs, maxLost)
}

// OnLoss has f called with each proposal that is lost now, and with each proof or pending proposal
// that is found damaged from now on. It must not block, or use the store.
func (s *Store) OnLoss(f func(proof.Ref)) {
	s.onLoss.Store(&f)
	for _, ref := range s.Lost(proof.Prefix{}) {
		f(ref)
	}
}

// OnRot has f called with each proposal whose bytes are given up as damaged, whoever has found that. It must not block, or use the store.
func (s *Store) OnRot(f func(proof.Ref)) { s.onRot.Store(&f) }

// Lost returns the proposals under a prefix that are lost. If the index cannot be read, it returns all that may be.
func (s *Store) Lost(prefix proof.Prefix) []proof.Ref {
	if refs, err := s.readLostUnder(prefix); err == nil {
		return refs
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.DeleteFunc(slices.Clone(s.lost.refs), func(ref proof.Ref) bool { return s.lost.id != s.ID() || !prefix.Contains(ref.Block) })
}

func (s *Store) readLostUnder(prefix proof.Prefix) ([]proof.Ref, error) {
	return view(s, func() ([]proof.Ref, error) { return s.lostUnder(prefix), nil })
}

// Vouch runs f, which reads what the store has under some prefixes. It fails
// unless all along the store had the given id, and had lost nothing there.
func (s *Store) Vouch(id proof.StoreID, prefixes []proof.Prefix, f func()) error {
	before := s.losses.Load()
	for _, prefix := range prefixes {
		if lost, err := s.readLostUnder(prefix); err != nil {
			return err
		} else if len(lost) > 0 {
			return ErrLost
		}
	}
	if f(); s.ID() != id || s.losses.Load() != before {
		return ErrLost
	}
	return nil
}

// HasLostSince reports whether a record of a block, at or above a revision, has been found damaged since the store was opened.
// Unlike [Top.Lost], a newer proof does not end that. It is to be asked after the block has been read.
func (s *Store) HasLostSince(block proof.BlockID, since proof.Revision) bool {
	highest, found := s.damaged.Get(block)
	return found && !since.After(highest)
}

// Excuse forgets lost proposals, for a caller who has learned from others that none of them counted.
func (s *Store) Excuse(refs []proof.Ref) error {
	if len(refs) == 0 {
		return nil
	}
	return s.update(func() error {
		return s.keepLost(slices.DeleteFunc(s.lostUnder(proof.Prefix{}), func(ref proof.Ref) bool { return slices.Contains(refs, ref) }))
	})
}

// lose takes a damaged record out of the store. It notes the loss first, so that nobody sees the store without either.
func (s *Store) lose(ref proof.Ref) {
	if !s.HasLostSince(ref.Block, ref.Revision) {
		s.damaged.Put(ref.Block, ref.Revision)
	}
	if refs := append(s.lostUnder(proof.Prefix{}), ref); len(refs) > maxLost || s.keepLost(refs) != nil || !s.noteHole(ref) {
		if s.index.Err() != nil {
			return // the record stays, and the next try finds the damage again
		}
		s.renewID()
	}
	if removal := (&removeRecord{ref}); s.commit(removal, nil, 0) != nil {
		s.change(func() { removal.apply(s, seglog.Place{}) })
	}
	if tell := s.onLoss.Load(); tell != nil {
		(*tell)(ref)
	}
}

// keepLost needs no sync. The index is saved only after the log is, and until then a restart would find the damage again.
func (s *Store) keepLost(refs []proof.Ref) error {
	return s.commit(&noteRecord{lostNote, s.encode(&lossList{s.ID(), refs})}, nil, 0)
}

func (s *Store) readLost(note []byte) {
	s.lost = lossList{}
	s.decode(note, &s.lost)
}

// tidyLost drops what is no longer lost, before its block can be released and seem so again.
func (s *Store) tidyLost() error {
	if still := s.lostUnder(proof.Prefix{}); len(still) < len(s.lost.refs) {
		return s.keepLost(still)
	}
	return nil
}

func (s *Store) lostUnder(prefix proof.Prefix) (refs []proof.Ref) {
	for _, ref := range s.lost.refs {
		if prefix.Contains(ref.Block) && s.isLost(ref) {
			refs = append(refs, ref)
		}
	}
	return refs
}

// highestLost returns [Top.Lost].
func (s *Store) highestLost(block proof.BlockID) (highest proof.Revision) {
	for _, ref := range s.lost.refs {
		if ref.Block == block && ref.Revision.After(highest) && s.isLost(ref) {
			highest = ref.Revision
		}
	}
	return highest
}

func (s *Store) isLost(ref proof.Ref) bool {
	return s.lost.id == s.ID() && ref.Revision.After(s.head(ref.Block).newest.Revision)
}
