package census

import (
	"time"

	"lanternpost.org/lanternpost/proof"
)

// A Refill is one peer's part in a repair, over all the seats that it had to fill. Its times count from the first
// loss in those, are those of its last seat, and are late by up to one round of the census.
type Refill struct {
	Seated     time.Duration // when a charter named it
	Opened     time.Duration // when it had finished the handover
	Whole      time.Duration // when it had shown every copy, or else when the lab stopped asking
	Unfinished bool

	Bytes   uint64 // that it had to copy
	Written uint64 // what was saved in all its cohorts while it copied, and so took the same line
}

// Merge adds what another machine's census has seen of the same peer.
func (r *Refill) Merge(o Refill) {
	*r = Refill{
		max(r.Seated, o.Seated), max(r.Opened, o.Opened), max(r.Whole, o.Whole), r.Unfinished || o.Unfinished,
		r.Bytes + o.Bytes, r.Written + o.Written,
	}
}

// A refill is one seat's.
type refill struct {
	lost, seated, opened, whole time.Time // the last two are zero until then
	bytes                       uint64
}

// noteRefill takes note of what a member has shown in a round that follows a loss, if it is a newcomer or lacks copies.
func (co *cohort) noteRefill(id proof.Key, lost time.Time, had, has int, owed []saved, open bool) {
	r, now := co.refills[id], time.Now()
	if r == nil {
		if r = (&refill{lost: lost, seated: lost}); co.seatedAt[id].After(lost) {
			r.seated = co.seatedAt[id]
		} else if had = has; has == len(owed) {
			return
		}
		for _, s := range owed[had:] {
			r.bytes += uint64(s.size)
		}
		if co.refills == nil {
			co.refills = make(map[proof.Key]*refill)
		}
		co.refills[id] = r
	}
	if r.opened.IsZero() && (open || has == len(owed)) {
		r.opened = now
	}
	if has < len(owed) {
		r.whole = time.Time{}
	} else if r.whole.IsZero() {
		r.whole = now
	}
}

// Refills returns the part of each honest member that has had copies to fetch.
func (c *Census) Refills() map[proof.Key]Refill {
	c.mu.RLock()
	defer c.mu.RUnlock()
	type span struct{ lost, began, seated, opened, whole time.Time }
	refills, spans, now := make(map[proof.Key]Refill), make(map[proof.Key]span), time.Now()
	for _, co := range c.cohorts {
		for _, id := range co.members {
			r := co.refills[id]
			if r == nil || c.Duty(id) != Hold {
				continue
			}
			s, ok := spans[id]
			if !ok {
				s = span{lost: r.lost, began: r.seated}
			}
			spans[id] = span{
				earlier(s.lost, r.lost), earlier(s.began, r.seated),
				later(s.seated, r.seated, now), later(s.opened, r.opened, now), later(s.whole, r.whole, now),
			}
			refills[id] = Refill{Unfinished: refills[id].Unfinished || r.whole.IsZero(), Bytes: refills[id].Bytes + r.bytes}
		}
	}
	for _, co := range c.cohorts {
		for _, id := range co.members {
			r, ok := refills[id]
			if !ok {
				continue
			}
			s := spans[id]
			r.Seated, r.Opened, r.Whole = s.seated.Sub(s.lost), s.opened.Sub(s.lost), s.whole.Sub(s.lost)
			for _, write := range co.saved {
				if write.at.After(s.began) && write.at.After(co.seatedAt[id]) && write.at.Before(s.whole) {
					r.Written += uint64(write.size)
				}
			}
			refills[id] = r
		}
	}
	return refills
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// later takes a b of zero for something that has not happened by now.
func later(a, b, now time.Time) time.Time {
	if b.IsZero() {
		return now
	} else if b.After(a) {
		return b
	}
	return a
}
