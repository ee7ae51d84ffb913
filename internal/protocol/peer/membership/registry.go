package membership

import (
	"fmt"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// A registry is the peer's copy of the ledger's collections. Each steward is
// followed separately, so one that leaves out a revocation hides nothing.
type registry struct {
	limited rpc.Signal // some collection has a quota

	mu          sync.RWMutex
	collections map[proof.Key]*record.Collection
	recorded    map[proof.Key]proof.Term // by collection, the epoch that has its entry
	followed    map[proof.Key]uint64     // by steward, the version at which the last walk ended
	walked      map[proof.Key]uint64     // by steward, the last version that it has listed
	lags        map[proof.Key]lag        // by steward
}

func (r *registry) behind(steward proof.Key, version uint64) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.followed[steward] < version
}

// A lag is how far the peer has kept up with one steward's registry. Its times are on the member's Uptime.
type lag struct {
	owed      uint64 // a version that the steward has told of
	toldAt    time.Duration
	goodUntil time.Duration // a lease after the steward told of the last version that has been reached
}

// current counts the stewards in a beat whose registries we have as they were at most a lease ago.
// A peer that gets heartbeats through and nothing else would otherwise obey a revoked writer for ever.
func (r *registry) current(b *beat, lease time.Duration) (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.lags == nil {
		r.lags = make(map[proof.Key]lag)
	}
	for i, reply := range b.leases {
		id := b.from[i].ID
		l, told := r.lags[id]
		switch next := (lag{owed: reply.Registry, toldAt: b.sent}); {
		case r.followed[id] >= reply.Registry:
			next.goodUntil = b.sent + lease
			l = next
		case !told:
			l = next
		case r.followed[id] >= l.owed:
			next.goodUntil = l.toldAt + lease
			l = next
		}
		r.lags[id] = l
		n += count(b.sent < l.goodUntil)
	}
	return n
}

func (r *registry) get(owner proof.Key) *record.Collection {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.collections[owner]
}

// reached counts the stewards whom we have followed as far as a version that is given for each.
func (r *registry) reached(versions map[proof.Key]uint64) (n int) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for steward, version := range versions {
		n += count(r.followed[steward] >= version)
	}
	return n
}

// addAt takes an entry that an epoch has recorded.
func (r *registry) addAt(c record.Collection, epoch proof.Term) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.collections == nil {
		r.collections, r.recorded = make(map[proof.Key]*record.Collection), make(map[proof.Key]proof.Term)
	}
	if known := r.collections[c.Owner]; known == nil || known.Version < c.Version {
		r.collections[c.Owner], r.recorded[c.Owner] = &c, epoch
	}
	if c.QuotaBytes > 0 {
		r.limited.Raise()
	}
}

// cursor returns the version after which the walk of a steward's registry goes on.
func (r *registry) cursor(steward proof.Key) uint64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.walked[steward]
}

// step notes how far a walk has got, so that a lost page does not cost those before it. It does not count
// as following the steward that far: an entry from before then may have changed again, and moved to the end.
func (r *registry) step(steward proof.Key, version uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.walked == nil {
		r.walked = make(map[proof.Key]uint64)
	}
	r.walked[steward] = version
}

func (r *registry) advance(steward proof.Key, version uint64) (first bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.followed == nil {
		r.followed = make(map[proof.Key]uint64)
	}
	_, known := r.followed[steward]
	r.followed[steward] = version
	return !known
}

func (a *Agent) followRegistry(link rpc.Link, steward proof.Contact) {
	after := a.registry.cursor(steward.ID)
	for more := true; more; {
		page, err := rpc.Call[*wire.Collections](link, steward, &wire.ListCollections{After: after}, council.Timeout)
		if err != nil || len(page.Collections) == 0 {
			return
		}
		for i := range page.Collections {
			c := &page.Collections[i]
			if c.Version <= after || c.Check(a.verifier) != nil {
				return
			}
			if err := a.Member.NoteOwner(&c.Collection); err != nil { // the entry may revoke a thief, so it is taken all the same
				a.Log.Warn("note that a collection's owner was replaced", "collection", c.Owner.Short(), "err", err)
			}
			a.registry.addAt(c.Collection, c.Anchor.Epoch.Number)
			after = c.Version
		}
		a.registry.step(steward.ID, after)
		more = page.More
	}
	if a.registry.advance(steward.ID, after) {
		a.Nudge()
	}
}

// Collection returns the registry's entry for the collection of a bid, provided
// that it allows the bid's writer.
func (a *Agent) Collection(bid *proof.Bid) (*record.Collection, error) {
	switch c := a.registry.get(bid.Collection); {
	case c == nil:
		return nil, wire.ErrUnregistered
	case a.recovers(c, bid.Writer()):
		return c, nil
	case !c.Allows(bid.Writer()):
		return nil, fmt.Errorf("%w: %s is not a writer of this collection", wire.ErrForbidden, bid.Writer().Short())
	default:
		return c, nil
	}
}

// WritersSince returns the epoch in which a collection's entry last changed, or zero if it has none.
func (a *Agent) WritersSince(collection proof.Key) proof.Term {
	a.registry.mu.RLock()
	defer a.registry.mu.RUnlock()
	return a.registry.recorded[collection]
}

// Guard returns that of a collection, or the zero value if it has no entry.
func (a *Agent) Guard(collection proof.Key) record.Guard {
	if c := a.registry.get(collection); c != nil {
		return c.Guard
	}
	return record.Guard{}
}

// LedgerDate returns a date that an honest steward's ledger has reached. Retention is counted by that, and never by this peer's clock.
func (a *Agent) LedgerDate() proof.Time { return proof.Time(a.date.Load()) }

func (a *Agent) heedDate(b *beat) {
	if len(b.leases) > b.council.Faults() {
		a.date.Store(int64(attested(b, func(l *wire.Lease) proof.Time { return l.Date })))
	}
}
