package repair

import (
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/proof"
)

// maxTwinsSought bounds the revisions of a block, from the newest, among which one with the same content is looked for.
const maxTwinsSought = 256

// mendFromTwins gives the revisions that nobody serves the bytes of another revision of their block that has the same content.
// So an owner mends a loss by writing the same bytes again. Whatever fails here is tried again in the next sweep.
func (r *Repairer) mendFromTwins(page []store.Entry) {
	for _, lost := range page {
		if !r.isMissed(lost.Ref) || !r.wants(lost.Ref) {
			continue
		}
		if bytes := r.bytesOfTwin(lost); bytes != nil {
			if gained, _ := r.cfg.Store.AddBytes(lost.Ref, bytes); gained {
				_ = r.cfg.Store.Sync() // it may be the only copy; if this fails, so does all else
				r.noteRestored(lost.Ref)
			}
		}
	}
}

func (r *Repairer) bytesOfTwin(lost store.Entry) []byte {
	wanted, err := r.cfg.Store.Proposal(lost.Ref)
	if err != nil {
		return nil
	}
	others, _ := r.cfg.Store.Revisions(lost.Block, proof.Revision{}, maxTwinsSought)
	for _, other := range others {
		if !other.Held || other.Size != lost.Size {
			continue
		}
		if p, err := r.cfg.Store.Proposal(other.Ref); err == nil && p.Content == wanted.Content {
			if bytes, err := r.Bytes(other.Ref); err == nil {
				return bytes
			}
		}
	}
	return nil
}

// wakeForTwin begins a sweep if a block that has just been written lacks the bytes of some revision.
// While nothing is stuck, which is nearly always, it reads nothing.
func (r *Repairer) wakeForTwin(block proof.BlockID) {
	if r.progress.stuck.Load() == 0 {
		return
	}
	if wanted, _ := r.cfg.Store.Wanted(proof.Ref{Block: block}, 1); len(wanted) > 0 && wanted[0].Block == block {
		r.fetchAlarm.ring()
	}
}
