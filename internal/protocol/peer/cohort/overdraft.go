package cohort

import (
	"errors"

	"lanternpost.org/lanternpost/internal/protocol/common/seats"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A prune or a conditional delete must first finish what it finds pending, which is often the very write
// that ran into the quota, or filled a disk. This file lets that through, and bounds what an owner can gain by pretending.
const (
	// maxFinishes is how many copies of the content a block may have already: the write's own tries, and the prune's.
	maxFinishes = 6
	// maxOverdraft is how far one collection may pass its quota in one term of one cohort.
	maxOverdraft = 16 * proof.MaxBlockBytes
	// leastOverdraft is what a proposal of few bytes is charged.
	leastOverdraft = 4 << 10
)

// excuses reports whether to vote for a proposal although its collection is over its quota, or the store is full.
func (m *Member) excuses(r *wire.Propose, ref proof.Ref) bool {
	if r.Finishing == nil || r.Reserved == nil || m.Verifier.CheckProposal(&r.Proposal) != nil {
		return false
	}
	top, err := m.Store.Top(ref.Block)
	if err != nil || top.Pending == ref {
		return err == nil // to vote again adds nothing
	}
	if !ref.Revision.After(highest(top).Revision) || !m.isPending(top.Pending, &r.Proposal.Change) && !m.isSeconded(r, ref) {
		return false
	}
	copies, err := m.Store.Copies(&r.Proposal)
	return err == nil && copies < maxFinishes && m.overdraw(&r.Proposal)
}

// reprieve passes on the store's answer to a change, unless that is a refusal for want of room, and the owner may have another try in the reserve.
func (m *Member) reprieve(bid *proof.Bid, change *proof.Change, answer error) error {
	if !errors.Is(answer, store.ErrFull) || m.Reprieve == nil || m.Store.ReserveAdmits(change) != nil {
		return answer
	}
	return m.Reprieve(bid, change, answer)
}

func (m *Member) isPending(ref proof.Ref, change *proof.Change) bool {
	if ref.IsZero() {
		return false
	}
	p, err := m.Store.Proposal(ref)
	return err == nil && p.ID == change.ID && p.Content == change.Content
}

// isSeconded reports whether an honest member has voted for a proposal.
func (m *Member) isSeconded(r *wire.Propose, ref proof.Ref) bool {
	route := m.Route(ref.Block)
	if route == nil {
		return false
	}
	var voters seats.Set
	digest, rest := proof.VoteDigest(ref.Hash), r.Finishing.Signatures
	for seat, member := range route.Charter.Members {
		if r.Finishing.Has(seat) && len(rest) > 0 {
			if member.VotingKey.Signed(digest, rest[0]) {
				voters.Add(seat)
			}
			rest = rest[1:]
		}
	}
	return voters.Len() > m.genesis.Faults()
}

// overdraw charges a proposal to its collection's overdraft, unless that is used up.
func (m *Member) overdraw(p *proof.Proposal) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	t, charge := m.find(p.Charter), max(int(p.Size), leastOverdraft)
	if t == nil || t.overdrafts[p.Collection]+charge > maxOverdraft {
		return false
	}
	if t.overdrafts == nil {
		t.overdrafts = make(map[proof.Key]int)
	}
	t.overdrafts[p.Collection] += charge
	return true
}
