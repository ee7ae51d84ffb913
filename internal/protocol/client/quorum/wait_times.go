package quorum

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/protocol/common/gather"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// This file decides whom a read asks and how long it waits, by what the table of peers has
// measured. A mistake here costs time or freshness. What is returned, and as what, is up to the tally.

// hearOut is the least wait for a member before a read says "absent", refuses, or goes by so few
// that all of them could be lying. It covers the longest round trip on earth with one packet lost.
const hearOut = 500 * time.Millisecond

// stall is a little over the longest that we have seen a busy host hold up a virtual machine's processor. See journal/late-heads.md.
const stall = 1500 * time.Millisecond

// farthest is the longest round trip on earth. Only what has been measured makes a read allow for a longer one.
const farthest = 300 * time.Millisecond

// fullQueue is what a router's queue adds to a round trip while a write fills it: 50 ms on the lab's lines, and some jitter.
const fullQueue = 60 * time.Millisecond

// mostJitter is half as much again as that of a bad home line. Jitter comes from the ends of a path, so distance adds none.
const mostJitter = 15 * time.Millisecond

// pursue sends whatever requests are due. It returns when to look again, or zero if nothing is worth waiting for.
func (r *read) pursue() (wake time.Time) {
	if r.satisfied() {
		return time.Time{}
	} else if r.needsProxies() {
		return r.pursueProxies()
	}
	now := r.link.Now()
	wait := func(until time.Time) {
		if until.After(now) {
			wake = gather.Sooner(wake, until)
		}
	}
	if !r.headsAt.IsZero() && slices.ContainsFunc(r.sources, func(s source) bool { return s.query == nil }) {
		wake = r.headsAt
	}
	forClaims, meanwhile := r.pursueClaims()
	wait(forClaims)
	usable, confirmed := r.usable(), r.confirmed()
	for i := range r.sources {
		s := &r.sources[i]
		if s.head != nil && s.head.Forked && s.logAt.IsZero() && s.head.Revision == r.tally.Served().Revision() {
			above := proof.Revision{Term: s.head.Revision.Term, Seq: s.head.Revision.Seq + 1}
			s.logging, s.logAt = true, now
			r.link.Ask(s.Contact, &wire.Log{Block: r.block, Before: above}, callTimeout)
		}
		if confirmed && !usable {
			if at := r.askForProofAlone(s); at.After(now) {
				meanwhile = gather.Sooner(meanwhile, at)
			}
		}
		if s.waiting() {
			wait(r.deadlineForHead(s, usable, confirmed))
		} else if s.logging {
			wait(s.logAt.Add(min(r.patience(s), r.longestWait())))
		}
	}
	if !confirmed {
		wait(r.askAgain())
		wait(r.search.pursue(r.heard <= r.genesis.Faults()))
	}
	if !wake.IsZero() {
		wait(meanwhile)
	}
	return wake
}

// askForProofAlone is for a read that is about to say "absent". A lone holder's head or proof may be on its way together
// with bytes that take longer than the read will wait, so it is asked for those without them. It returns when that is due, or zero.
func (r *read) askForProofAlone(s *source) time.Time {
	headIsBehind := s.waiting() && s.query.MaxBytes > 0
	proofIsBehind := s.claim != nil && !s.claim.proven() && s.head.Held && !r.NoBytes && !s.claim.inPieces()
	if s.proofQuery != nil || !headIsBehind && !proofIsBehind {
		return time.Time{}
	}
	if at := s.queryAt.Add(hearOut / 2); at.After(r.link.Now()) {
		return at
	}
	s.proofQuery = &wire.Query{Block: r.block, Revision: r.Revision, WithProof: true, TakesCaches: !r.NoBytes}
	r.link.Ask(s.Contact, s.proofQuery, callTimeout)
	return time.Time{}
}

// usable reports whether the read has something that it could return.
func (r *read) usable() bool {
	served := r.tally.Served()
	return !served.IsZero() && !r.Floor.After(served.Revision())
}

// satisfied reports whether the read has a copy, and needs no word on whether that is the newest.
func (r *read) satisfied() bool { return r.AnyHolder && r.usable() }

// grace is how long after it was asked a member is waited for once t others have answered, in case
// it is a lone holder. A quarter more than they took covers the jitter of members that are as near as they are.
func (r *read) grace() time.Duration { return r.trip + min(r.trip/4, mostJitter) }

// patience is how long a working member may take. That is its own round trip with room to spare,
// or longer if the others have been slow this time. It doubles with each round that was in vain.
func (r *read) patience(s *source) time.Duration {
	return max(r.peers.Patience(s.Peer), 2*r.trip) << min(r.setbacks, 7)
}

