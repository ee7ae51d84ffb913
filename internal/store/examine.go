package store

import (
	pool "github.com/libp2p/go-buffer-pool"

	"lanternpost.org/lanternpost/proof"
)

// Examine reads the revisions that follow a ref in the order of Scan, until it has
// had so many or so many bytes. It returns where to go on from, which is zero at the
// end, and those that could not be read or whose bytes are not their proof's.
//
// It mends nothing, and a suspect may only have been moved or removed meanwhile:
// Proof and Bytes will tell. Unlike them, it leaves the caches to live traffic.
func (s *Store) Examine(after proof.Ref, limit, limitBytes int) (suspects []Entry, next proof.Ref, err error) {
	type specimen struct {
		source
		ref proof.Ref
	}
	keys := from(revisionShelf.all(), successor(revisionShelf.refKey(after)))
	page, err := view(s, func() ([]specimen, error) {
		page, bytes := make([]specimen, 0, limit), 0
		for ref, r := range s.rows(keys) {
			if len(page) == limit || bytes >= limitBytes {
				next = page[len(page)-1].ref
				break
			}
			page, bytes = append(page, specimen{s.provenSource(r), ref}), bytes+int(r.size)
		}
		return page, nil
	})
	for _, sp := range page {
		if !sp.sound() {
			suspects = append(suspects, sp.entry(sp.ref))
		}
	}
	return suspects, next, err
}

func (src source) sound() bool {
	r, err := src.proofRecord()
	if err != nil || !src.held() {
		return err == nil
	}
	bytes, err := src.bytes()
	defer pool.Put(bytes)
	return err == nil && r.proposal.CheckContent(bytes) == nil
}
