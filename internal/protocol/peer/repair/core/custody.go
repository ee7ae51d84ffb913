package core

import (
	"sync"
)

// Custody keeps a peer from dropping a copy that it has just vouched for, when
// it regains a seat between deciding on a release and carrying it out.
type Custody struct {
	mu      sync.Mutex
	vouches uint64
}

// Vouch must come before the look at the store that others will rely on.
func (c *Custody) Vouch() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.vouches++
}

// Drop calls remove if unseated holds, and the peer has vouched for nothing since it did.
func (c *Custody) Drop(unseated func() bool, remove func() error) error {
	c.mu.Lock()
	vouches := c.vouches
	c.mu.Unlock()
	if !unseated() {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.vouches != vouches {
		return nil
	}
	return remove()
}

// NoteSeats has the grace begin again for the peer's present seats, however soon it loses them.
// A seat is noted when copies may start to come there, which is before its handover has ended.
func (r *Core) NoteSeats() {
	for _, route := range r.Seats.Routes() {
		r.Seated.Put(route.Charter.Prefix, route)
	}
}
