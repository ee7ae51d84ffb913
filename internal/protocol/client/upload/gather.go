package upload

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A gathering is one Gather that is being carried out.
type gathering struct {
	draft   *draft
	wanted  wire.PieceSet // asked for, and unanswered
	movedAt time.Time     // when a piece last came for it, or for one that it is in line behind
}

// Gather fetches pieces from the fellow members that the writer names, and from nobody else. It gives up
// on sources that fail or fall silent, and leaves it to the writer, who knows more, to name others. It blocks,
// and needs a link of its own.
func (s *Stage) Gather(link rpc.Link, from proof.Key, r *wire.Gather) (*wire.Staged, error) {
	g, err := s.begin(from, r.Ref)
	if err != nil {
		return nil, err
	}
	defer s.end(g)
	has, _ := s.progress(g, 0)
	wanted := s.ask(link, r, wire.FirstPieces(piece.Count(g.draft.blank.Size))&^has)
	var refused wire.PieceSet
	for {
		has, movedAt := s.progress(g, wanted)
		if wanted&^has == 0 {
			s.mu.Lock()
			defer s.mu.Unlock()
			reply := &wire.Staged{Pieces: has, Refused: refused, Backlog: s.backlog()}
			if len(r.Stripes) == 0 {
				reply.Turn = s.book(from, g.draft, r.Turn)
			}
			return reply, nil
		}
		a, ok := link.Next(movedAt.Add(patience))
		if !ok {
			if _, lately := s.progress(g, wanted); lately.Equal(movedAt) || link.Err() != nil {
				wanted = 0
			}
			continue
		}
		index := a.Request.(*wire.FetchStaged).Index
		wanted &^= 1 << index
		if p, ok := a.Reply.(*wire.Piece); ok && piece.Matches(p, g.draft.ref, index) {
			s.keep(g.draft, index, p)
			s.moved(g)
		} else if errors.Is(a.Err, wire.ErrBusy) {
			refused |= 1 << index
		}
	}
}

// ask asks for each piece of an order that is lacking, and returns which it has asked for.
func (s *Stage) ask(link rpc.Link, r *wire.Gather, lacking wire.PieceSet) (asked wire.PieceSet) {
	route := s.Route(r.Ref.Block)
	for index := range lacking.All() {
		i := slices.IndexFunc(r.Stripes, func(stripe wire.Stripe) bool { return stripe.Pieces.Has(index) })
		if i >= 0 && route != nil && route.Charter.Seat(r.Stripes[i].Member) >= 0 {
			link.Ask(route.Contact(route.Charter.Seat(r.Stripes[i].Member)), &wire.FetchStaged{Ref: r.Ref, Index: index}, gatherTimeout)
			asked |= 1 << index
		}
	}
	return asked
}

// Arriving reports whether the bytes of a proven revision are being gathered, or have been announced
// and overtaken by their proof only lately. Repair need not fetch those too.
func (s *Stage) Arriving(ref proof.Ref) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.drafts, func(d *draft) bool {
		return d.ref.Block == ref.Block && d.isFor(ref.Revision) &&
			(s.Now().Sub(d.provenAt) < provenFor || slices.ContainsFunc(s.gatherings, func(g *gathering) bool { return g.draft == d }))
	})
}

func (s *Stage) begin(from proof.Key, ref proof.Ref) (*gathering, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d, running := s.find(ref), 0
	for _, g := range s.gatherings {
		if g.draft == d {
			running++
		}
	}
	switch {
	case d == nil || !slices.Contains(d.writers, from):
		return nil, errUnknown
	case running > piece.Count(d.blank.Size): // an honest writer orders no piece twice at once
		return nil, fmt.Errorf("%w: the draft is being gathered already", wire.ErrBusy)
	}
	g := &gathering{draft: d, movedAt: s.Now()}
	s.gatherings = append(s.gatherings, g)
	return g, nil
}

func (s *Stage) end(g *gathering) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gatherings = slices.DeleteFunc(s.gatherings, func(o *gathering) bool { return o == g })
}

// moved notes that a piece has come for g. Later gatherings may be waiting behind it on our own line,
// so their sources have not been silent meanwhile.
func (s *Stage) moved(g *gathering) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, later := range s.gatherings[slices.Index(s.gatherings, g):] {
		later.movedAt = s.Now()
	}
}

// progress notes what g is waiting for, and returns how far it has got.
func (s *Stage) progress(g *gathering, wanted wire.PieceSet) (has wire.PieceSet, movedAt time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	g.wanted = wanted
	return g.draft.has, g.movedAt
}
