package repair

import (
	"errors"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A writer can hold a proof back until its voters have dropped the bytes. That revision was never saved, and so is no loss.
// Its proof does not show this, but its members can. Had it been saved, t members of one term would have acknowledged it,
// and every later handover would have brought it. So it could be late at n−t honest members, who with f liars are fewer than t.
// The proof is kept and its bytes stay wanted all the same. Only the report of a loss depends on this count.

func latenessNote(ref proof.Ref) string { return "repair/late/" + ref.Hash.String() }

// isLate reports whether a proof without bytes is news to a member that has taken over, though its write cannot still be under way.
func (r *Repairer) isLate(p *proof.Proof, bytes []byte) bool {
	if len(bytes) > 0 {
		return false
	}
	ref := p.Proposal.Ref()
	if standing, _ := r.cfg.Seats.Standing(ref.Block); standing.Term <= ref.Revision.Term && !r.belated(p, nil) {
		return false
	}
	return !r.hasProof(ref) && !r.inGap(ref) && r.hasTakenOver(ref.Block, ref.Revision.Term) &&
		!r.cfg.Findings.Names(findings.Finding{Kind: findings.Corruption, Ref: ref})
}

func (r *Repairer) lateness(ref proof.Ref) wire.Lateness {
	if note, _ := r.cfg.Store.Note(latenessNote(ref)); len(note) == 1 && r.wants(ref) {
		return min(wire.Lateness(note[0]), wire.NeverSaved)
	}
	return wire.MaybeSaved
}

// noteLateness may fail on a full disk, which errs on the side of reporting a loss.
func (r *Repairer) noteLateness(ref proof.Ref, l wire.Lateness) {
	_ = r.cfg.Store.SetNote(latenessNote(ref), []byte{byte(l)})
}

// forgetLateness must succeed before the member acknowledges a revision.
func (r *Repairer) forgetLateness(ref proof.Ref) error {
	if _, err := r.cfg.Store.Note(latenessNote(ref)); errors.Is(err, store.ErrNotFound) {
		return nil
	}
	return r.cfg.Store.SetNote(latenessNote(ref), nil)
}

func (r *Repairer) serveLateness(m *wire.AskLateness) *wire.Latenesses {
	reply := new(wire.Latenesses)
	for _, ref := range m.Refs {
		reply.List = append(reply.List, r.lateness(ref))
	}
	return reply
}

// askLateness notes as never saved the revisions that t members say were late, or that more than f have noted as such.
// By the second, newcomers learn it from those who were there.
func (r *Repairer) askLateness(link rpc.Link, route *wire.Route, refs []proof.Ref) {
	m, others := &wire.AskLateness{Refs: refs}, r.others(route)
	answers := [][]wire.Lateness{r.serveLateness(m).List}
	for a := range poll(link, others, m, len(others), callTimeout) {
		if reply, err := rpc.As[*wire.Latenesses](a); err == nil && len(reply.List) == len(refs) {
			answers = append(answers, reply.List)
		}
	}
	for i, ref := range refs {
		said := make(map[wire.Lateness]int)
		for _, list := range answers {
			said[list[i]]++
		}
		unsaved := said[wire.Late]+said[wire.NeverSaved] >= r.genesis.Threshold || said[wire.NeverSaved] > r.genesis.Faults()
		if unsaved && r.wants(ref) {
			r.noteLateness(ref, wire.NeverSaved)
		}
	}
}
