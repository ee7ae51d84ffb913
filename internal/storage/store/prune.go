package store

import "lanternpost.org/lanternpost/proof"

// An order to prune takes effect when its record is applied, and never before, so no crash or
// failed write leaves a store that has pruned something and cannot show why. A long history is then dropped a page
// at a time, so that others can use the store meanwhile. The index says how far that has got, and a start finishes it.

// prune begins to carry out an order to drop what its block has below keepFrom.
func (s *Store) prune(h *head, order proof.Ref, keepFrom proof.Revision) {
	block := order.Block
	h.keepFrom, h.order = keepFrom, order
	s.forgive(h.collection, block, keepFrom)
	s.prunePage(h, block)
	for _, ref := range s.refs(pendingSpace.below(block, keepFrom), func(row) bool { return true }) {
		s.dropPruned(h, pendingSpace, ref)
	}
}

// pruneFrom returns the key at which a block's prune goes on, or nil if none is under way.
func (s *Store) pruneFrom(block proof.BlockID) []byte { return s.index.Get(pruningSpace.key(block[:])) }

// prunePage drops the next page of a block's pruned revisions.
func (s *Store) prunePage(h *head, block proof.BlockID) {
	start := s.pruneFrom(block)
	keys, next := s.page(from(revisionSpace.below(block, h.keepFrom), start), func(_, _ []byte) bool { return true })
	for _, key := range keys {
		s.dropPruned(h, revisionSpace, refOf(key))
	}
	if next != nil {
		s.index.Put(pruningSpace.key(block[:]), next)
	} else if start != nil {
		s.index.Delete(pruningSpace.key(block[:]))
	}
}

// continuePrune drops one more page, for a caller that holds writing. It reports whether there was one.
func (s *Store) continuePrune(block proof.BlockID) bool {
	if s.pruneFrom(block) == nil {
		return false
	}
	s.change(func() {
		h := *s.head(block)
		s.prunePage(&h, block)
		s.setHead(block, &h)
	})
	return true
}

// finishPrune drops all that is left at once. No pruned revision may outlast its order.
func (s *Store) finishPrune(h *head, block proof.BlockID) {
	for s.pruneFrom(block) != nil && s.index.Err() == nil {
		s.prunePage(h, block)
	}
}

// finishPrunes is finishPrune for a caller that has the store to itself.
func (s *Store) finishPrunes(blocks ...proof.BlockID) {
	for _, block := range blocks {
		if s.pruneFrom(block) != nil {
			h := *s.head(block)
			s.finishPrune(&h, block)
			s.setHead(block, &h)
		}
	}
}

func (s *Store) unfinishedPrunes() (blocks []proof.BlockID) {
	for key := range s.index.Walk(pruningSpace.all()) {
		blocks = append(blocks, proof.BlockID(key[1:]))
	}
	return blocks
}

// tendPrunes goes on with prunes that no call may be waiting for, as after a failed read of the index.
func (s *Store) tendPrunes() error {
	for _, block := range s.unfinishedPrunes() {
		s.continuePrune(block)
	}
	return nil
}
