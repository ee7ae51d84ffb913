package cohort

import (
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// This file lets a handover get large pending proposals over slow lines. Several new members want the same
// ones from the same old members at once. A long reply that is cut short brings nothing, so each source is asked
// only for what it delivers promptly. A proposal that is longer comes in pieces, from all the sources that have it.

// promptly is how long a window's bytes may take. It is below the time for which a full uplink lets a reply wait.
const promptly = time.Second

// A window is how many bytes a source is asked for at once. It begins at one piece.
type window struct {
	doublings int
	askedAt   time.Time // zero unless bytes have been asked for since it was last adapted
}

func (w *window) bytes() int { return wire.PieceBytes << w.doublings }

// adapt is called once all that was asked for has come.
func (w *window) adapt(now time.Time) {
	switch took := now.Sub(w.askedAt); {
	case w.askedAt.IsZero():
	case took > promptly:
		w.doublings = max(w.doublings-1, 0)
	case took < promptly/2 && w.bytes() < proof.MaxBlockBytes:
		w.doublings++
	}
	w.askedAt = time.Time{}
}

// A partial is a proposal that is coming in pieces. Only sources hold on to one, so there are no more than those.
type partial struct {
	ref    proof.Ref
	pieces [][]byte // nil until they have come
	next   int      // the pieces are asked for in turn, so that sources share the work and none can hold one back
}

// completes reports whether all of a proposal is here. The partial may be nil.
func (g *partial) completes(p *proof.Proposal) bool {
	return g != nil && !slices.ContainsFunc(g.pieces, func(bytes []byte) bool { return bytes == nil }) && g.ref == p.Ref()
}

func (g *partial) take(index int, a rpc.Answer) error {
	m, err := rpc.As[*wire.Piece](a)
	if err != nil {
		return err
	}
	if !piece.Matches(m, g.ref, index) {
		return proof.ErrContent
	}
	g.pieces[index] = m.Bytes
	return nil
}

// takePartials goes on from the pieces that the last attempt got. On a slow line, one proposal can take longer than an attempt lasts.
func (h *handover) takePartials() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if t := h.find(h.hash); t != nil {
		for _, s := range h.sources {
			s.partial = t.partials[s.ID]
		}
		t.partials = nil
	}
}

// leavePartials keeps the pieces for the next attempt, if there will be one.
func (h *handover) leavePartials() {
	if h.isWhole() {
		return
	}
	partials := make(map[proof.Key]*partial)
	for _, s := range h.sources {
		if s.state != merged && s.partial != nil {
			partials[s.ID] = s.partial
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if t := h.find(h.hash); t != nil && !t.closed {
		t.partials = partials
	}
}

func (h *handover) askBytes(s *source, request wire.Message) {
	s.window.askedAt = h.link.Now()
	h.ask(s, request)
}

// askPieces asks s for a window of the pieces that p still lacks.
func (h *handover) askPieces(s *source, p *proof.Proposal) {
	g := h.partialOf(p)
	if s.partial = g; g.completes(p) { // another source has yet to keep it
		h.carry(s)
		return
	}
	for left := len(g.pieces); left > 0 && len(s.awaited)*wire.PieceBytes < s.window.bytes(); left-- {
		if g.pieces[g.next] == nil {
			h.askBytes(s, &wire.FetchPendingPiece{Ref: g.ref, Index: g.next})
		}
		g.next = (g.next + 1) % len(g.pieces)
	}
}

func (h *handover) partialOf(p *proof.Proposal) *partial {
	ref := p.Ref()
	for _, s := range h.sources {
		if s.partial != nil && s.partial.ref == ref {
			return s.partial
		}
	}
	return &partial{ref: ref, pieces: make([][]byte, piece.Count(p.Size))}
}

func (m *Member) fetchPendingPiece(r *wire.FetchPendingPiece) (wire.Message, error) {
	p, err := m.Store.Proposal(r.Ref)
	if err != nil {
		return nil, err
	}
	if r.Index >= piece.Count(p.Size) {
		return nil, fmt.Errorf("%w: no such piece", wire.ErrInvalid)
	}
	content, err := m.Bytes(r.Ref)
	if err != nil {
		return nil, err
	}
	return piece.Cut(p, content)[r.Index], nil
}
