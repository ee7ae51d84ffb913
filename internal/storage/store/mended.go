package store

import (
	"cmp"
	"crypto/sha256"
	"strings"

	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

// Now and then, damage to many bytes of a record has the checksum of damage to one. The log then "mends" it into a record that was never written.

// maxCollisions is more shared values than will ever begin their hashes alike.
const maxCollisions = 16

// logRecord appends a record. A note is believed without being read again, so its body is a hash of it, which earlier releases pass over.
func (s *Store) logRecord(kind seglog.Kind, meta, body []byte) (seglog.Place, error) {
	if kind == kindNote {
		body = noteHash(meta)
	}
	return s.log.Append(kind, meta, body)
}

func noteHash(meta []byte) []byte {
	hash := sha256.Sum256(meta)
	return hash[:4]
}

// isMisread reports whether the log has made of a damaged record one that was never written. Err is that of decoding it.
func isMisread(r record, err error, meta []byte, at seglog.Place) bool {
	return err != nil && at.Rotten || err == nil && at.Mended && !isGenuine(r, meta, at)
}

// isGenuine checks a mended record against its writer's signature or its hash, if it has either.
func isGenuine(r record, meta []byte, at seglog.Place) bool {
	signed := func(p *proof.Proposal) bool { return p.Writer().Signed(p.Hash(), p.Signature) }
	switch r := r.(type) {
	case *bytesRecord:
		return signed(&r.proposal)
	case *proofRecord:
		return signed(&r.proposal)
	case *sharedRecord:
		return r.id-firstID(r.encoding) < maxCollisions
	case *noteRecord:
		if hash := cmp.Or(at.Body, at.Spoilt); !hash.IsZero() {
			return hash.Matches(noteHash(meta))
		}
		return !strings.HasPrefix(r.key, halfPrunedNotes) // an earlier release wrote it, and nothing is pruned on a guess
	}
	return true
}

// lacksCharter reports whether a revision names a charter that the log does not have. No signature covers that name.
func (s *Store) lacksCharter(ref proof.Ref) bool {
	r := s.revision(ref)
	return r.exists() && s.share(r.charter).record.IsZero()
}
