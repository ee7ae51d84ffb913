package repair

import (
	"slices"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// settleProposals asks the cohort about the stray proposals, for which this peer has voted and never seen a proof.
// One that was saved all the same may have its last bytes here. So its proof is adopted, which makes it a stray like any other.
// It returns those of which t open members say that they have no proof.
func (h *handoff) settleProposals() (unproven []proof.Ref, adopted bool, err error) {
	ch := &h.route.Charter
	for after := (proof.BlockID{}); ; {
		pendings, err := h.r.cfg.Store.Pendings(ch.Prefix, after, ch.Term, wire.MaxHoldings)
		if err != nil || len(pendings) == 0 {
			return unproven, adopted, err
		}
		m := &wire.Survey{Block: ch.Prefix.First()}
		for i := range pendings {
			m.Holdings, after = append(m.Holdings, wire.Holding{Ref: pendings[i].Ref()}), pendings[i].Block()
		}
		members := h.ask(m)
		for _, member := range members {
			var claimed []proof.Ref
			for i, asked := range m.Holdings {
				if member.Custody[i] == wire.Has && !h.r.hasProof(asked.Ref) {
					claimed = append(claimed, asked.Ref)
				}
			}
			h.adopt(member.Contact, claimed)
		}
		for i, asked := range m.Holdings {
			if h.r.hasProof(asked.Ref) {
				adopted = true
			} else if count(members, i, wire.Lacks)+count(members, i, wire.Pruned) >= h.r.genesis.Threshold {
				unproven = append(unproven, asked.Ref)
			}
		}
	}
}

// adopt fetches proofs from a member, until it fails to give one.
func (h *handoff) adopt(from proof.Contact, refs []proof.Ref) {
	for some := range slices.Chunk(refs, pacedBatch) {
		m, err := rpc.Call[*wire.Proofs](h.link, from, &wire.FetchProofs{Refs: some}, callTimeout)
		if err != nil || len(m.Proofs) != len(some) {
			return
		}
		for i, ref := range some {
			if m.Proofs[i].Proposal.Ref() != ref {
				return
			}
			// As in a handover, a full store takes the proof too, or it could never get rid of the bytes.
			if _, err := h.r.accept(&m.Proofs[i], nil, true); err != nil {
				h.r.Blame(from.ID, ref, err)
				return
			}
		}
	}
}

func (r *Repairer) hasProof(ref proof.Ref) bool {
	_, err := r.cfg.Store.Entry(ref)
	return err == nil
}
