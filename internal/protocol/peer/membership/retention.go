package membership

import (
	"maps"
	"math"
	"slices"
	"sync"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// calendars are each steward's word on the ledger's date, and on where that has leapt.
type calendars struct {
	mu        sync.RWMutex
	bySteward map[proof.Key]calendar
}

type calendar struct {
	leaps   record.Leaps
	edition uint64     // of those
	date    proof.Time // of a lease that came with that edition, or zero
}

// heedEditions takes the date of a steward's lease if the peer has the lists that go with it, and otherwise fetches them.
// So no date is ever counted without a leap that led to it, nor one that has run on in a stall.
func (a *Agent) heedEditions(task rpc.Task, from proof.Contact, lease *wire.Lease) {
	c := &a.calendars
	c.mu.Lock()
	known := c.bySteward[from.ID]
	held := a.spent.edition(from.ID) ^ known.edition
	current, stalled := held == lease.Spent, held^wire.InStall == lease.Spent
	if current && lease.Level >= record.Level8 {
		known.date = lease.Date
		c.bySteward[from.ID] = known
	}
	c.mu.Unlock()
	if current || stalled {
		return
	}
	a.background(task, "spent/"+from.ID.String(), func(link rpc.Link) { a.followSpent(link, from) })
	if lease.Level >= record.Level8 {
		a.background(task, "leaps/"+from.ID.String(), func(link rpc.Link) { a.followLeaps(link, from) })
	}
}

func (a *Agent) followLeaps(link rpc.Link, steward proof.Contact) {
	reply, err := rpc.Call[*wire.Leaps](link, steward, new(wire.AskLeaps), council.Timeout)
	if err != nil {
		return
	}
	c, serving, edition := &a.calendars, a.verifier.Council(), reply.Leaps.Edition()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bySteward[steward.ID].edition != edition {
		c.bySteward[steward.ID] = calendar{leaps: reply.Leaps, edition: edition}
	}
	maps.DeleteFunc(c.bySteward, func(id proof.Key, _ calendar) bool { return serving.Seat(id) < 0 })
}

// Rules returns those by which the peer votes in a collection.
//
// Their date is a retention after the last at which an honest steward's ledger has run for a retention since. So it leaves out the leaps.
func (a *Agent) Rules(entry *record.Collection) retention.Rules {
	r := retention.Rules{Entry: entry, Timing: &a.genesis.Timing, Date: a.LedgerDate(), PutOff: a.Level() < record.Level8}
	if r.PutOff {
		return r
	}
	if entry.RecoveryFrom != 0 { // the ledger issues the entry again when the key has waited
		r.Entry = new(*entry)
		r.Entry.RecoveryFrom = math.MaxInt64
	}
	serving, dates := a.verifier.Council(), make([]proof.Time, 0, proof.MaxSigners)
	a.calendars.mu.RLock()
	defer a.calendars.mu.RUnlock()
	for _, steward := range serving {
		c := a.calendars.bySteward[steward.ID]
		dates = append(dates, c.leaps.Before(c.date, r.Period()).Add(r.Period()))
	}
	slices.Sort(dates)
	r.Date = dates[len(dates)-1-serving.Faults()]
	return r
}

// recovers reports whether a key is a collection's recovery key, and works.
func (a *Agent) recovers(entry *record.Collection, key proof.Key) bool {
	if a.Level() >= record.Level8 {
		return entry.Recovers(key, 0)
	}
	return entry.Recovers(key, a.LedgerDate())
}
