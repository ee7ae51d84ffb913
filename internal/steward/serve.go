package steward

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/protocol/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

var (
	errCatchingUp = fmt.Errorf("%w: this steward is catching up with the others", wire.ErrBusy)
	errTooOften   = fmt.Errorf("%w: over this sender's rate", wire.ErrBusy)
	errNotAPeer   = fmt.Errorf("%w: only admitted peers may ask this", wire.ErrForbidden)
)

// Handle implements rpc.Handler.
func (s *steward) Handle(from proof.Key, request wire.Message) wire.Message {
	if reply := s.engine.Handle(from, request); reply != nil {
		return reply
	}
	reply, err := s.answer(from, request)
	if err != nil {
		s.metrics.refusals.Inc()
		return wire.Fail(err)
	}
	return reply
}

func (s *steward) answer(from proof.Key, request wire.Message) (wire.Message, error) {
	if m, ok := request.(*wire.Endorsements); ok {
		return s.notary.exchange(from, m)
	}
	if !s.replica.caughtUp.Load() {
		return nil, errCatchingUp
	}
	switch m := request.(type) {
	case *wire.Heartbeat:
		return s.heartbeat(from, m)
	case *wire.AskLeases:
		return s.leasesLeft(m)
	case *wire.FetchSeat:
		return s.fetchSeat(m)
	case *wire.Locate:
		return s.locate(m)
	case *wire.Submit:
		return new(wire.Done), s.submit(m)
	case *wire.ListCollections:
		return s.listCollections(m)
	case *wire.FetchCollection:
		return s.fetchCollection(m)
	case *wire.ListSpent:
		return s.spent.Load(), nil
	case *wire.FetchBridges:
		return s.fetchBridges(from, m)
	case *wire.FetchVolume:
		return s.shelf.Get(query(s, (*ledger.State).Annals), m.Number)
	case *wire.Stamp:
		return s.stamp(from, m)
	case *wire.FetchDirectory:
		return s.fetchDirectory(m), nil
	case *wire.AskLedger:
		return s.status(m), nil
	case *wire.ListPeers:
		return s.listPeers(m), nil
	case *wire.Accuse:
		return new(wire.Done), s.accuse(from, m)
	}
	return nil, fmt.Errorf("%w: this is a steward", wire.ErrUnsupported)
}

func (s *steward) heartbeat(from proof.Key, m *wire.Heartbeat) (*wire.Lease, error) {
	s.metrics.heartbeats.Inc()
	reply := &wire.Lease{Spent: s.spent.Load().Edition, Successions: s.successionsBeyond(m.Successions)}
	now := s.Now()
	var err error
	s.read(func(l *ledger.State) {
		if !s.replica.caughtUp.Load() { // a restore may have come between
			err = errCatchingUp
			return
		}
		status := l.Status()
		reply.Epoch, reply.Registry = status.Epoch, status.Registry
		peer, known := l.Peer(from)
		if !known {
			return
		}
		s.attendance.hear(from, now)
		reply.Peer, reply.Reached = &peer, s.marks.note(from, m.StoreMark)
		leasing := l.MayLease(s.identity.Key(), m.Successions) && peer.Presence != record.Evicted
		seats, _ := page(l.Seats(from), wire.MaxLeases)
		for _, ch := range seats {
			seat := wire.SeatLease{Prefix: ch.Prefix, Term: ch.Term}
			seat.Leased = leasing && ch.Members[ch.Seat(from)].VotingKey == m.VotingKey && max(proof.At(now), l.Now()) < ch.Expires
			seat.Ready, seat.Whole = l.Reported(ch.Prefix, from)
			reply.Seats = append(reply.Seats, seat)
		}
		if slices.ContainsFunc(reply.Seats, func(seat wire.SeatLease) bool { return seat.Leased }) {
			s.leases.Grant(m.VotingKey, time.Now()) // before any block can supersede them
		}
	})
	return reply, err
}

func (s *steward) leasesLeft(m *wire.AskLeases) (*wire.Leases, error) {
	final := query(s, func(l *ledger.State) bool {
		return l.Status().Epoch >= m.Epoch && len(l.Successions()) == m.Successions && l.Council().Seat(s.identity.Key()) >= 0
	})
	if !final {
		return nil, fmt.Errorf("%w: this steward is at another epoch, or in another council", wire.ErrMissing)
	}
	return &wire.Leases{Left: s.leases.Left(m.VotingKeys, time.Now())}, nil
}

func (s *steward) successionsBeyond(known int) []proof.Succession {
	if all := s.verifier.Successions(); len(all) > known {
		return all
	}
	return nil
}

