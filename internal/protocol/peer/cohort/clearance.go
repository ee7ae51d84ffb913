package cohort

import (
	"fmt"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/manifest"
	"lanternpost.org/lanternpost/proof"
)

// This file is a member's side of a [wire.Clearance], which keeps a block from taking the place of a folder. See journal/replacing.md.

// maxClearances bounds the clearances that one term keeps block by block. Nearly every write leaves one behind, since it asks for
// more than it uses. They are widened as reservations are, which costs an add one more attempt at worst.
const maxClearances = 1 << 10

func (m *Member) clear(r *wire.Clearance) (wire.Message, error) {
	clearance, block := &r.Reservation, r.Reservation.Block()
	if refusal := m.notOpen(&clearance.Bid, block); refusal != nil {
		m.noteWaiting(block)
		return refusal, nil
	}
	if clearance.Nonce != wire.ClearanceNonce {
		return nil, fmt.Errorf("%w: the reservation is not a clearance's", wire.ErrInvalid)
	}
	permit, err := m.permit(&wire.MayWrite{Bid: clearance.Bid, Change: &r.Change})
	if err != nil {
		return nil, err
	}
	if err := m.Verifier.CheckReservation(clearance); err != nil {
		return nil, err
	}

	defer m.lock(block)()
	if obstacle, err := m.obstacleAbove(block, r.Checked); obstacle != nil || err != nil {
		return obstacle, err
	}
	// Had the store lost anything before we looked, the term would have closed by now.
	if refusal := m.notOpen(&clearance.Bid, block); refusal != nil {
		return refusal, nil
	}
	if r.Change.Conditional { // nothing can come between it and the revision that it names
		return permit, nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	t := m.find(clearance.Charter)
	if t == nil || t.closed {
		return nil, errJustClosed
	}
	if held := t.cleared.get(clearance.Collection, block); held == nil || clearance.Revision.After(held.Revision) {
		t.cleared.add(clearance, block, maxClearances)
	}
	return permit, nil
}

// obstacleAbove returns what may be a manifest, if it is newer than checked and no proof has superseded it.
// It looks in the order in which a proposal moves on, so that none is missed meanwhile.
func (m *Member) obstacleAbove(block proof.BlockID, checked proof.Revision) (*wire.Obstacle, error) {
	pending, err := m.Store.PendingOf(block, maxCopies)
	if err != nil {
		return nil, err
	}
	top, err := m.Store.Top(block)
	switch {
	case err != nil:
		return nil, err
	case top.Lost.After(checked):
		return &wire.Obstacle{Revision: top.Lost}, nil
	case top.Newest.Revision.After(checked):
		if obstacle := m.obstacleAt(top.Newest.Ref, top.Newest.Size); obstacle != nil {
			return obstacle, nil
		}
		checked = top.Newest.Revision
	}
	for i, ref := range pending {
		if !ref.Revision.After(checked) {
			break
		}
		p, err := m.Store.Proposal(ref)
		if err != nil || i == maxCopies-1 { // the last stands for whatever is beneath it
			return &wire.Obstacle{Revision: ref.Revision}, nil
		} else if obstacle := m.obstacleAt(ref, p.Size); obstacle != nil {
			return obstacle, nil
		}
	}
	return nil, nil
}

func (m *Member) obstacleAt(ref proof.Ref, size uint32) *wire.Obstacle {
	if !manifest.Fits(int(size)) {
		return nil
	}
	content, err := m.Bytes(ref)
	if err == nil && !manifest.Resembles(content) {
		return nil
	}
	return &wire.Obstacle{Revision: ref.Revision, Manifest: err == nil}
}

// clearanceAgainst returns the clearance that forbids a vote on a proposal, or nil.
func (m *Member) clearanceAgainst(p *proof.Proposal, block proof.BlockID, content []byte) *proof.Reservation {
	if !manifest.Resembles(content) {
		return nil
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	if t := m.find(p.Charter); t != nil {
		if held := t.cleared.get(p.Collection, block); held != nil && held.Revision.After(p.Revision) {
			return held
		}
	}
	return nil
}
