package ledger

import (
	"cmp"
	"math/bits"
	"slices"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A stall times a handover. It runs only while t members are live and hold the
// keys that the charter names, and are not kept from merging by full disks: otherwise
// the term could not get ready, however many old members there were to merge.
type stall struct {
	since   uptime // when it last started to run; zero while it stands
	before  uptime // how long it had run until then, over all terms
	retried bool   // it has been interrupted for new voting keys
}

// stallLimit is how many Handovers a stall may last in all, when each of its
// terms is cut short by the next.
const stallLimit = 3

func (st *stall) pause(now uptime) {
	if st.since != 0 {
		st.before, st.since = st.before+now-st.since, 0
	}
}

// A review decides whether one cohort needs a new term. Whenever it finds that
// the time for something has not come, it books another review for that time.
type review struct {
	*State
	*cohort
	seats   []seat // for the next term
	able    bool   // t members could vote in this one
	cramped bool   // but it is not ready, and fewer than t have room for what they must take over
}

func (s *State) review(c *cohort) {
	s.waits.cancel(c.prefix())
	s.dates.cancel(c.prefix())
	r := review{State: s, cohort: c, seats: slices.Clone(c.seats)}
	r.timeStall()
	r.timeGap()
	if c.charter.Term == s.nextTerm() { // one epoch has one charter for a prefix
		r.bookFirstReview()
		return
	}
	replaced := r.replaceLost() && r.hasTurn()
	if countLive(r.seats) < s.genesis.Threshold {
		return // until a member returns or a peer joins
	}
	stalled, healed, writtenOff := r.stalled(), r.healed(), r.writtenOff()
	if r.calm() && c.prefix().Len < s.depth {
		low, high := c.prefix().Halves()
		s.supersede(c, s.successor(c, low, c.seats), s.successor(c, high, r.seats))
		return
	}
	if !(replaced || stalled || healed || writtenOff || r.rotate() || r.rekeyed() || r.stranded() || r.halfSpent()) {
		r.converge()
		return
	}
	next := s.successor(c, c.prefix(), r.seats)
	switch {
	case stalled || r.chainFull():
		r.openGap(next)
	case healed:
		r.closeGap(next, record.Healed)
	case writtenOff:
		r.closeGap(next, record.WrittenOff)
	}
	s.supersede(c, next)
}

// bookFirstReview sets the timers of a new charter. Anything else that could
// call for another term will wake the cohort.
func (r *review) bookFirstReview() {
	r.halfSpent()
	if !r.isReady() {
		r.waits.set(r.prefix(), r.clock.up+pulse(r.timing))
		return
	}
	for _, st := range r.seats {
		r.reached(st.until)
	}
}

func (r *review) elapsed(at uptime) bool {
	if at > r.clock.up {
		r.waits.set(r.prefix(), at)
	}
	return at <= r.clock.up
}

func (r *review) reached(at proof.Time) bool {
	if at > r.clock.now {
		r.dates.set(r.prefix(), at)
	}
	return at <= r.clock.now
}

// current reports whether the i'th member still has the key in its charter.
func (c *cohort) current(i int) bool { return c.seats[i].Member == c.charter.Members[i] }

func (r *review) timeStall() {
	able, full := 0, 0
	for i, st := range r.seats {
		if st.live() && r.current(i) {
			able++
			if r.lacksRoom(i) {
				full++
			}
		}
	}
	r.able = able >= r.genesis.Threshold
	r.cramped = r.able && !r.isReady() && able-full < r.genesis.Threshold && !r.oldMembersMissed()
	if r.cramped {
		r.waits.set(r.prefix(), r.clock.up+span(r.timing.Handover)) // a candidate may make room at any time
	}
	if !r.able || r.cramped {
		r.stall.pause(r.clock.up)
	} else if !r.isReady() && r.stall.since == 0 {
		r.stall.since = r.clock.up
	}
}

// timeGap puts off the write-off while too few members are there to look for the missing terms, who may
// be back. Whoever returns, or takes their seats, then has at least the time of a handover to find them.
func (r *review) timeGap() {
	if r.charter.Incomplete() && countLive(r.seats) < r.genesis.Threshold {
		next := r.clock.up + pulse(r.timing)
		r.gapAt = max(r.gapAt, next+span(r.timing.Handover)-span(r.timing.WriteOff))
		r.waits.set(r.prefix(), next)
	}
}

// lacksRoom reports whether a full disk may be why the i'th member is not ready.
func (r *review) lacksRoom(i int) bool { return r.seats[i].Full && r.cohort.ready>>i&1 == 0 }

// replaceLost gives away the seats of absent and evicted members. The merely silent keep theirs,
// unless the cohort cannot spare another member, and so do the full, unless they keep its term from opening.
func (r *review) replaceLost() (replaced bool) {
	endangered := countLive(r.seats) <= r.genesis.Threshold && r.outage.phase != dark
	for i, st := range r.seats {
		lost := st.Presence == record.Absent || st.Presence == record.Evicted || endangered && r.missed(st.peer)
		if !lost && !(r.cramped && r.lacksRoom(i)) {
			continue
		}
		if p := r.heir(r.prefix(), r.seats, i); p != nil && (lost || !p.Full) {
			r.seats[i], replaced = r.seatFor(r.prefix(), p), true
			r.seats[i].forced = true
		}
	}
	return replaced
}

// missed reports whether p is silent, and not as part of an outage.
// Two heartbeats are enough for one to show itself.
func (r *review) missed(p *peer) bool {
	return p.Presence == record.Absent ||
		p.Presence == record.Silent && r.elapsed(max(p.silentAt+2*span(r.timing.Heartbeat), r.outage.until))
}

// stalled reports whether the members have had long enough to find the old ones.
// That is not long if the stewards cannot find them either.
func (r *review) stalled() bool {
	if r.stall.since == 0 {
		return false
	}
	patience := span(r.timing.Handover)
	limit := stallLimit * patience
	if r.oldMembersMissed() {
		limit = pulse(r.timing)
	}
	return r.elapsed(r.stall.since + min(patience, limit-r.stall.before))
}

func (r *review) oldMembersMissed() bool {
	return r.bereft(r.charter) || slices.ContainsFunc(r.past, r.bereft)
}

// bereft reports whether the next term would need t members of ch, and too many are missed.
func (r *review) bereft(ch *Charter) bool {
	if ch.Term < r.charter.Since {
		return false
	}
	left := len(ch.Members)
	for _, m := range ch.Members {
		if p := r.peers[m.ID]; p == nil || r.missed(p) {
			left--
		}
	}
	return left < r.genesis.Threshold
}

// stranded reports whether a term has lost too many of its ready members, and has
// waited long enough for the late ones. They may need the lost to hand over the
// term before, whereas for a new term they need only each other.
func (r *review) stranded() bool {
	if !r.isReady() || !r.able || len(r.past) == 0 || r.crowded() { // a first term has no handover
		return false
	}
	ready, since := 0, r.readyAt
	for i, st := range r.seats {
		if !st.live() {
			since = max(since, st.silentAt)
		} else if r.current(i) && r.cohort.ready>>i&1 == 1 {
			ready++
		}
	}
	return ready < r.genesis.Threshold && r.elapsed(since+span(r.timing.Handover))
}

// chainFull reports whether too many terms in a row have failed to get ready.
func (r *review) chainFull() bool {
	return !r.isReady() && len(r.past) >= record.MaxPast/2 && r.past[record.MaxPast/2-1].Term >= r.charter.Since
}

func (r *review) healed() bool {
	return r.charter.Incomplete() && bits.OnesCount16(r.whole) >= r.genesis.Threshold
}

// writtenOff waits out an outage too, after which the missing may well return.
func (r *review) writtenOff() bool {
	return r.charter.Incomplete() && r.isReady() && r.elapsed(max(r.gapAt+span(r.timing.WriteOff), r.outage.until))
}

func (r *review) halfSpent() bool {
	return r.reached(r.when(r.charter.Expires.Add(-r.timing.Charter / 2)))
}

// rekeyed reports whether a term should start for the sake of restarted members.
func (r *review) rekeyed() bool {
	var due []uptime
	for i, st := range r.seats {
		if st.live() && !r.current(i) {
			due = append(due, st.rekeyAt)
		}
	}
	switch {
	case len(due) == 0:
		return false
	case len(due) == len(r.seats):
		return true // there is nobody left to wait for
	case !r.elapsed(slices.Min(due)):
		return false
	case !r.able:
		return true
	case r.cramped:
		// Only if that helps, since every term that fails to get ready brings an incomplete one nearer.
		withRoom := 0
		for i, st := range r.seats {
			if st.live() && !r.lacksRoom(i) {
				withRoom++
			}
		}
		return withRoom >= r.genesis.Threshold
	case r.isReady():
		// A working term is left open for a while, and a gap is not pushed out of the past.
		return !r.crowded() && r.elapsed(r.readyAt+span(r.timing.Rekey))
	}
	// A handover is interrupted just once, in case it lacks these very members.
	if r.stall.retried || !r.elapsed(r.stall.since+span(r.timing.Handover)/2) {
		return false
	}
	r.stall.retried = true
	return true
}

// rotate replaces one member that is leaving, or whose tenure has ended.
// Tenure can wait for a gap to close. A volunteer who is leaving would not.
func (r *review) rotate() bool {
	if !r.working() || r.crowded() {
		return false
	}
	for _, i := range r.byTenure() {
		st := r.seats[i]
		due := st.Leaving && r.canSpare(i) || r.calm() && r.reached(st.until) && r.reached(r.settles)
		if !due {
			continue
		}
		p := r.heir(r.prefix(), r.seats, i)
		if p != nil && (st.Leaving || !p.Full && clashes(r.seats, i, p) <= clashes(r.seats, i, st.peer)) {
			r.seats[i] = r.seatFor(r.prefix(), p)
			return true
		}
		if !st.Leaving { // nobody else is as fit, so it serves again
			r.seats[i].until = r.seatFor(r.prefix(), st.peer).until
			r.cohort.seats[i] = r.seats[i]
			r.reached(r.seats[i].until)
		}
	}
	return false
}

// canSpare reports whether the i'th member may leave now. Members go by choice one
// at a time, and leave behind more who have had time to copy the bytes than can
// be bad. But they do not wait for every replacement of the lost, which in a
// storm never ends: a leaver keeps its copies until t members have them anyway.
func (r *review) canSpare(i int) bool {
	settled := 0
	for j, st := range r.seats {
		switch {
		case j == i:
		case r.reached(st.since.Add(r.timing.Handover)):
			settled++
		case !st.forced:
			return false
		}
	}
	return settled > r.genesis.Faults() || len(r.seats) == 1
}

// byTenure returns the seats' indexes, the most overdue first. Only one seat
// moves at a time, so any fixed order could keep the last waiting for ever.
func (r *review) byTenure() []int {
	order := make([]int, len(r.seats))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(r.seats[a].until, r.seats[b].until) })
	return order
}

// openGap makes next an incomplete term.
func (r *review) openGap(next *cohort) {
	ch := next.charter
	if !ch.Incomplete() {
		ch.Gap.From = ch.Since
	}
	ch.Since, ch.Gap.To = ch.Term, ch.Term
	next.gapAt, next.stall = r.clock.up, stall{}
	r.report(record.Report{Event: record.OpenedIncomplete, Prefix: ch.Prefix, Term: ch.Term, Gap: ch.Gap})
}

// closeGap ends the search for missing terms. What was ever written off stays in the charter, so that readers are told.
func (r *review) closeGap(next *cohort, how record.Event) {
	ch := next.charter
	r.report(record.Report{Event: how, Prefix: ch.Prefix, Term: ch.Term, Gap: ch.Gap})
	if how == record.WrittenOff {
		next.writtenOffTo = ch.Gap.To
	}
	ch.Gap = proof.Gap{To: next.writtenOffTo}
}
