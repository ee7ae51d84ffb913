package store

import "lanternpost.org/lanternpost/proof"

// AddUnverified fills a store for a benchmark, without the cost of signing.
func (s *Store) AddUnverified(p *proof.Proof, bytes []byte) error {
	return s.update(func() error {
		charter, err := s.intern(&p.Charter, 0)
		if err != nil {
			return err
		}
		return s.commit(&proofRecord{p.Proposal, p.Votes, charter, standing{stamped: true}}, bytes, 0)
	})
}

// PruneWithoutOrder leaves the index as earlier releases did when they were stopped in the middle of a large prune.
func (s *Store) PruneWithoutOrder(block proof.BlockID, reached proof.Revision) error {
	return s.update(func() error {
		s.change(func() {
			h := *s.head(block)
			h.keepFrom, s.state.unconverted = reached, true
			for _, ref := range s.refs(revisionSpace.below(block, reached), func(row) bool { return true }) {
				s.setRevision(&h, ref, s.row(revisionSpace, ref), row{})
			}
			s.setHead(block, &h)
		})
		return nil
	})
}

// LimitNameMemory replaces maxNameMemory.
func (s *Store) LimitNameMemory(bytes int) { s.names.maxBytes = bytes }

// SpilledKeys counts the keys of the index that are for names.
func (s *Store) SpilledKeys() (n int) {
	defer s.lockAll()()
	for _, ks := range []keyspace{spillSpace, spilledSpace} {
		for range s.index.Walk(ks.all()) {
			n++
		}
	}
	return n
}

// NameMemory adds up the names that are in memory, without trusting the store's own count.
func (s *Store) NameMemory() (bytes int) {
	s.names.mu.Lock()
	defer s.names.mu.Unlock()
	for _, l := range s.names.lists {
		if l.tree != nil {
			l.tree.Ascend(func(n blockName) bool { bytes += len(n.name) + nameOverhead; return true })
		}
	}
	return bytes
}