// routes returns the route to a block's cohort and, if asked, those that it takes over from.
func (s *steward) routes(block proof.BlockID, withPast bool) ([]wire.Route, error) {
	var routes []wire.Route
	s.read(func(l *ledger.State) {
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
		return nil, fmt.Errorf("%w: no cohort is seated until %d peers have joined", wire.ErrMissing, s.Genesis.FoundingPeers)
	}
	for i := range routes {
		var err error
		if routes[i].Charter.Anchor.Epoch, err = s.signedEpoch(routes[i].Charter.Term); err != nil {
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

func (s *steward) fetchSeat(m *wire.FetchSeat) (*wire.Seat, error) {
	routes, err := s.routes(m.Prefix.First(), !m.SkipPast)
	if err != nil {
		return nil, err
	}
	return &wire.Seat{Route: routes[0], Past: routes[1:]}, nil
}

func (s *steward) locate(m *wire.Locate) (*wire.Located, error) {
	routes, err := s.routes(m.Block, false)
	if err != nil {
		return nil, err
	}
	return &wire.Located{Route: &routes[0], Successions: s.successionsBeyond(m.Successions)}, nil
}

func (s *steward) submit(m *wire.Submit) error {
	checked, err := m.Tx.Check(s.Genesis)
	if err == nil {
		err = query(s, func(l *ledger.State) error { return l.Check(checked) })
	}
	if err != nil {
		return refusal(err)
	}
	// Charged to the signer, and only for what is new, so that nobody can use up another's rate.
	if !s.submitters.allow(m.Tx.Sender, s.Now()) {
		return errTooOften
	}
	receipt, err := s.engine.Submit(codec.Encode(&m.Tx), checked)
	if err != nil || !m.Wait {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, wire.SubmitWait)
	defer cancel()
	return refusal(receipt(ctx))
}

// refusal gives an error of the ledger's the reason that [wire.Submit] promises.
func refusal(err error) error {
	reason := wire.ErrInvalid
	switch {
	case err == nil, errors.Is(err, wire.ErrBusy):
		return err
	case errors.Is(err, ledger.ErrRetiring):
		reason = wire.ErrBusy
	case errors.Is(err, ledger.ErrStale):
		reason = wire.ErrMissing
	case errors.Is(err, record.ErrInvitation), errors.Is(err, ledger.ErrSender), errors.Is(err, ledger.ErrEvicted):
		reason = wire.ErrForbidden
	}
	return fmt.Errorf("%w: %w", reason, err)
}

func (s *steward) listCollections(m *wire.ListCollections) (*wire.Collections, error) {
	return s.signCollections(page(query(s, func(l *ledger.State) []*ledger.Collection {
		return l.Collections(m.After, wire.MaxCollections+1)
	}), wire.MaxCollections))
}

func (s *steward) fetchCollection(m *wire.FetchCollection) (*wire.Collections, error) {
	entry := query(s, func(l *ledger.State) *ledger.Collection { return l.Collection(m.Owner) })
	if entry == nil {
		return nil, wire.ErrUnregistered
	}
	return s.signCollections([]*ledger.Collection{entry}, false)
}

func (s *steward) signCollections(entries []*ledger.Collection, more bool) (*wire.Collections, error) {
	reply := &wire.Collections{More: more}
	for _, entry := range entries {
		epoch, err := s.signedEpoch(entry.Epoch)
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

func (s *steward) fetchDirectory(m *wire.FetchDirectory) *wire.Directory {
	top := &s.directory
	top.mu.Lock()
	// Each table names other peers, which spreads the load of being asked the way.
	if now := time.Now(); len(top.table.Rows) == 0 || now.Sub(top.made) > s.timing.Heartbeat.Std()/4 {
		top.table, top.made = query(s, func(l *ledger.State) record.Table { return l.Top(uint64(now.UnixNano())) }), now
	}
	reply := &wire.Directory{Top: top.table}
	top.mu.Unlock()
	s.read(func(l *ledger.State) { reply.Page = l.Page(m.Home) })
	return reply
}

func (s *steward) status(m *wire.AskLedger) *wire.Ledger {
	reply := new(wire.Ledger)
	s.read(func(l *ledger.State) {
		reply.Status, reply.Successions = l.Status(), l.Successions()
		reply.Reports, reply.More = page(l.Reports(m.AfterReport, wire.MaxReports+1), wire.MaxReports)
	})
	return reply
}

func (s *steward) listPeers(m *wire.ListPeers) *wire.Peers {
	reply := new(wire.Peers)
	s.read(func(l *ledger.State) {
		reply.Peers, reply.More = page(l.Peers(m.After, wire.MaxPeers+1), wire.MaxPeers)
		// The ledger stops watching a leaver with its last seat, and so would list it as live for ever.
		for i, p := range reply.Peers {
			if p.Leaving && p.Presence == record.Live && len(l.Seats(p.ID)) == 0 && !s.isHeard(p.ID) {
				reply.Peers[i].Presence = record.Absent
			}
		}
	})
	return reply
}

// isPeer reports whether id was admitted and has not been evicted.
func (s *steward) isPeer(id proof.Key) bool {
	return query(s, func(l *ledger.State) bool {
		peer, known := l.Peer(id)
		return known && peer.Presence != record.Evicted
	})
}

// page returns the first limit items, and whether there are more.
func page[T any](items []T, limit int) ([]T, bool) {
	return items[:min(len(items), limit)], len(items) > limit
}