// longestWait bounds what one member can cost a round that can do without it. A timeout does not,
// since it stands still while bytes are moving, and nor does the member's own round trip, which it can make as long as it likes.
func (r *read) longestWait() time.Duration { return max(callTimeout, 8*r.trip) }

// deadlineForHead returns when the read goes on without the head of s.
func (r *read) deadlineForHead(s *source, usable, confirmed bool) time.Time {
	few := r.heard <= r.genesis.Faults()
	var wait time.Duration
	switch {
	case r.heard == 0 && r.link.Waiting() > 0:
		return r.link.Now().Add(callTimeout) // the queries time out by themselves
	case few || !usable || r.Strict && !confirmed:
		if wait = r.patience(s); !s.Silent {
			wait = max(2*wait, hearOut)
		}
	case s.Silent, confirmed && r.route.Charter.Seat(s.ID) < 0:
	case s.queryAt.Sub(r.sources[0].queryAt) > r.trip/2 && (confirmed || r.beyondConfirming()):
		// It is a newcomer to a route that was out of date, and would cost a third round trip.
		wait = min(r.grace(), minPatience)
	case confirmed:
		wait = r.grace()
	case s.unmet: // its head comes through a relay
		wait = r.patience(s) + r.peers.Reach(s.Peer)
	case s.alive && !r.beyondConfirming(): // a full queue has dropped its query, and will delay the retransmission
		wait = r.patience(s) + fullQueue
	case r.isWarm(s) || r.setbacks > 0 || r.peers.NoDatagrams.Load():
		wait = r.patience(s)
	default: // a stranger's question and its answer are both sent twice, so there is no retransmission to wait for
		wait = max(min(r.peers.Patience(s.Peer)-r.peers.Trip(s.Peer), farthest), r.peers.Reach(s.Peer)+fullQueue, r.trip*4/3)
	}
	if needed := !confirmed && (!usable || r.Strict) && !r.beyondConfirming(); !few && !needed {
		wait = min(wait, r.longestWait())
	}
	if r.OutlastStall && !confirmed && !s.Silent && !r.beyondConfirming() {
		wait = max(wait, stall)
	}
	return s.queryAt.Add(wait)
}

// putsOff leaves to read-repair a head that names something newer, long after t others have confirmed a revision whose bytes are on their way.
// It reports whether it has. The read would have ended without that head if the bytes had been quick, and to begin again would make slow ones slower.
func (r *read) putsOff(a rpc.Answer) bool {
	head, ok := a.Reply.(*wire.Head)
	best := r.tally.Best()
	if !ok || r.NoBytes || r.heard < r.genesis.Threshold || !head.Revision.After(best.Revision()) {
		return false
	}
	if s := r.source(a.From.ID); s == nil || s.head != nil || r.link.Now().Sub(s.queryAt) < max(hearOut, 2*r.trip) {
		return false
	}
	confirming, holding := 0, 0
	for s := range r.inRotation {
		if h := s.head; h != nil && h.Vouches(r.route.Charter.Term) && !h.Revision.After(best.Revision()) && !s.lead {
			if confirming++; h.Held && h.Hash == best.Ref().Hash {
				holding++
			}
		}
	}
	if confirming < r.genesis.Threshold || holding <= r.genesis.Faults() || r.Floor.After(best.Revision()) {
		return false
	}
	r.putOff = append(r.putOff, a)
	return true
}

// beyondConfirming reports whether t members have answered, and the rest could not make the answer fresh.
func (r *read) beyondConfirming() bool {
	possible := r.confirmations()
	for i := range r.sources {
		if s := &r.sources[i]; s.waiting() && r.route.Charter.Seat(s.ID) >= 0 {
			possible++
		}
	}
	return r.heard >= r.genesis.Threshold && possible < r.genesis.Threshold
}

// whileWorthwhile returns wake, which is when a fetch for c wants to be looked at, for as long as the read
// should wait for that fetch, and then zero. The likelier a claim is to be a lie, the shorter that is.
func (r *read) whileWorthwhile(c *claim, f *gather.Parts, wake time.Time) time.Time {
	usable, confirmed := r.usable(), r.confirmed()
	doubted := confirmed && !c.proven() // t members know of nothing so new
	var times int
	switch {
	case wake.IsZero() || f == nil:
		return wake
	case doubted && !usable && r.Floor.IsZero():
		// Liars can keep a reply moving, or refuse in turn, so the wait has an end that no request puts off.
		end := r.askedAt.Add(r.longestWait())
		if !end.After(r.link.Now()) {
			return time.Time{}
		}
		if times, wake = int(callTimeout/minPatience), gather.Sooner(wake, end); !c.trusted() {
			times = 8 // t say "absent", against one that has let us down
		}
	case !usable || c.holders > r.genesis.Faults() && c.ref.Revision.After(r.tally.Served().Revision()):
		return wake // for as long as its bytes are moving
	case doubted && !c.trusted(), c.isBluff():
		return time.Time{}
	case doubted || c.ref == r.tally.Served().Ref():
		times = 1
	default:
		times = 8 // what we have may be stale
	}
	switch end := f.Overdue(times, minPatience); {
	case end.IsZero() && doubted: // its sources have all said that they are busy
		return time.Time{}
	case end.IsZero():
		return wake
	case end.After(r.link.Now()):
		return gather.Sooner(wake, end)
	}
	return time.Time{}
}

