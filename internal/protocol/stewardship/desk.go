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

	"lanternpost.org/lanternpost/internal/protocol/ledger"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// ErrCatchingUp is the answer of a steward whose copy of the ledger may be of any age.
var ErrCatchingUp = fmt.Errorf("%w: this steward is catching up with the others", wire.ErrBusy)

// Config is what a Desk needs from the steward around it.
type Config struct {
	ID       proof.Key
	Verifier *proof.Verifier
	Marks    *Marks

	// Read calls f on the steward's copy of the ledger, and keeps blocks from changing it meanwhile.
	Read func(f func(*ledger.State))
	// CaughtUp reports whether a block that was agreed after the steward's start has been applied.
	CaughtUp func() bool
	// SignedEpoch returns an epoch with its quorum of signatures, as it goes into an anchor.
	SignedEpoch func(proof.Term) (proof.SignedEpoch, error)
	// Spent returns this steward's list of the collections that have spent their quota.
	Spent func() *wire.Spent

	Now func() time.Time // a clock that is never set
	// LastBlock returns when, by Now, the ledger's last block was applied. It is called only within Read.
	LastBlock func() time.Time
}

// A Desk answers peers for one steward. It is safe for concurrent use.
type Desk struct {
	Config
	genesis    *proof.Genesis
	timing     *proof.Timing
	attendance attendance
	leases     *leaseBook
	directory  topCache
}

// New returns a desk that has heard from nobody, and takes any lease to have been granted just now.
func New(c Config) *Desk {
	g := c.Verifier.Genesis()
	return &Desk{Config: c, genesis: g, timing: &g.Timing, leases: newLeaseBook(&g.Timing, c.Now())}
}

// Answer answers a request. The steward must have caught up.
func (d *Desk) Answer(from proof.Key, request wire.Message) (wire.Message, error) {
	switch m := request.(type) {
	case *wire.Heartbeat:
		return d.heartbeat(from, m)
	case *wire.AskLeases:
		return d.leasesLeft(m)
	case *wire.FetchSeat:
		return d.fetchSeat(m)
	case *wire.Locate:
		return d.locate(m)
	case *wire.FetchDirectory:
		return d.fetchDirectory(m), nil
	case *wire.ListCollections:
		return d.listCollections(m)
	case *wire.FetchCollection:
		return d.fetchCollection(m)
	case *wire.ListFiled:
		reply := new(wire.Filed)
		d.Read(func(l *ledger.State) {
			reply.Findings, reply.More = Page(l.Filed(m.Skip, wire.MaxFiled+1), wire.MaxFiled)
		})
		return reply, nil
	case *wire.ListSpent:
		return d.Spent(), nil
	}
	return nil, fmt.Errorf("%w: this is a steward", wire.ErrUnsupported)
}

// CouncilMayHaveChanged says that other stewards may have granted leases in this one's place.
func (d *Desk) CouncilMayHaveChanged() { d.leases.Reopen(d.Now()) }

func (d *Desk) heartbeat(from proof.Key, m *wire.Heartbeat) (*wire.Lease, error) {
	reply := &wire.Lease{Spent: d.Spent().Edition, Successions: d.successionsBeyond(m.Successions)}
	now := d.Now()
	var err error
	d.Read(func(l *ledger.State) {
		if !d.CaughtUp() { // a restore may have come between
			err = ErrCatchingUp
			return
		}
		status := l.Status()
		reply.Epoch, reply.Registry = status.Epoch, status.Registry
		peer, known := l.Peer(from)
		if !known {
			return
		}
		d.attendance.hear(from, now)
		reply.Peer, reply.Reached = &peer, d.Marks.Note(from, m.StoreMark)
		leasing := l.MayLease(d.ID, m.Successions) && peer.Presence != record.Evicted
		date := l.Date().Add(proof.Duration(now.Sub(d.LastBlock())))
		seats, _ := Page(l.Seats(from), wire.MaxLeases)
		for _, ch := range seats {
			seat := wire.SeatLease{Prefix: ch.Prefix, Term: ch.Term}
			seat.Leased = leasing && ch.Members[ch.Seat(from)].VotingKey == m.VotingKey && date < ch.Expires
			seat.Ready, seat.Whole = l.Reported(ch.Prefix, from)
			reply.Seats = append(reply.Seats, seat)
		}
		if slices.ContainsFunc(reply.Seats, func(seat wire.SeatLease) bool { return seat.Leased }) {
			d.leases.Grant(m.VotingKey, d.Now()) // before any block can supersede them
		}
	})
	return reply, err
}

func (d *Desk) leasesLeft(m *wire.AskLeases) (*wire.Leases, error) {
	final := query(d, func(l *ledger.State) bool {
		return l.Status().Epoch >= m.Epoch && len(l.Successions()) == m.Successions && l.Council().Seat(d.ID) >= 0
	})
	if !final {
		return nil, fmt.Errorf("%w: this steward is at another epoch, or in another council", wire.ErrMissing)
	}
	return &wire.Leases{Left: d.leases.Left(m.VotingKeys, d.Now())}, nil
}

// Refusal gives an error of the ledger's the reason that [wire.Submit] promises.
func Refusal(err error) error {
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

// query is [Config.Read] for a function with a result.
func query[T any](d *Desk, f func(*ledger.State) T) (result T) {
	d.Read(func(l *ledger.State) { result = f(l) })
	return result
}

// Page returns the first limit items, and whether there are more.
func Page[T any](items []T, limit int) ([]T, bool) {
	return items[:min(len(items), limit)], len(items) > limit
}
