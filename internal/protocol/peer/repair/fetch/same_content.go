package fetch

import (
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

// maxTwinsSought bounds the revisions of a block, from the newest, among which one with the same content is looked for.
const maxTwinsSought = 256

// mendFromTwins gives the revisions that nobody serves the bytes of another revision of their block that has the same content.
// So an owner mends a loss by writing the same bytes again. Whatever fails here is tried again in the next sweep.
func (r *Fetcher) mendFromTwins(page []store.Entry) {
	for _, lost := range page {
		if !r.isMissed(lost.Ref) || !r.Wants(lost.Ref) {
			continue
		}
		if bytes := r.bytesOfTwin(lost); bytes != nil {
			if gained, _ := r.Store.AddBytes(lost.Ref, bytes); gained {
				_ = r.Store.Sync() // it may be the only copy; if this fails, so does all else
				r.NoteRestored(lost.Ref)
			}
		}
	}
}

func (r *Fetcher) bytesOfTwin(lost store.Entry) []byte {
	wanted, err := r.Store.Proposal(lost.Ref)
	if err != nil {
		return nil
	}
	others, _ := r.Store.Revisions(lost.Block, proof.Revision{}, maxTwinsSought)
	for _, other := range others {
		if !other.Held || other.Size != lost.Size {
			continue
		}
		if p, err := r.Store.Proposal(other.Ref); err == nil && p.Content == wanted.Content {
			if bytes, err := r.Bytes(other.Ref); err == nil {
				return bytes
			}
		}
	}
	return nil
}
