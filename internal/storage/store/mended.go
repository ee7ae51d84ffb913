package store

import "lanternpost.org/lanternpost/proof"

// Now and then, damage to many bytes of a record has the checksum of damage to one. The log then "mends" it into a record that was never written.

// maxCollisions is more shared values than will ever begin their hashes alike.
const maxCollisions = 16

// isGenuine checks a mended record against its writer's signature or its hash, if it has either.
func isGenuine(r record) bool {
	signed := func(p *proof.Proposal) bool { return p.Writer().Signed(p.Hash(), p.Signature) }
	switch r := r.(type) {
	case *bytesRecord:
		return signed(&r.proposal)
	case *proofRecord:
		return signed(&r.proposal)
	case *sharedRecord:
		return r.id-firstID(r.encoding) < maxCollisions
	}
	return true
}

// lacksCharter reports whether a revision names a charter that the log does not have. No signature covers that name.
func (s *Store) lacksCharter(ref proof.Ref) bool {
	r := s.revision(ref)
	return r.exists() && s.share(r.charter).record.IsZero()
}
