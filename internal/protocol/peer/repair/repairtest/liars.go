package repairtest

import (
	"slices"

	"lanternpost.org/lanternpost/internal/wire"
)

// Hollow makes p say that the bytes of all but some revisions are still on their way.
func (p *Peer) Hollow(kept ...Revision) {
	p.Lie = func(request wire.Message) wire.Message {
		switch m := request.(type) {
		case *wire.Survey:
			return &wire.Surveyed{Custody: []wire.Custody{wire.Expects}}
		case *wire.Query:
			if top := Must(p.Store.Top(m.Block)).Newest; !slices.ContainsFunc(kept, func(r Revision) bool { return r.Ref() == top.Ref }) {
				return &wire.Head{Revision: top.Revision, Hash: top.Hash, Copy: p.Served(top.Ref, 0)}
			}
		case *wire.Fetch:
			return wire.Fail(wire.ErrMissing)
		}
		return nil
	}
}
