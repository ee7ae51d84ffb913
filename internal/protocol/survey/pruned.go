package survey

import (
	"slices"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
)

// An earlier release could prune part of a block and keep no order. If such a store's index is rebuilt, it may
// find a pruned proof whose bytes compaction has deleted. No order shows that this is not a loss, but the other members know it.

// A hearing is what the peers say of a remnant that may be such a proof.
type hearing struct {
	pruned int  // members who say that they have pruned it
	bare   int  // of the peers who have listed it, those who say that they lack its bytes
	held   bool // somebody says that it has them
}

// dropPrunedProofs leaves out of histories the remnants whose bytes all their holders say they lack, and which more members say they
// have pruned than can be lying. An honest member prunes only by the owner's proven order. In any doubt the remnant stays.
func (inv *inventory) dropPrunedProofs(histories [][]*Remnant) {
	hearings, questions := make(map[*Remnant]*hearing), make(map[*lister][]*Remnant)
	for _, history := range histories {
		superseded := false // no order drops a block's newest revision
		for _, r := range slices.Backward(history) {
			if superseded && inv.mayBePruned(r) {
				hearings[r] = new(hearing)
				for _, l := range inv.witnesses(r) {
					questions[l] = append(questions[l], r)
				}
			}
			superseded = superseded || !r.Unsaved
		}
	}
	p := poller{link: inv.link}
	for _, l := range inv.all {
		for asked := range slices.Chunk(questions[l], wire.MaxHoldings) {
			request := &wire.Survey{Block: asked[0].Ref().Block}
			for _, r := range asked {
				request.Holdings = append(request.Holdings, wire.Holding{Ref: r.Ref(), Bytes: true})
			}
			p.ask(l.Contact, request, shortLimit, func(a rpc.Answer) {
				if reply, err := rpc.As[*wire.Surveyed](a); err == nil && len(reply.Custody) == len(asked) {
					for i, r := range asked {
						hearings[r].note(r, l, reply.Custody[i])
					}
				}
			})
		}
	}
	p.run(p.idle)
	for i := range histories {
		histories[i] = slices.DeleteFunc(histories[i], func(r *Remnant) bool {
			h := hearings[r]
			return h != nil && h.pruned > inv.verifier.Genesis().Faults() && h.bare == len(r.holders) && !h.held
		})
	}
}

// mayBePruned reports whether a move would need r's bytes, though more members than can be lying have listed all that they have without it.
// An order stays in any case, since it may be all that shows what it has dropped.
func (inv *inventory) mayBePruned(r *Remnant) bool {
	if p := &r.Proof().Proposal; r.cohort == nil || r.Unsaved || p.Size == 0 || !p.KeepFrom.IsZero() {
		return false
	}
	return len(inv.witnesses(r))-len(r.holders) > inv.verifier.Genesis().Faults()
}

// witnesses returns the peers that have shown r, and the other members of its cohort that have finished their lists.
func (inv *inventory) witnesses(r *Remnant) (peers []*lister) {
	for _, holder := range r.holders {
		peers = append(peers, inv.listers[holder.ID])
	}
	for _, member := range r.cohort.Charter.Members {
		if l := inv.listers[member.ID]; l.finished && !r.shownBy(member.ID) {
			peers = append(peers, l)
		}
	}
	return peers
}

// note takes the word of one of r's witnesses.
func (h *hearing) note(r *Remnant, l *lister, said wire.Custody) {
	switch {
	case said == wire.Has:
		h.held = true
	case r.shownBy(l.ID):
		h.bare++
	case said == wire.Pruned:
		h.pruned++
	}
}
