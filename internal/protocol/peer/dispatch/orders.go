package dispatch

import (
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/proof"
)

// maxOrdersRead bounds the tombstones, and the orders to prune, that are read to judge one erasure, since anybody can ask
// for a permit. To overlook an order only puts an erasure off.
const maxOrdersRead = 64

// standing returns those of a block's standing orders that may allow an erasure below a revision.
func (p *Peer) standing(block proof.BlockID, below proof.Revision) ([]retention.Order, error) {
	s := p.config.Store
	var history []proof.Verified
	read := func(ref proof.Ref) (deleted bool, _ error) {
		shown, err := s.Proof(ref)
		if err != nil {
			return false, err
		}
		v, err := p.config.Verifier.Verify(shown, p.Agent.LedgerDate())
		history = append(history, v)
		return shown.Proposal.Deleted, err
	}
	newest, err := s.Revisions(block, proof.Revision{}, maxOrdersRead)
	for i, deleted := 0, true; i < len(newest) && deleted && err == nil; i++ {
		deleted, err = read(newest[i].Ref)
	}
	if err != nil {
		return nil, err
	}
	hiding, err := s.Hiding(block, below)
	for _, ref := range hiding[max(len(hiding)-maxOrdersRead, 0):] { // the oldest have waited longest
		if err == nil {
			_, err = read(ref)
		}
	}
	if err != nil {
		return nil, err
	}
	// A revision that the store has lost may have cancelled them.
	if holes, err := s.Holes(proof.Prefix{}); err != nil || s.HasLostSince(block, below) ||
		slices.ContainsFunc(holes, func(hole proof.Ref) bool { return hole.Block == block && !below.After(hole.Revision) }) {
		return nil, err
	}
	return retention.Standing(history), nil
}