// gauge works out from the members' round trips how much to ask of one at a time, and which of them are slow.
func (r *read) gauge() {
	var buffers [2][proof.MaxSigners]time.Duration
	least, smoothed := buffers[0][:0], buffers[1][:0]
	for i := range r.sources {
		if s := &r.sources[i]; s.Known() {
			least, smoothed = append(least, s.Least), append(smoothed, s.Smoothed)
		}
	}
	r.atOnce, r.slowTrip = uint32(r.peers.AtOnce(median(least))), 2*median(smoothed)+minPatience/4
}

// median returns zero if there is nothing. It sorts what there is.
func median(times []time.Duration) time.Duration {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[len(times)/2]
}

// fairTrip returns the round trip to allow s for bytes. A member cannot buy time for those by being slow with its heads.
func (r *read) fairTrip(s *source) time.Duration {
	if !s.Known() {
		return max(r.peers.Reach(s.Peer), r.trip)
	}
	if s.head == nil {
		return max(min(s.Smoothed, r.slowTrip), r.trip)
	}
	return min(s.Smoothed, max(r.slowTrip, 2*r.trip))
}

// relayedTrips is about how many times as long as a head a first connection through a relay takes.
const relayedTrips = 5

// laneFor returns a member that has answered as a source of bytes.
func (r *read) laneFor(s *source, role gather.Role) gather.Source {
	lane := gather.Source{Contact: s.Contact, Role: role, Trip: r.fairTrip(s), Uplink: s.head.Uplink}
	if s.unmet {
		lane.Trip *= relayedTrips
	}
	return lane
}

// roleOf returns how gladly s is asked for bytes. When more have let us down than can be bad,
// it was the day's fault, and the rest must not carry all the load.
func (r *read) roleOf(s *source) gather.Role {
	if !r.shunned(s) {
		return gather.Preferred
	}
	shunned := 0
	for i := range r.sources {
		if r.shunned(&r.sources[i]) {
			shunned++
		}
	}
	if shunned > r.genesis.Faults() {
		return gather.Preferred
	}
	return gather.Doubtful
}

func (r *read) shunned(s *source) bool { return r.askedAt.Before(s.ShunnedUntil) }

func (r *read) shun(s *source) { s.Peer = r.peers.Shun(s.ID, r.link.Now()) }

// blameTheSlow marks the members that have kept us waiting beyond all patience.
// One that was merely last is not marked, or on a busy day everyone would be.
func (r *read) blameTheSlow() {
	for i := range r.sources {
		if s := &r.sources[i]; s.waiting() && !s.Silent && r.link.Now().Sub(s.queryAt) >= min(r.patience(s), r.longestWait()) {
			r.peers.Setbacks.Count(flow.Unheard)
			s.Peer = r.peers.Note(s.ID, func(p *flow.Peer) { p.Silent = true })
		}
	}
	// Or a liar could hold up every read with a claim that it never backs.
	for i := range r.sources {
		if c := r.sources[i].claim; c != nil && c.copy != nil && c.copy.Waiting() && !c.proven() && r.confirmed() && c.needsCopy() {
			r.shun(&r.sources[i])
		}
	}
}

// inRotation yields the sources in an order that differs from read to read, or the first seat would always be asked first.
func (r *read) inRotation(yield func(*source) bool) {
	for i, start := 0, r.rotation(); i < len(r.sources) && yield(&r.sources[(start+i)%len(r.sources)]); i++ {
	}
}

// rotation differs from read to read, even among those that begin together.
// It takes the end of the block's id, since the start is the same throughout a cohort.
func (r *read) rotation() int { return scatter(r.askedAt) + int(r.block[len(r.block)-1]) }

// scatter stands in for randomness, which protocol code does without.
func scatter(t time.Time) int {
	const prime = 1009 // so that neither a coarse clock nor a cohort's size divides it
	return int(t.UnixMicro() % prime)
}
