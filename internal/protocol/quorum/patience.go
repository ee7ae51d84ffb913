package quorum

import (
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// This file decides whom a read asks next and how long it waits. A mistake here
// costs time or freshness; what is returned, and as what, is decided by the tally.

const (
	// minHedge is the least wait before a second holder is asked for the same bytes.
	minHedge = 4 * time.Millisecond
	// fewReads is how many can fetch a small block twice and not fill a home's link.
	fewReads = 4
	// Only maxHedgers reads at once may ask again for a large block that is on its way.
	// The others look again after hedgeQueue, and go ahead regardless after longestHedge.
	maxHedgers   = 4
	hedgeQueue   = 20 * time.Millisecond
	longestHedge = 2 * time.Second
	// For dozeFor after it has asked, a read is woken only by heads that could end it.
	dozeFor = 10 * time.Millisecond
)

// pursue asks members to back the claims that could improve on what we have.
// It returns when to look again, or zero if nothing is worth waiting for.
func (r *read) pursue() time.Time {
	now := r.link.Now()
	var wake time.Time
	wait := func(until time.Time) {
		if until.After(now) && (wake.IsZero() || until.Before(wake)) {
			wake = until
		}
	}
	pieces, meanwhile := r.pursuePieces()
	wait(pieces)
	wait(r.fetchClaims(now))
	for i := range r.sources {
		if s := &r.sources[i]; s.head != nil && s.head.Forked && !s.logged && s.fetch == nil && s.head.Revision == r.tally.Served().Revision() {
			above := proof.Revision{Term: s.head.Revision.Term, Seq: s.head.Revision.Seq + 1}
			s.logged, s.fetch, s.fetchAt = true, &wire.Log{Block: r.block, Before: above}, now
			r.link.Ask(s.Contact, s.fetch, callTimeout)
		}
	}

	usable := !r.tally.Served().IsZero() && !r.Floor.After(r.tally.Served().Revision())
	confirmed := r.confirmed()
	for i := range r.sources {
		if s := &r.sources[i]; s.waiting() {
			wait(s.queryAt.Add(r.patienceForHead(s, usable, confirmed)))
		} else if s.fetch != nil && (r.promising(s) || s.logged) {
			wait(s.fetchAt.Add(r.patienceForProof(s, usable, confirmed)))
		}
	}
	if r.following > 0 && !confirmed {
		wait(r.askedAt.Add(2 * r.patience()))
	}
	if !wake.IsZero() {
		wait(meanwhile)
	}
	return wake
}

// doze spares a read from waking for each head: it can do little before the t'th,
// and then nothing before the last. It returns when to wake regardless.
func (r *read) doze(until time.Time) time.Time {
	end := r.askedAt.Add(dozeFor)
	if r.cold || r.far || !r.link.Now().Before(end) {
		return until
	}
	expected := 0
	for i := range r.sources {
		if s := &r.sources[i]; s.waiting() && !s.silent {
			expected++
		}
	}
	switch t := r.genesis.Threshold; {
	case r.heard < t:
		rpc.Doze(r.link, min(t-r.heard, expected)-1, rpc.Is[*wire.Head])
	case !r.tally.Served().IsZero() && r.confirmed():
		rpc.Doze(r.link, expected-1, rpc.Is[*wire.Head])
	}
	return sooner(until, end)
}

// promising reports whether s claims something that would change the result.
func (r *read) promising(s *source) bool {
	h := s.head
	switch {
	case h == nil || h.Revision.IsZero() || r.tally.Served().Revision().After(h.Revision):
		return false
	case h.Revision == r.tally.Served().Revision() && h.Hash == r.tally.Served().Ref().Hash:
		return r.tally.Served().Verdict() != proof.Anchored // it may have the stamp
	case h.Revision == r.tally.Served().Revision():
		return !r.isProven(h) // a fork
	}
	return h.Held && !r.inPieces(s) || !r.isProven(h)
}

// expected returns how many bytes a fetch from s may bring with the proof.
func (r *read) expected(s *source) uint32 {
	if r.inPieces(s) {
		return 0
	}
	return min(s.head.Size, r.maxBytes())
}

func (r *read) isProven(h *wire.Head) bool {
	for _, v := range r.tally.Proven() {
		if v.Ref().Hash == h.Hash {
			return true
		}
	}
	return false
}

// fetchClaims asks one more holder of each promising revision, if those already
// asked have had their time. It returns when the next one is due, or zero.
func (r *read) fetchClaims(now time.Time) (next time.Time) {
	for i := range r.sources {
		s := &r.sources[i]
		if s.fetched || !r.promising(s) || r.passedOver(i) {
			continue
		}
		at := r.turnOf(s)
		if !at.After(now) && !r.mayHedge(s, now) {
			at = now.Add(hedgeQueue)
		}
		if !at.After(now) {
			r.fetchFrom(s, now)
			return r.fetchClaims(now)
		} else if next.IsZero() || at.Before(next) {
			next = at
		}
	}
	return next
}

func (s *source) claimsSameAs(o *source) bool {
	return o.head != nil && o.head.Revision == s.head.Revision && o.head.Hash == s.head.Hash
}

// passedOver reports whether a member not yet asked is a better source than the i'th for its claim.
func (r *read) passedOver(i int) bool {
	s := &r.sources[i]
	for j := range r.sources {
		if o := &r.sources[j]; !o.fetched && s.claimsSameAs(o) && r.promising(o) && r.merit(j) > r.merit(i) {
			return true
		}
	}
	return false
}

// merit ranks sources: those with the bytes, then the well-behaved, then by a
// rotation that spreads the load.
func (r *read) merit(i int) int {
	s, n := &r.sources[i], len(r.sources)
	merit := (i + r.rotation()) % n
	if !r.shunned(s) {
		merit += n
	}
	if s.head.Held {
		merit += 2 * n
	}
	return merit
}

// turnOf returns when everyone who is being asked for the same as s has had a fair time to send it.
func (r *read) turnOf(s *source) (at time.Time) {
	hedge := max(r.fairTrip()*5/4, minHedge) + transfer(r.expected(s))
	if r.distant() {
		hedge = max(hedge, r.intake.Patience(r.link.Now()))
	}
	asked := 0
	for i := range r.sources {
		o := &r.sources[i]
		if o.fetched && s.claimsSameAs(o) {
			asked++
		}
		var yield time.Time
		switch {
		case o.fetch == nil:
		case o.head == nil && !o.silent:
			yield = o.fetchAt.Add(r.trip + hedge) // the first choice, whose head comes with its bytes
		case s.claimsSameAs(o) && (o.head.Held || !s.head.Held):
			yield = o.fetchAt.Add(hedge)
		}
		if yield.After(at) {
			at = yield
		}
	}
	// A cold read has spent a round trip already, and has no time to be let down,
	// so it asks in pairs. Among many reads that would only halve the link.
	if asked%2 == 1 && r.cold && r.distant() && r.coldReads.Load() <= fewReads {
		return time.Time{}
	}
	return at
}

// mayHedge keeps a burst of large reads from collapsing. All of them are late,
// for being so many, and would each go on to fetch seven copies.
func (r *read) mayHedge(s *source, now time.Time) bool {
	if r.hedging || r.expected(s) <= minStripedBytes {
		return true
	}
	coming := slices.ContainsFunc(r.sources, func(o source) bool {
		return o.fetch != nil && !o.silent && now.Sub(o.fetchAt) < longestHedge && (o.head == nil || s.claimsSameAs(&o))
	})
	if !coming {
		return true
	}
	r.hedging = r.hedgers.Add(1) <= maxHedgers
	if !r.hedging {
		r.hedgers.Add(-1)
	}
	return r.hedging
}

func (r *read) fetchFrom(s *source, now time.Time) {
	request := &wire.Fetch{Ref: proof.Ref{Block: r.block, Revision: s.head.Revision, Hash: s.head.Hash}}
	if request.Ref != r.tally.Served().Ref() && !r.inPieces(s) {
		request.MaxBytes, request.Detour = r.maxBytes(), true
	}
	s.fetched, s.fetch, s.fetchAt = true, request, now
	r.link.Ask(s.Contact, request, callTimeout)
}

// fairTrip is what to measure a member's delay by. On a busy machine the first answers say little
// of the rest, and to ask again for everything that is later than those would make it busier.
func (r *read) fairTrip() time.Duration { return max(r.trip, time.Duration(r.usualTrip.Load())) }

// patience is how long a working member may take, going by those who have answered.
// Far away, the slowest of them has met a queue, and a queue does not grow with the path.
func (r *read) patience() time.Duration {
	trip := r.fairTrip()
	if r.distant() {
		trip = r.firstTrip
	}
	return max(r.trip+trip*3/2, r.leastPatience())
}

func (r *read) patienceForHead(s *source, usable, confirmed bool) time.Duration {
	switch {
	case r.heard == 0:
		return callTimeout
	case r.heard <= r.genesis.Faults() && r.askedAt.Sub(s.heardAt) < warmFor:
		// So few could all have missed a saved write, and the rest are more likely busy than dead.
		return max(r.patience()*8, lateness)
	case s.fetch != nil && !usable && !s.silent:
		return r.patience() * 8 // its answer is slow for carrying the bytes
	case !usable || r.Strict && !confirmed || r.heard <= r.genesis.Faults():
		// Before saying "absent", refusing, or going by so few, hear everyone out.
		if s.silent {
			return r.patience()
		}
		return r.patience() * 8
	case s.silent:
		return 0
	case r.distant() && s.queryAt.After(r.sources[0].queryAt) && (confirmed || r.beyondConfirming()):
		return 0 // a newcomer to a route that was out of date, who would cost a third round trip
	case confirmed:
		return r.trip * 3 / 2 // a short grace, in case it is a lone holder
	}
	return max(r.patience(), min(s.lag*5/4, maxLag))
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

func (r *read) patienceForProof(s *source, usable, confirmed bool) time.Duration {
	switch {
	case !usable && confirmed && r.shunned(s) && r.Floor.IsZero():
		return r.patience()*8 + transfer(r.expected(s)) // t say "absent", against one that has let us down
	case !usable:
		return callTimeout
	case confirmed && r.shunned(s):
		return 0
	case confirmed:
		return r.patience() + transfer(r.expected(s))
	case r.outdated(r.tally.Served().Revision()):
		return callTimeout
	}
	// What we have may be stale, so a bad name is no reason not to wait: on a busy day everyone has one.
	return r.patience()*4 + transfer(r.expected(s))
}

// outdated reports whether more members than can be lying hold something newer than revision.
func (r *read) outdated(revision proof.Revision) bool {
	newer := 0
	for i := range r.sources {
		if h := r.sources[i].head; h != nil && h.Held && h.Revision.After(revision) {
			newer++
		}
	}
	return newer > r.genesis.Faults()
}

// blameTheSlow marks the members that have kept us waiting beyond all patience.
// One that was merely last is not marked, or on a busy day everyone would be.
func (r *read) blameTheSlow() {
	now := r.link.Now()
	for i := range r.sources {
		switch s := &r.sources[i]; {
		case s.waiting() && s.fetch == nil && !s.silent && now.Sub(s.queryAt) >= r.patience():
			s.silent = true
			r.note(s.ID, func(k *conduct) { k.silent = true })
		case s.fetch != nil && !r.shunned(s) && now.Sub(s.fetchAt) >= r.patience()+transfer(uint32(len(r.tally.Result(&r.route.Charter.Charter).Bytes))):
			r.shun(s)
		}
	}
}
