package store

import (
	"errors"

	"lanternpost.org/lanternpost/proof"
)

// An erasure takes effect wherever its proof is shown, however late. So a vote for one matters even when it has been
// superseded, until the erasure has been carried out, or a cancel has made sure that it has no proof. See journal/late-writes.md.

// mayYetErase reports whether a proposal is an erasure that has been neither carried out nor cancelled.
func (s *Store) mayYetErase(p *proof.Proposal) bool {
	if p.KeepFrom.IsZero() {
		return false
	}
	block := p.Block()
	return p.KeepFrom.After(s.head(block).keepFrom) && p.Revision.After(s.lastCancel(block))
}

// MayYetErase reports whether a proposal is an erasure that has been neither carried out nor cancelled here.
func (s *Store) MayYetErase(p *proof.Proposal) (bool, error) {
	return view(s, func() (bool, error) { return s.mayYetErase(p), nil })
}

// isBegunErasure is mayYetErase for a pending proposal. One that cannot be read is of no use to anybody.
func (s *Store) isBegunErasure(r row) bool {
	p, err := (source{row: r, log: s.log}).proposal()
	return err == nil && s.mayYetErase(p)
}

// FurthestErasure returns the proposal that erases most of a block, among those that are proven here
// and those that are pending below a revision and may yet erase. It is nil if there is none.
func (s *Store) FurthestErasure(block proof.BlockID, below proof.Revision) (furthest *proof.Proposal, _ error) {
	refs, err := s.PendingOf(block, 0)
	if err != nil {
		return nil, err
	}
	for _, ref := range refs {
		if !below.After(ref.Revision) {
			continue
		}
		p, err := s.Proposal(ref)
		if errors.Is(err, ErrNotFound) { // it has expired, or been pruned
			continue
		} else if err != nil {
			return nil, err
		}
		if begun, err := s.MayYetErase(p); err != nil {
			return nil, err
		} else if begun && (furthest == nil || p.KeepFrom.After(furthest.KeepFrom)) {
			furthest = p
		}
	}
	// This comes last, since one of those may have been proven meanwhile.
	order, err := view(s, func() (proof.Ref, error) { return s.head(block).order, nil })
	if err != nil || order.IsZero() {
		return furthest, err
	}
	p, err := s.Proposal(order)
	if err == nil && (furthest == nil || p.KeepFrom.After(furthest.KeepFrom)) {
		furthest = p
	}
	return furthest, err
}
