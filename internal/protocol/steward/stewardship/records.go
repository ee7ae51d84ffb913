package stewardship

import (
	"fmt"

	"lanternpost.org/lanternpost/internal/protocol/common/directory"
	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func (s *Server) successionsBeyond(known int) []proof.Succession {
	if all := s.Verifier.Successions(); len(all) > known {
		return all
	}
	return nil
}

// routes returns the route to a block's cohort and, if asked, those that it takes over from.
func (s *Server) routes(block proof.BlockID, withPast bool) ([]wire.Route, error) {
	var routes []wire.Route
	s.Read(func(l *ledger.State) {
		if ch := l.Cohort(block); ch != nil {
			routes = append(routes, unsignedRoute(l, ch))
			if withPast {
				for _, past := range l.Past(ch.Prefix) {
					routes = append(routes, unsignedRoute(l, past))
				}
			}
		}
	})
	if routes == nil {
		return nil, fmt.Errorf("%w: no cohort is seated until %d peers have joined", wire.ErrMissing, s.genesis.FoundingPeers)
	}
	for i := range routes {
		var err error
		if routes[i].Charter.Anchor.Epoch, err = s.SignedEpoch(routes[i].Charter.Term); err != nil {
			return nil, err
		}
	}
	return routes, nil
}

func unsignedRoute(l *ledger.State, ch *ledger.Charter) wire.Route {
	return wire.Route{Charter: proof.SignedCharter{Charter: ch.Charter, Anchor: proof.Anchor{Path: ch.Path}}, Addrs: memberAddrs(l, ch)}
}

func memberAddrs(l *ledger.State, ch *ledger.Charter) wire.MemberAddrs {
	addrs := make(wire.MemberAddrs, len(ch.Members))
	for i, member := range ch.Members {
		addrs[i] = l.Contact(member.ID).Addrs
	}
	return addrs
}

func (s *Server) fetchSeat(m *wire.FetchSeat) (*wire.Seat, error) {
	routes, err := s.routes(m.Prefix.First(), !m.SkipPast)
	if err != nil {
		return nil, err
	}
	return &wire.Seat{Route: routes[0], Past: routes[1:]}, nil
}

func (s *Server) locate(m *wire.Locate) (*wire.Located, error) {
	routes, err := s.routes(m.Block, false)
	if err != nil {
		return nil, err
	}
	return &wire.Located{Route: &routes[0], Successions: s.successionsBeyond(m.Successions)}, nil
}

func (s *Server) listCollections(m *wire.ListCollections) (*wire.Collections, error) {
	return s.signCollections(Page(ledger.Query(s.Read, func(l *ledger.State) []*ledger.Collection {
		return l.Collections(m.After, wire.MaxCollections+1)
	}), wire.MaxCollections))
}

func (s *Server) fetchCollection(m *wire.FetchCollection) (*wire.Collections, error) {
	entry := ledger.Query(s.Read, func(l *ledger.State) *ledger.Collection { return l.Collection(m.Owner) })
	if entry == nil {
		return nil, wire.ErrUnregistered
	}
	return s.signCollections([]*ledger.Collection{entry}, false)
}

func (s *Server) signCollections(entries []*ledger.Collection, more bool) (*wire.Collections, error) {
	reply := &wire.Collections{More: more}
	for _, entry := range entries {
		epoch, err := s.SignedEpoch(entry.Epoch)
		if err != nil {
			return nil, err
		}
		reply.Collections = append(reply.Collections,
			record.SignedCollection{Collection: entry.Collection, Anchor: proof.Anchor{Path: entry.Path, Epoch: epoch}})
	}
	return reply, nil
}

func (s *Server) fetchDirectory(m *wire.FetchDirectory) (*wire.Directory, error) {
	var table *directory.Table
	var anchor proof.Anchor
	s.Read(func(l *ledger.State) { table, anchor.Path = l.Directory() })
	return table.Answer(m, func() (_ proof.Anchor, err error) {
		anchor.Epoch, err = s.SignedEpoch(table.Edition().Term)
		return anchor, err
	})
}
