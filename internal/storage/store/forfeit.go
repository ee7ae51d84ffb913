package store

import (
	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/proof"
)

// A superseded proposal is dropped after a while, but its writer may hold a proof of it, which members must take whenever it comes.
// So its weight stays charged to its collection until it is pruned. Otherwise a writer could gather a quota's
// worth of proofs every ten minutes, and publish them all at once. Only the index knows, so a rebuild may forgive it.

// A forfeit is the weight of a block's expired proposals of one term.
type forfeit struct {
	weight  int64
	highest proof.Revision
}

func (f *forfeit) Code(c *codec.Coder) {
	codec.Uint(c, &f.weight)
	f.highest.Code(c)
}

// Expire drops a pending proposal if a later revision is proven, unless its own proof may be in a part of the log that is gone.
// It writes no record: any that a replay brings back can expire again.
func (s *Store) Expire(ref proof.Ref) error {
	return s.update(func() error {
		if r := s.pending(ref); r.exists() && ref.Revision.Term > s.doubtedTerm() && s.head(ref.Block).newest.Revision.After(ref.Revision) && !s.isBegunErasure(r) {
			s.change(func() {
				s.editRow(ref, false, r, row{})
				s.charge(ref, r.size)
			})
		}
		return nil
	})
}

// charge keeps the weight of a proposal that has expired.
func (s *Store) charge(ref proof.Ref, size uint32) {
	var f forfeit
	key := forfeitSpace.refKey(proof.Ref{Block: ref.Block, Revision: proof.Revision{Term: ref.Revision.Term}})
	s.decode(s.index.Get(key), &f)
	if f.weight += Weight(size); ref.Revision.After(f.highest) {
		f.highest = ref.Revision
	}
	s.index.Put(key, s.encode(&f))
	tally(s.state.forfeits, s.head(ref.Block).collection, Weight(size))
}

// forgive drops the forfeits of a block that lie wholly below keepFrom, or all if that is zero.
func (s *Store) forgive(collection proof.Key, block proof.BlockID, keepFrom proof.Revision) {
	if s.state.forfeits[collection] == 0 {
		return
	}
	var keys [][]byte
	for key, value := range s.index.Walk(forfeitSpace.block(block)) {
		if f := new(forfeit); s.decode(value, f) && (keepFrom.IsZero() || keepFrom.After(f.highest)) {
			keys = append(keys, forfeitSpace.refKey(refOf(key)))
			tally(s.state.forfeits, collection, -f.weight)
		}
	}
	for _, key := range keys {
		s.index.Delete(key)
	}
}
