package store

import (
	"lanternpost.org/lanternpost/internal/storage/store/index"
	"lanternpost.org/lanternpost/proof"
)

// maxCopiesSought bounds the rows of each kind that Copies looks at.
const maxCopiesSought = 1024

// Copies returns about how many of a block's latest pending proposals and revisions, other than p, have p's content.
func (s *Store) Copies(p *proof.Proposal) (int, error) {
	own, hint := p.Ref(), contentHint(p.Content[:])
	return view(s, func() (copies int, _ error) {
		for _, keys := range []index.Range{pendingSpace.block(own.Block), revisionSpace.block(own.Block)} {
			seen := 0
			for ref, r := range s.rows(reversed(keys)) {
				if ref != own && r.size == p.Size && r.hint == hint {
					copies++
				}
				if seen++; seen == maxCopiesSought {
					break
				}
			}
		}
		return copies, nil
	})
}
