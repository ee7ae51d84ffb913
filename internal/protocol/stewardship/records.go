package stewardship

import (
	"fmt"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

func (d *Desk) successionsBeyond(known int) []proof.Succession {
	if all := d.Verifier.Successions(); len(all) > known {
		return all
	}
	return nil
}

// routes returns the route to a block's cohort and, if asked, those that it takes over from.
func (d *Desk) routes(block proof.BlockID, withPast bool) ([]wire.Route, error) {
	var routes []wire.Route
	d.Read(func(l *ledger.State) {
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
		return nil, fmt.Errorf("%w: no cohort is seated until %d peers have joined", wire.ErrMissing, d.genesis.FoundingPeers)
	}
	for i := range routes {
		var err error
		if routes[i].Charter.Anchor.Epoch, err = d.SignedEpoch(routes[i].Charter.Term); err != nil {
			return nil, err
		}
	}
	return routes, nil
}

func unsignedRoute(l *ledger.State, ch *ledger.Charter) wire.Route {
	route := wire.Route{Charter: proof.SignedCharter{Charter: ch.Charter, Anchor: proof.Anchor{Path: ch.Path}}}
	for _, member := range ch.Members {
		route.Addrs = append(route.Addrs, l.Contact(member.ID).Addrs)
	}
	return route
}

func (d *Desk) fetchSeat(m *wire.FetchSeat) (*wire.Seat, error) {
	routes, err := d.routes(m.Prefix.First(), !m.SkipPast)
	if err != nil {
		return nil, err
	}
	return &wire.Seat{Route: routes[0], Past: routes[1:]}, nil
}

func (d *Desk) locate(m *wire.Locate) (*wire.Located, error) {
	routes, err := d.routes(m.Block, false)
	if err != nil {
		return nil, err
	}
	return &wire.Located{Route: &routes[0], Successions: d.successionsBeyond(m.Successions)}, nil
}

func (d *Desk) listCollections(m *wire.ListCollections) (*wire.Collections, error) {
	return d.signCollections(Page(query(d, func(l *ledger.State) []*ledger.Collection {
		return l.Collections(m.After, wire.MaxCollections+1)
	}), wire.MaxCollections))
}

func (d *Desk) fetchCollection(m *wire.FetchCollection) (*wire.Collections, error) {
	entry := query(d, func(l *ledger.State) *ledger.Collection { return l.Collection(m.Owner) })
	if entry == nil {
		return nil, wire.ErrUnregistered
	}
	return d.signCollections([]*ledger.Collection{entry}, false)
}

func (d *Desk) signCollections(entries []*ledger.Collection, more bool) (*wire.Collections, error) {
	reply := &wire.Collections{More: more}
	for _, entry := range entries {
		epoch, err := d.SignedEpoch(entry.Epoch)
		if err != nil {
			return nil, err
		}
		reply.Collections = append(reply.Collections,
			record.SignedCollection{Collection: entry.Collection, Anchor: proof.Anchor{Path: entry.Path, Epoch: epoch}})
	}
	return reply, nil
}

// A topCache holds the directory's top table, which takes a pass over all peers to make.
type topCache struct {
	mu    sync.Mutex
	table record.Table
	made  time.Time
}

func (d *Desk) fetchDirectory(m *wire.FetchDirectory) *wire.Directory {
	top := &d.directory
	top.mu.Lock()
	// Each table names other peers, which spreads the load of being asked the way.
	if now := d.Now(); len(top.table.Rows) == 0 || now.Sub(top.made) > d.timing.Heartbeat.Std()/4 {
		top.table, top.made = query(d, func(l *ledger.State) record.Table { return l.Top(uint64(now.UnixNano())) }), now
	}
	reply := &wire.Directory{Top: top.table}
	top.mu.Unlock()
	d.Read(func(l *ledger.State) { reply.Page = l.Page(m.Home) })
	return reply
}
