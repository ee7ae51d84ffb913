// Package stewardship is a steward's dealings with peers, and so the other side
// of package membership. It answers heartbeats with leases, notices who has fallen
// silent, remembers how far each store has got, and shows the routes and the
// registry of collections that are in the steward's copy of the ledger.
package stewardship

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/steward/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// ErrCatchingUp is the answer of a steward whose copy of the ledger may be of any age.
var ErrCatchingUp = fmt.Errorf("%w: this steward is catching up with the others", wire.ErrBusy)

// Config is what a Server needs from the steward around it.
type Config struct {
	ID       proof.Key
	Verifier *proof.Verifier
	Marks    *Marks
	Release  string // the name of this program's

	// Read calls f on the steward's copy of the ledger, and keeps blocks from changing it meanwhile.
	Read func(f func(*ledger.State))
	// CaughtUp reports whether a block that was agreed after the steward's start has been applied.
	CaughtUp func() bool
	// MarksUnsaved, if set, reports whether the marks cannot be saved. No lease is granted meanwhile.
	MarksUnsaved func() bool
	// SignedEpoch returns an epoch with its quorum of signatures, as it goes into an anchor.
	SignedEpoch func(proof.Term) (proof.SignedEpoch, error)
	// Spent returns this steward's list of the collections that have spent their quota.
	Spent func() *wire.Spent

	Now func() time.Time // a clock that is never set
	// LastBlock returns when, by Now, the ledger's last block was applied. It is called only within Read.
	LastBlock func() time.Time
}

// A Server answers peers for one steward. It is safe for concurrent use.
type Server struct {
	Config
	genesis   *proof.Genesis
	timing    *proof.Timing
	liveness  liveness
	leases    *leaseBook
	lastCount lastCount
}

// New returns a server that has heard from nobody, and takes any lease to have been granted just now.
func New(c Config) *Server {
	g := c.Verifier.Genesis()
	return &Server{Config: c, genesis: g, timing: &g.Timing, leases: newLeaseBook(&g.Timing, c.Now())}
}

// Answer answers a request. The steward must have caught up, and must [Marks.Hold] a reply that grants a lease.
func (s *Server) Answer(from proof.Key, request wire.Message) (wire.Message, error) {
	switch m := request.(type) {
	case *wire.Heartbeat:
		return s.heartbeat(from, m)
	case *wire.AskLeases:
		return s.leasesLeft(m)
	case *wire.FetchSeat:
		return s.fetchSeat(m)
	case *wire.Locate:
		return s.locate(m)
	case *wire.FetchDirectory:
		return s.fetchDirectory(m)
	case *wire.ListPeers:
		return s.listPeers(m), nil
	case *wire.ListCollections:
		return s.listCollections(m)
	case *wire.FetchCollection:
		return s.fetchCollection(m)
	case *wire.ListFiled:
		reply := new(wire.Filed)
		s.Read(func(l *ledger.State) {
			if m.OpenLosses {
				reply.Findings = l.LossesFor(from, wire.MaxFiled)
				return
			}
			reply.Findings, reply.More = Page(l.Filed(m.Skip, wire.MaxFiled+1), wire.MaxFiled)
		})
		return reply, nil
	case *wire.ListSpent:
		return s.Spent(), nil
	case *wire.AskLeaps:
		return ledger.Query(s.Read, func(l *ledger.State) *wire.Leaps {
			return &wire.Leaps{Level: l.Level(), Leaps: l.Leaps(), Date: l.Date()}
		}), nil
	}
	return nil, fmt.Errorf("%w: this is a steward", wire.ErrUnsupported)
}

// CouncilMayHaveChanged says that other stewards may have granted leases in this one's place.
func (s *Server) CouncilMayHaveChanged() { s.leases.Reopen(s.Now()) }

func (s *Server) heartbeat(from proof.Key, m *wire.Heartbeat) (*wire.Lease, error) {
	reply := &wire.Lease{Spent: s.Spent().Edition, Successions: s.successionsBeyond(m.Successions)}
	now := s.Now()
	var err error
	s.Read(func(l *ledger.State) {
		if !s.CaughtUp() { // a restore may have come between
			err = ErrCatchingUp
			return
		}
		status := l.Status()
		table, _ := l.Directory()
		reply.Epoch, reply.Directory, reply.Registry = status.Epoch, table.Edition().Term, status.Registry
		reply.Level, reply.NextLevel = l.Level(), l.Levels().Next
		sinceBlock := now.Sub(s.LastBlock())
		reply.Date = l.Date().Add(proof.Duration(sinceBlock))
		if reply.Spent ^= l.LeapsEdition(); l.IsStall(sinceBlock) {
			reply.Spent ^= wire.InStall
		}
		peer, known := l.Peer(from)
		if !known || m.Runs.TooOldFor(l.Level()) {
			return
		}
		s.liveness.hear(from, sign{now, m.Runs})
		reply.Peer, reply.Needed, reply.Worth = &peer, l.Needs(from), l.Worth(from)
		// No charter names any other store, and its mark would take the place of the one that shows a backup.
		if reply.Reached = m.Mark; m.Store == peer.Store {
			reply.Reached, reply.ReachedBy = s.Marks.NoteSigned(from, m.StoreMark, m.MarkSigned)
		}
		var leasedTo proof.Key // no charter names the zero key
		if l.MayLease(s.ID, m.Successions) && peer.Presence != record.Evicted && (s.MarksUnsaved == nil || !s.MarksUnsaved()) {
			leasedTo = m.VotingKey
		}
		reply.Seats = l.Leases(from, leasedTo, reply.Date, m.After)
		if slices.ContainsFunc(reply.Seats, func(seat wire.SeatLease) bool { return seat.Leased }) {
			s.leases.Grant(m.VotingKey, s.Now()) // before any block can supersede them
		}
	})
	return reply, err
}

func (s *Server) leasesLeft(m *wire.AskLeases) (*wire.Leases, error) {
	final := ledger.Query(s.Read, func(l *ledger.State) bool {
		return l.Status().Epoch >= m.Epoch && len(l.Successions()) == m.Successions && l.Council().Seat(s.ID) >= 0
	})
	if !final {
		return nil, fmt.Errorf("%w: this steward is at another epoch, or in another council", wire.ErrMissing)
	}
	return &wire.Leases{Left: s.leases.Left(m.VotingKeys, s.Now())}, nil
}

// Refusal gives an error of the ledger's the reason that [wire.Submit] promises.
func Refusal(err error) error {
	reason := wire.ErrInvalid
	switch {
	case err == nil, errors.Is(err, wire.ErrBusy):
		return err
	case errors.Is(err, ledger.ErrRetiring), errors.Is(err, ledger.ErrDateBehind):
		reason = wire.ErrBusy
	case errors.Is(err, ledger.ErrStale):
		reason = wire.ErrMissing
	case errors.Is(err, record.ErrInvitation), errors.Is(err, ledger.ErrSender), errors.Is(err, ledger.ErrEvicted), errors.Is(err, ledger.ErrLevel):
		reason = wire.ErrForbidden
	}
	return fmt.Errorf("%w: %w", reason, err)
}

// Page returns the first limit items, and whether there are more.
func Page[T any](items []T, limit int) ([]T, bool) {
	return items[:min(len(items), limit)], len(items) > limit
}
