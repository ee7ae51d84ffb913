package repair

import (
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// maxDeparted is enough for every member of a few dozen seats to change within the write-off time.
const maxDeparted = 256

// departed are the peers that have left this one's cohorts, whether or not a handover has reached them.
type departed struct {
	mu   sync.Mutex
	list []departure // oldest first
}

type departure struct {
	seat
	at time.Time
}

// noteDeparted remembers the members of the terms that a seat has taken over from, who do not sit in it.
func (r *Repairer) noteDeparted(route *wire.Route) {
	d, ch, predecessors := &r.departed, &route.Charter, r.cfg.Predecessors(route)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, past := range predecessors {
		for _, member := range past.Contacts() {
			if ch.Seat(member.ID) < 0 {
				d.list = slices.DeleteFunc(d.list, func(o departure) bool { return o.prefix == ch.Prefix && o.member.ID == member.ID })
				d.list = append(d.list[max(len(d.list)-maxDeparted+1, 0):], departure{seat{ch.Prefix, member}, ch.Anchor.Epoch.Time.Std()})
			}
		}
	}
}

// departedFrom returns the latest of those who have left a block's cohort, and are not written off. A member that is still fetching
// a revision writes off none, since slow lines can take any time to move a seat. It adds those whom it asks itself, which outlast a restart.
func (r *Repairer) departedFrom(block proof.BlockID, fetching bool) []proof.Contact {
	var ch *proof.SignedCharter
	for _, route := range r.cfg.Seats.Routes() {
		if route.Charter.Prefix.Contains(block) {
			r.noteDeparted(route)
			ch = &route.Charter
		}
	}
	var since time.Time
	if !fetching {
		since = r.cfg.Now().Add(-r.genesis.Timing.WriteOff.Std())
	}
	peers := r.departed.since(since, block)
	if fetching && ch != nil {
		peers = slices.DeleteFunc(r.former.after(peers, ch.Prefix), func(c proof.Contact) bool { return ch.Seat(c.ID) >= 0 })
	}
	return peers[:min(len(peers), wire.MaxFormer)]
}

// since returns those who have left a block's cohort after some time, the latest first.
func (d *departed) since(t time.Time, block proof.BlockID) (peers []proof.Contact) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, o := range slices.Backward(d.list) {
		if o.prefix.Contains(block) && o.at.After(t) {
			peers = append(peers, o.member)
		}
	}
	return peers
}
