package release

import (
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// settleProposals asks the cohort about the stray proposals, for which this peer has voted and never seen a proof.
// One that was saved all the same may have its last bytes here. So its proof is adopted, which makes it a stray like any other.
// It returns those that may go, since the members say that they have no proof.
func (h *handoff) settleProposals() (unproven []proof.Ref, err error) {
	for after := (proof.Ref{}); ; {
		var m *wire.Survey
		if m, err = h.nextProposals(after); err != nil || len(m.Holdings) == 0 {
			return unproven, err
		}
		after = m.Holdings[len(m.Holdings)-1].Ref
		members := h.askAndAdopt(m)
		for i, asked := range m.Holdings {
			denies := func(id proof.Key) bool { return says(members, id, i, wire.Lacks, wire.Pruned) }
			if h.r.HasProof(asked.Ref) {
				h.grace.covered = 0
			} else if h.mayGo(asked, core.Count(members, i, wire.Lacks)+core.Count(members, i, wire.Pruned), denies) {
				unproven = append(unproven, asked.Ref)
			}
		}
	}
}

// askAndAdopt asks about some proposals, and fetches the proofs that the members claim to have.
func (h *handoff) askAndAdopt(m *wire.Survey) []core.Surveyed {
	members := h.ask(m)
	for _, member := range members {
		var claimed []proof.Ref
		for i, asked := range m.Holdings {
			if member.Custody[i] == wire.Has && !h.r.HasProof(asked.Ref) && !h.isCleared(asked.Ref) {
				claimed = append(claimed, asked.Ref)
			}
		}
		h.adopt(member.Contact, claimed)
	}
	return members
}

// adoptAside seeks the proofs of strays of which the store has only bytes that it has set aside. It drops none.
func (h *handoff) adoptAside() error {
	prefix := h.route.Charter.Prefix
	for after := (proof.Ref{}); ; {
		refs, err := h.r.Store.OnlyAside(prefix, after, wire.MaxHoldings)
		if len(refs) == 0 {
			return err
		}
		m := &wire.Survey{Block: prefix.First()}
		for _, after = range refs {
			m.Holdings = append(m.Holdings, wire.Holding{Ref: after})
		}
		if h.askAndAdopt(m); slices.ContainsFunc(refs, h.r.HasProof) {
			h.grace.covered = 0
		}
	}
}

// nextProposals returns a survey of some stray proposals after the given one, superseded or not.
func (h *handoff) nextProposals(after proof.Ref) (*wire.Survey, error) {
	ch := &h.route.Charter
	m := &wire.Survey{Block: ch.Prefix.First()}
	refs, err := h.r.Store.PendingAfter(ch.Prefix, after, ch.Term, wire.MaxHoldings)
	for _, ref := range refs {
		m.Holdings = append(m.Holdings, wire.Holding{Ref: ref})
	}
	return m, err
}

// adopt fetches proofs from a member, until it fails to give one.
func (h *handoff) adopt(from proof.Contact, refs []proof.Ref) {
	for some := range slices.Chunk(refs, core.PacedBatch) {
		m, err := rpc.Call[*wire.Proofs](h.link, from, &wire.FetchProofs{Refs: some}, core.CallTimeout)
		if err != nil || len(m.Proofs) != len(some) {
			return
		}
		for i, ref := range some {
			if m.Proofs[i].Proposal.Ref() != ref {
				return
			}
			// As in a handover, a full store takes the proof too, or it could never get rid of the bytes.
			if err := h.r.AcceptDurably(&m.Proofs[i], nil, true); core.IsUnstored(err) {
				h.unstored = true
				h.noteShown(&m.Proofs[i].Proposal)
			} else if err != nil {
				h.r.Blame(from.ID, ref, err)
				return
			}
		}
	}
}
