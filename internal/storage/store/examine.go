package store

import (
	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/internal/storage/store/seglog"
	"lanternpost.org/lanternpost/proof"
)

// Examine reads the revisions that follow a ref in the order of Scan, until it has
// had so many or so many bytes. It returns where to go on from, which is zero at the
// end, and those that could not be read or whose bytes are not their proof's.
//
// It mends nothing, and a suspect may only have been moved or removed meanwhile:
// Proof and Bytes will tell. Unlike them, it leaves the caches to live traffic.
func (s *Store) Examine(after proof.Ref, limit, limitBytes int) (suspects []Entry, next proof.Ref, err error) {
	type listed struct {
		source
		ref proof.Ref
	}
	keys := from(revisionSpace.all(), successor(revisionSpace.refKey(after)))
	page, err := view(s, func() ([]listed, error) {
		page, bytes := make([]listed, 0, limit), 0
		for ref, r := range s.rows(keys) {
			if len(page) == limit || bytes >= limitBytes {
				next = page[len(page)-1].ref
				break
			}
			page, bytes = append(page, listed{s.provenSource(r), ref}), bytes+int(r.size)
		}
		return page, nil
	})
	record := new(proofRecord)
	for _, sp := range page {
		if !sp.sound(record) {
			suspects = append(suspects, sp.entry(sp.ref))
		}
	}
	return suspects, next, err
}

// sound decodes into r, since scrubbing makes most of an idle peer's garbage.
func (src source) sound(r *proofRecord) bool {
	*r = proofRecord{}
	if src.read(src.record, r) != nil || !src.amendment.IsZero() && !src.intact(src.amendment) {
		return false
	}
	if !src.held() {
		return true
	}
	bytes, err := src.bytes()
	defer pool.Put(bytes)
	return err == nil && r.proposal.CheckContent(bytes) == nil
}

// intact reports whether part of the log still has the checksum that it was written with.
func (src source) intact(at seglog.Extent) bool {
	buf := pool.Get(int(at.Length))
	defer pool.Put(buf)
	_, err := src.log.Read(at, buf)
	return err == nil
}
