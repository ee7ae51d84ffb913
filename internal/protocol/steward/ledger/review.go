package ledger

import (
	"cmp"
	"math/bits"
	"slices"

	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// A stopwatch times the members' search for earlier terms. It runs only while t of them are live and hold the
// keys that the charter names: otherwise they could not finish, however many old members there were to find.
type stopwatch struct {
	since  uptime // when it last started to run; zero while it stands
	before uptime // how long it had run until then
}

func (w *stopwatch) running() bool { return w.since != 0 }

// set starts or stops the stopwatch.
func (w *stopwatch) set(running bool, now uptime) {
	switch {
	case running && w.since == 0:
		w.since = now
	case !running && w.since != 0:
		w.before, w.since = w.before+now-w.since, 0
	}
}

// stallLimit is how many Handovers a cohort may wait for old members in all, when each of its
// terms is cut short by the next.
const stallLimit = 3

// A review decides whether one cohort needs a new term. Whenever it finds that
// the time for something has not come, it books another review for that time.
type review struct {
	*State
	*cohort
	seats []seat // for the next term
	able  bool   // t members could vote in this one
}

func (s *State) review(c *cohort) {
	s.waits.cancel(c.prefix())
	s.dates.cancel(c.prefix())
	s.fill(c)
	r := review{State: s, cohort: c, seats: slices.Clone(c.seats)}
	r.able = bits.OnesCount16(c.present()) >= s.genesis.Threshold
	// Members that have no room for what they find cannot finish either, and that is no sign that anything is lost.
	c.stall.set(r.able && !c.isReady() && (c.lacksRoom(c.ready, s.genesis.Threshold) == 0 || r.oldMembersMissed()), s.clock.up)
	c.search.set(r.able && c.charter.Incomplete() && c.lacksRoom(c.whole, s.genesis.Threshold) == 0, s.clock.up)
	if c.charter.Term == s.nextTerm() { // one epoch has one charter for a prefix
		r.bookFirstReview()
		return
	}
	returned := r.giveBack()
	replaced := r.replaceLost() && r.hasTurn() || returned
	replaced = replaced || r.replaceFull()
	replaced = r.relieveFull() || replaced
	if countLive(r.seats) < s.genesis.Threshold {
		return // until a member returns or a peer joins
	}
	stalled, healed, writtenOff := r.stalled(), r.healed(), r.writtenOff()
	if r.calm(c) && c.prefix().Len < s.depth && r.hasRoomToSplit() {
		low, high := c.prefix().Halves()
		s.supersede(c, s.successor(c, low, c.seats), s.successor(c, high, r.seats))
		return
	}
	if !(replaced || stalled || healed || writtenOff || r.rotate() || r.spread() || r.rekeyed() || r.stranded() || r.halfSpent() || r.outdated()) {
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

// present returns a bit for each member that is live and current, and so can vote once it is ready.
func (c *cohort) present() (members uint16) {
	for i, st := range c.seats {
		if st.live() && c.current(i) {
			members |= 1 << i
		}
	}
	return members
}

// lacksRoom returns by how many the present members that are done, or have room, fall short of t.
func (c *cohort) lacksRoom(done uint16, t int) int {
	for i, st := range c.seats {
		if !st.Full {
			done |= 1 << i
		}
	}
	return max(t-bits.OnesCount16(done&c.present()), 0)
}

// replaceFull gives away as many seats of full members as it takes to open a term that they hold up.
func (r *review) replaceFull() (replaced bool) {
	if r.isReady() || !r.able || !slices.EqualFunc(r.seats, r.cohort.seats, func(a, b seat) bool { return a.peer == b.peer }) {
		return false
	}
	short := r.lacksRoom(r.cohort.ready, r.genesis.Threshold)
	for i, st := range r.seats {
		if short == 0 || !st.Full || (r.present()&^r.cohort.ready)&(1<<i) == 0 {
			continue
		}
		if p := r.heir(r.prefix(), r.seats, i); p != nil && !p.Full {
			r.seats[i], replaced, short = r.pass(r.prefix(), st, p), true, short-1
			r.seats[i].forced = true
		}
	}
	if short > 0 { // a candidate may make room at any time
		r.elapsed(r.clock.up + span(r.timing.Handover))
	}
	return replaced
}

// voters returns how many members can vote now.
func (c *cohort) voters() int { return bits.OnesCount16(c.present() & c.ready) }

// replaceLost gives away the seats of absent and evicted members, and of those that are due a stand-in. Others that are silent
// keep theirs, unless the cohort cannot spare another member. If that is only for want of room, the heir must have some.
func (r *review) replaceLost() (replaced bool) {
	endangered := r.writers(r.seats) <= r.genesis.Threshold && r.outage.phase != dark
	onlyCramped := countLive(r.seats) > r.genesis.Threshold
	for i, st := range r.seats {
		lost := st.Presence == record.Absent || st.Presence == record.Evicted || r.dueStandIn(st.peer)
		if !lost && !(endangered && r.missed(st.peer)) {
			continue
		}
		if p := r.heir(r.prefix(), r.seats, i); p != nil && (lost || !onlyCramped || !p.Full) {
			r.seats[i], replaced = r.pass(r.prefix(), st, p), true
			r.seats[i].forced = true
		}
	}
	return replaced
}

// missed reports whether p has said that it is stopping, or is silent and not as part of an outage.
// One would show itself within a heartbeat, since peers beat at different moments, and the time until the stewards next look.
func (r *review) missed(p *peer) bool {
	due := p.silentAt + span(r.timing.Heartbeat+proof.Duration(LookEvery(r.timing)))
	if r.outage.phase != normal || p.silentAt < r.outage.since { // once an outage is over, only its stragglers are waited for
		due = max(due, r.outage.until)
	}
	silent := p.Presence == record.Silent || p.Presence == record.Evicted && r.unheard(p)
	return p.Presence == record.Absent || p.Departed || silent && r.elapsed(due)
}

// stalled reports whether the members have had long enough to find the old ones.
// That is not long if the stewards cannot find them either.
func (r *review) stalled() bool {
	if !r.stall.running() {
		return false
	}
	patience := span(r.timing.Handover)
	limit := stallLimit * patience
	if r.oldMembersMissed() {
		limit = pulse(r.timing)
		if r.oldMembersLinger() {
			limit = max(limit, 2*span(r.timing.Heartbeat))
		}
	}
	if len(r.restarted()) > 0 { // a term that names them is tried first
		patience = limit
	}
	return r.elapsed(r.stall.since + min(patience, limit-r.stall.before))
}

func (r *review) oldMembersMissed() bool {
	return r.bereft(r.charter) || slices.ContainsFunc(r.past, r.bereft)
}

// oldMembersLinger reports whether some member of an earlier term has said that it is stopping.
// It stays for up to two heartbeats to hand over, so the new members need not be hurried into a gap.
func (r *review) oldMembersLinger() bool {
	return slices.ContainsFunc(r.past, func(ch *Charter) bool {
		return ch.Term >= r.charter.Since && slices.ContainsFunc(ch.Members, func(m proof.Member) bool {
			p := r.peers[m.ID]
			return p != nil && p.Departed
		})
	})
}

// bereft reports whether the next term would need t members of ch, and too many are
// missed, or have lost the stores that it names.
func (r *review) bereft(ch *Charter) bool {
	if ch.Term < r.charter.Since {
		return false
	}
	left := len(ch.Members)
	for _, m := range ch.Members {
		if p := r.peers[m.ID]; p == nil || p.Store != m.Store || r.missed(p) {
			left--
		}
	}
	return left < r.genesis.Threshold
}

// stranded reports whether a term has lost too many of its ready members, and has
// waited long enough for the late ones. They may need the lost to hand over the
// term before, whereas for a new term they need only each other.
// There is no point in waiting if the stewards miss too many of that term as well.
func (r *review) stranded() bool {
	if !r.isReady() || !r.able || len(r.past) == 0 { // a first term has no handover
		return false
	}
	since := r.readyAt
	for _, st := range r.seats {
		if !st.live() {
			since = max(since, st.silentAt)
		}
	}
	return r.voters() < r.genesis.Threshold && (r.oldMembersMissed() || r.elapsed(since+span(r.timing.Rekey)))
}

// chainFull reports whether too many terms in a row have failed to get ready.
func (r *review) chainFull() bool {
	return !r.isReady() && len(r.past) >= record.MaxPast/2 && r.past[record.MaxPast/2-1].Term >= r.charter.Since
}

func (r *review) healed() bool {
	return r.charter.Incomplete() && bits.OnesCount16(r.whole) >= r.genesis.Threshold
}

// writtenOff reports whether the search for missing terms is over: t members have nobody left to ask, or the
// stewards have voted to end it, or it has had its time and there is no outage, after which the missing may well return.
func (r *review) writtenOff() bool {
	return r.charter.Incomplete() && r.isReady() && (bits.OnesCount16(r.exhausted) >= r.genesis.Threshold || r.abandoned ||
		r.search.running() && r.elapsed(r.searchEnds()))
}

// searchEnds returns when a running search has had its time. A missing member that has just returned with its store
// gets as long to be merged as old members get in any handover. It takes at most t of them to heal a term,
// so t such waits are the most that members who keep coming and going can add.
func (r *review) searchEnds() uptime {
	due := max(r.search.since+span(r.timing.WriteOff)-r.search.before, r.outage.until)
	ends, patience := due, stallLimit*span(r.timing.Handover)
	for _, ch := range r.past {
		for _, m := range ch.Members {
			if p := r.peers[m.ID]; ch.Term < r.charter.Gap.To && p != nil && p.Store == m.Store && r.cameBack(p) {
				ends = max(ends, p.returnedAt+patience)
			}
		}
	}
	return min(ends, due+uptime(r.genesis.Threshold)*patience)
}

// cameBack reports whether p has returned from an absence, other than one that began when it was a member of this open term.
func (r *review) cameBack(p *peer) bool {
	return p.returnedAt != 0 && !(r.charter.Seat(p.ID) >= 0 && r.readyAt <= p.silentAt && p.silentAt < p.returnedAt)
}

func (r *review) halfSpent() bool {
	return r.reached(r.when(r.charter.Expires.Add(-r.timing.Charter / 2)))
}

// outdated reports whether the charter is from before a succession, or a pardon of one of its members.
// What is saved under the first would turn unanchored once the old stewards have gone, since members
// and writers have it without a bridge. Under the second, that member could not be evicted for a fork.
// So is one from level 4 at a later level, since no horizon can close it.
func (r *review) outdated() bool {
	all := r.Successions()
	inherited := len(all) > 0 && r.charter.Term < all[len(all)-1].From
	pardoned := func(st seat) bool { return r.charter.Term <= st.absolved }
	unclosable := !r.charter.Closes && r.Level() >= record.Level5
	return r.isReady() && (inherited || unclosable || slices.ContainsFunc(r.cohort.seats, pardoned))
}

// rekeyed reports whether a term should start for the sake of restarted members.
func (r *review) rekeyed() bool {
	switch due := r.restarted(); {
	case len(due) == 0:
		return false
	case len(due) == len(r.seats):
		return true // there is nobody left to wait for
	case !r.able && r.isReady():
		return true // writes have just stopped; those who restart next can share the term after this one
	case !r.elapsed(slices.Min(due)):
		return false
	case !r.able:
		return true
	case r.isReady():
		return r.elapsed(r.readyAt + span(r.timing.Rekey)) // a working term is left open for a while
	}
	// A handover that has outlasted the old leases may lack these very members. But a liar can make it last somewhat
	// longer than that, and can restart to begin it anew. So each try gets as long again as all those before it.
	return r.elapsed(r.stall.since + min(2*span(proof.Duration(r.timing.LeaseWait()))+r.stall.before, span(r.timing.Handover)))
}

// restarted returns, for each live member that the charter no longer names, when it may have a term.
func (r *review) restarted() (due []uptime) {
	for i, st := range r.seats {
		if st.live() && !r.current(i) {
			due = append(due, st.rekeyAt)
		}
	}
	return due
}

// rotate replaces one member that is leaving, or whose tenure has ended.
// Tenure can wait for a gap to close. A volunteer who is leaving would not.
func (r *review) rotate() bool {
	if !r.working(r.cohort) {
		return false
	}
	for _, i := range r.byTenure() {
		st := r.seats[i]
		planned := r.Level() >= record.Level7 && st.peer != r.cohort.seats[i].peer // it waits for its turn, and has no seat yet
		if planned || !st.live() || !(st.Leaving && r.canSpare(i) || r.served(i)) {
			continue
		}
		p := r.heir(r.prefix(), r.seats, i)
		if p != nil && (st.Leaving || !r.cramped(p) && !r.staysOn(r.prefix(), st.peer) && r.crowding(r.seats, i, p) <= r.crowding(r.seats, i, st.peer)) {
			r.seats[i] = r.pass(r.prefix(), st, p)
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

// served reports whether the i'th member's tenure ends now. It waits for a moment at which the cohort
// is at rest, but only for half of the time that [State.seatFor] leaves, since liars can see that none comes.
func (r *review) served(i int) bool {
	st := r.seats[i]
	if r.charter.Incomplete() || !r.reached(st.until) {
		return false
	}
	// A newcomer can always be spared first, and its going would make the others wait anew.
	// One that has had its seat back is no newcomer, or it could stay for ever by going silent now and then.
	overdue := st.until.Add(r.timing.Tenure / 32)
	if !st.forced || r.Level() < record.Level7 {
		overdue = max(overdue, st.since.Add(r.timing.Handover))
	}
	return r.reached(r.settles) && r.rested(r.cohort) || r.reached(overdue) && r.canSpare(i)
}

// canSpare reports whether the i'th member may leave now. Members go by choice one
// at a time, and leave behind more who are live and have had time to copy the bytes than can
// be bad. But they do not wait for every replacement of the lost, which in a
// storm never ends: a leaver keeps its copies until t members have them anyway.
func (r *review) canSpare(i int) bool {
	settled := 0
	for j, st := range r.seats {
		switch {
		case j == i, st.bare, !st.live():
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
	next.stall, next.search, next.abandoned = stopwatch{}, stopwatch{}, false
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
