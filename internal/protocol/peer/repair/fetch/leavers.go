package fetch

import (
	"errors"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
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
	core.Seat
	at time.Time
}

// NoteDeparted remembers the members of the terms that a seat has taken over from, who do not sit in it.
func (r *Fetcher) NoteDeparted(route *wire.Route) {
	d, ch, predecessors := &r.departed, &route.Charter, r.Predecessors(route)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, past := range predecessors {
		for _, member := range past.Contacts() {
			if ch.Seat(member.ID) < 0 {
				d.list = slices.DeleteFunc(d.list, func(o departure) bool { return o.Prefix == ch.Prefix && o.Member.ID == member.ID })
				d.list = append(d.list[max(len(d.list)-maxDeparted+1, 0):], departure{core.Seat{Prefix: ch.Prefix, Member: member}, ch.Anchor.Epoch.Time.Std()})
			}
		}
	}
}

// departedFrom returns the latest of those who have left a block's cohort, and are not written off. A member that is still fetching
// a revision writes off none, since slow lines can take any time to move a seat. It adds those whom it asks itself, which outlast a restart.
// Nor does any member write off one that has shown since that it has bytes which are still to come.
func (r *Fetcher) departedFrom(block proof.BlockID, fetching bool) []proof.Contact {
	var ch *proof.SignedCharter
	for _, route := range r.Seats.Routes() {
		if route.Charter.Prefix.Contains(block) {
			r.NoteDeparted(route)
			ch = &route.Charter
		}
	}
	var since time.Time
	if !fetching {
		since = r.Now().Add(-r.Genesis.Timing.WriteOff.Std())
	}
	peers := r.departed.since(since, block)
	if ch != nil {
		recent := len(peers)
		peers = r.Former.After(peers, ch.Prefix)
		peers = append(peers[:recent], slices.DeleteFunc(peers[recent:], func(c proof.Contact) bool {
			sampled, _ := r.sampled.Get(c.ID)
			return !fetching && !sampled.After(since)
		})...)
		peers = slices.DeleteFunc(peers, func(c proof.Contact) bool { return ch.Seat(c.ID) >= 0 })
	}
	return peers[:min(len(peers), wire.MaxFormer)]
}

// seekDeparted makes former holders of the leavers that no handover has met, and of the hosts of spare copies, if they may have some of a page that has been
// missed for a quarter of its wait. It reports whether any is new. Most leavers have lost their seats by dying, and cost a
// timeout. So they are listed at most twice in a wait for the whole seat, and one that fails is not asked until the next time.
func (d *download) seekDeparted(s *sweep, page []store.Entry) (found bool) {
	r, wait := d.r, d.r.Genesis.Timing.Handover.Std()
	late := slices.DeleteFunc(slices.Clone(page), func(e store.Entry) bool {
		return r.state.misses[e.Ref].waited < wait/4 || !r.Wants(e.Ref) || r.hasWaited(e.Ref)
	})
	if len(late) == 0 {
		return false
	}
	if r.Now().Sub(s.listedUnmet) >= wait/2 {
		s.unmet, found = r.leaversOf(d.link, s.route, late[0].Ref), r.seekSpares(d.link, s.route, late)
		s.listedUnmet = r.Now()
	}
	unmet := slices.DeleteFunc(s.unmet, func(c proof.Contact) bool {
		return slices.ContainsFunc(d.holders, func(h *holder) bool { return h.ID == c.ID })
	})
	s.unmet = nil
	for a := range core.Poll(d.link, unmet, surveyOfBytes(late), len(unmet), core.CallTimeout) {
		if said, err := rpc.As[*wire.Surveyed](a); errors.Is(err, wire.ErrBusy) || err == nil && slices.Contains(said.Custody, wire.Has) {
			found = r.Former.Remember(core.Seat{Prefix: s.route.Charter.Prefix, Member: a.From}) || found
		} else if err == nil {
			s.unmet = append(s.unmet, a.From)
		}
	}
	return found
}

// leaversOf returns those who have left the cohort of a missing revision. A newcomer knows only of the last to go,
// so it adds those whom more than f members name at the same addresses.
func (r *Fetcher) leaversOf(link rpc.Link, route *wire.Route, ref proof.Ref) []proof.Contact {
	leavers := r.departedFrom(ref.Block, true)
	if len(leavers) == 0 {
		return nil
	}
	var lists [][]proof.Contact
	for a := range core.Poll(link, r.Others(route), &wire.AskSample{Ref: ref}, r.Genesis.Threshold-1, core.CallTimeout) {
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
		if votes > r.Genesis.Faults() && !known && route.Charter.Seat(c.ID) < 0 {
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
		if o.Prefix.Contains(block) && o.at.After(t) {
			peers = append(peers, o.Member)
		}
	}
	return peers
}
