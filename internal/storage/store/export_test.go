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
