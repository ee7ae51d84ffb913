package repair

import (
	"errors"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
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

// seekDeparted makes former holders of the leavers that no handover has met, if they may have some of a page that has been
// missed for a quarter of its wait. It reports whether any is new. Most leavers have lost their seats by dying, and cost a
// timeout. So they are listed at most twice in a wait for the whole seat, and one that fails is not asked until the next time.
func (d *download) seekDeparted(s *sweep, page []store.Entry) (found bool) {
	r, wait := d.r, d.r.genesis.Timing.Handover.Std()
	late := slices.DeleteFunc(slices.Clone(page), func(e store.Entry) bool {
		return r.fetcher.misses[e.Ref].waited < wait/4 || !r.wants(e.Ref) || r.hasWaited(e.Ref)
	})
	if len(late) == 0 {
		return false
	}
	if r.cfg.Now().Sub(s.listedUnmet) >= wait/2 {
		s.unmet = r.leaversOf(d.link, s.route, late[0].Ref)
		s.listedUnmet = r.cfg.Now()
	}
	unmet := slices.DeleteFunc(s.unmet, func(c proof.Contact) bool {
		return slices.ContainsFunc(d.holders, func(h *holder) bool { return h.ID == c.ID })
	})
	s.unmet = nil
	for a := range poll(d.link, unmet, surveyOfBytes(late), len(unmet), callTimeout) {
		if said, err := rpc.As[*wire.Surveyed](a); errors.Is(err, wire.ErrBusy) || err == nil && slices.Contains(said.Custody, wire.Has) {
			found = r.former.remember(seat{s.route.Charter.Prefix, a.From}) || found
		} else if err == nil {
			s.unmet = append(s.unmet, a.From)
		}
	}
	return found
}

// leaversOf returns those who have left the cohort of a missing revision. A newcomer knows only of the last to go,
// so it adds those whom more than f members name at the same addresses.
func (r *Repairer) leaversOf(link rpc.Link, route *wire.Route, ref proof.Ref) []proof.Contact {
	leavers := r.departedFrom(ref.Block, true)
	if len(leavers) == 0 {
		return nil
	}
	var lists [][]proof.Contact
	for a := range poll(link, r.others(route), &wire.AskSample{Ref: ref}, r.genesis.Threshold-1, callTimeout) {
		if sample, err := rpc.As[*wire.Sample](a); err == nil {
			lists = append(lists, sample.Former)
		}
	}
	for _, c := range slices.Concat(lists...) {
		votes := 0
		for _, list := range lists {
			if slices.ContainsFunc(list, func(o proof.Contact) bool { return o.ID == c.ID && slices.Equal(o.Addrs, c.Addrs) }) {
				votes++
			}
		}
		known := slices.ContainsFunc(leavers, func(o proof.Contact) bool { return o.ID == c.ID })
		if votes > r.genesis.Faults() && !known && route.Charter.Seat(c.ID) < 0 {
			leavers = append(leavers, c)
		}
	}
	return leavers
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
