package cohort

import (
	"errors"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// This file is what a handover makes of a pending proposal that a source lists, and does not serve the bytes of.
//
// Its disk may have damaged them, and the proposal may have been proven, so it cannot be left behind. The source is merged
// but for that, and counts once another has served the bytes. If its term cannot be handed over without it, the proposal is
// carried over bare. Members then make no promise for that one block until it is written again, or the bytes turn up.
// The absent get a lease to make that needless. To wait longer would open a gap, which puts every block in doubt.

// maxUnserved is far more than a bad stretch of a disk holds. A liar can list proposals without end.
const maxUnserved = 1 << 12

// refusesBytes reports whether an answer is a source's own word that it cannot give the bytes of pending proposals.
func refusesBytes(a rpc.Answer) bool {
	switch a.Request.(type) {
	case *wire.FetchBytes, *wire.FetchPending, *wire.FetchPendingPiece:
		return errors.Is(a.Err, wire.ErrMissing) || errors.Is(a.Err, wire.ErrInternal)
	}
	return false
}

// passOver goes on without the bytes that a source has refused.
func (s *source) passOver() {
	switch len(s.fetching) {
	case 0: // they were asked for in pieces
		s.unserved, s.queue, s.awaited = append(s.unserved, s.queue[0]), s.queue[1:], nil
	case 1:
		s.unserved = append(s.unserved, *s.fetching[0])
	default: // the answer does not say which
		var batch []proof.Proposal
		for _, p := range s.fetching {
			batch = append(batch, *p)
		}
		s.queue, s.singly = append(batch, s.queue...), len(batch)
	}
	s.fetching = nil
}

// isAccountedFor reports whether p is overtaken, or is here bare. Its bytes are then still worth fetching, but no longer hold anything up.
func (h *handover) isAccountedFor(p *proof.Proposal) bool {
	if h.overtaken(p) {
		return true
	}
	_, err := h.Store.Proposal(p.Ref())
	return err == nil
}

// finish is for a source that has nothing more to give. It is merged unless something that it has left unserved still matters.
func (h *handover) finish(s *source) {
	s.state, s.pulled = finishing, true
	s.unserved = slices.DeleteFunc(s.unserved, func(p proof.Proposal) bool { return h.isAccountedFor(&p) })
	switch {
	case len(s.unserved) == 0:
		s.state, h.reviewAt = merged, time.Time{}
	case s.failures == 0: // a failed read may pass, so it is asked twice
		h.fail(s)
	case !slices.ContainsFunc(h.past, func(p *pastTerm) bool { return h.needs(p, s) }):
	case h.keepBare(s.unserved) != nil:
		h.fail(s)
	default:
		s.state, s.unserved, h.reviewAt = merged, nil, time.Time{}
	}
}

// needs reports whether p can be handed over only with sources such as s, now that the others have had their time.
func (h *handover) needs(p *pastTerm, s *source) bool {
	vouchers, t, almost, unheard := h.vouchers(p).Len(), h.genesis.Threshold, 0, 0
	for _, other := range p.sources {
		if other.state == finishing {
			almost++
		} else if other.state != merged {
			unheard++
		}
	}
	waited := unheard == 0 || h.link.Now().After(h.began.Add(h.genesis.Timing.LeaseWait()))
	return slices.Contains(p.sources, s) && vouchers < t && vouchers+almost >= t && waited && h.waitedOut(p)
}

func (h *handover) keepBare(proposals []proof.Proposal) error {
	for i := range proposals {
		if err := h.carryOver(&proposals[i], nil); err != nil {
			return err
		}
	}
	return nil
}
