package gather

import (
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const (
	// firstRoom lets three sources send the largest block in one round trip. It is also the most that a liar can take on and sit on.
	firstRoom = (wire.MaxPieces + 2) / 3
	// After maxRefusals in a row a lane is spent.
	maxRefusals = 4
	// firstRest is how long a source is left alone when it has refused. That doubles until its lane is spent.
	firstRest = 50 * time.Millisecond
	// A request that has taken lapse times as long as it should is replaced for nothing, or liars could use up the budget for hedges.
	lapse = 4
	// longRest is how long it is left alone after any other failure.
	longRest = 30 * time.Second
)

// A Role says how gladly a source is asked. One of a later role is asked only
// when all those of earlier roles are spent or late.
type Role uint8

const (
	Preferred  Role = iota
	Doubtful        // it has let us down lately
	Reserve         // it would rather not be asked, or may lack the bytes
	lastResort      // it is spent or late
)

// A Source is a node that may have the parts.
type Source struct {
	proof.Contact
	Role Role
	// Unsure says that the source most likely has the parts, but has not said so. It is tried when the others' queues are worth the risk.
	Unsure bool
	Only   wire.PieceSet // if it is a cache, the parts that it has
	Trip   time.Duration // how long it takes to begin answering a request
	// Uplink is what the source says of its line, if anything. A source that makes itself
	// out to be quick is soon late, and one that makes itself out to be slow has its parts taken by others.
	Uplink wire.Uplink
}

// A lane is one source and what it has been asked.
type lane struct {
	Source
	added bool          // otherwise it has only been asked on a guess, and is asked nothing more
	asks  []ask         // unanswered, oldest first
	queue time.Duration // that a request meets there: as the source has said, and then as its last part has shown

	delivered   int
	deliveredAt time.Time

	declined             bool // a guess
	busy                 bool // its last answer said so
	failed               bool // since its last part, and otherwise than by refusing
	refusals             int  // since its last part
	refusedAt, restUntil time.Time

	// These are as of the last forecast.
	late bool
	free time.Duration // how long it is until all that it has been asked for has come
}

type ask struct {
	part    *part
	request wire.Message
	at      time.Time
	ahead   int  // requests in its lane that were unanswered when it was sent
	rivals  int  // and in other lanes, for the same part
	guessed bool // see Parts.Adopt
	doubted bool // see Parts.Doubt
	hedged  bool // a second request has been paid for, so one that fails is replaced for nothing
	forlorn bool // its lane was spent already
}

// lineTime returns how long a line takes for so many bytes. It is bounded, so that no sum of such times overflows.
func lineTime(u wire.Uplink, bytes int) time.Duration { return min(u.Time(uint32(bytes)), longRest) }

func backlog(u wire.Uplink) time.Duration { return lineTime(u, int(u.Waiting)) }

// hear takes what a source says of its line, if it has said nothing so far.
func (l *lane) hear(u wire.Uplink, trip time.Duration) {
	if !l.hasSpoken() && u.BytesPerSecond > 0 {
		l.Uplink, l.Trip, l.queue = u, trip, backlog(u)
	}
}

func (l *lane) isCache() bool    { return l.Only != 0 }
func (l *lane) isUntried() bool  { return l.Unsure && l.delivered == 0 }
func (l *lane) has(p *part) bool { return l.Only == 0 || l.Only.Has(p.index) }
func (l *lane) spent() bool      { return l.failed || l.refusals >= maxRefusals }
func (l *lane) hasSpoken() bool  { return l.Uplink.BytesPerSecond > 0 }

// counts reports whether a request may still bring its part. After one failure, those that were sent before it will be no better.
func (l *lane) counts(a *ask) bool { return !a.doubted && !(l.failed && !a.at.After(l.refusedAt)) }

func (l *lane) first(is func(*ask) bool) *ask {
	for i := range l.asks {
		if is(&l.asks[i]) {
			return &l.asks[i]
		}
	}
	return nil
}

func (l *lane) askFor(p *part) *ask { return l.first(func(a *ask) bool { return a.part == p }) }
func (l *lane) waiting() bool       { return l.first(l.counts) != nil }

// owes reports whether the source has yet to answer something that it was asked before its lane was spent.
func (l *lane) owes() bool {
	return l.first(func(a *ask) bool { return l.counts(a) && !a.forlorn }) != nil
}

func (l *lane) rank() Role {
	if l.late || l.spent() || l.isCache() && len(l.asks) > 0 && l.asks[0].doubted {
		return lastResort
	}
	return l.Role
}

// room returns how many requests the lane may have at once.
func (l *lane) room() int {
	if l.spent() {
		return 1
	}
	return firstRoom + min(l.delivered, firstRoom)
}

// keepsUpWith reports whether the source is on time, and has answered all that it was asked as early as some other request was sent.
func (l *lane) keepsUpWith(asked time.Time) bool {
	return len(l.asks) == 0 || !l.late && l.delivered > 0 && l.asks[0].at.After(asked)
}

// sending returns how long the source's line takes for a part. One of which nothing is known is taken to carry a flight in a round trip.
func (l *lane) sending(p *part) time.Duration {
	if l.hasSpoken() {
		return lineTime(l.Uplink, p.bytes)
	}
	return l.Trip * time.Duration(p.bytes) / flow.FlightBytes
}

// offer returns how soon a part would come if it were asked for now.
func (l *lane) offer(p *part) time.Duration { return max(l.Trip+l.queue, l.free) + l.sending(p) }

// forecast notes in the lane's parts when it should bring them, one after another. It returns when that will change if nothing comes, or zero.
// Longest is the length of the longest part that has come from anywhere. Until one as long has, the fault may be in the caller's own line.
func (l *lane) forecast(now time.Time, peers *flow.Peers, longest int) (changes time.Time) {
	l.late, l.free = false, 0
	next := l.first(l.counts)
	if next == nil {
		return changes
	}
	due, patience := later(next.at.Add(l.Trip+l.queue), l.deliveredAt), l.patience(next, peers)
	// The more sources have failed to bring a part, the likelier it is that the fault is not theirs. But two of a cohort may be lying, and any number of caches.
	doublings := 0
	if !l.isCache() {
		doublings = 2 * min(max(next.rivals-1, 0), 4)
	}
	lateAt, lapsesAt := due.Add(patience<<doublings-l.Trip), due.Add(lapse*patience-l.Trip)
	l.late = !now.Before(lateAt)
	// What is overdue has most likely lost packets, and the longer it has taken the longer it will.
	overdueAt := due.Add(l.sending(next.part) + flow.RetransmitMargin)
	soonest := now.Add(2 * max(now.Sub(overdueAt), 0))
	for i := range l.asks {
		a := &l.asks[i]
		if !l.counts(a) {
			continue
		}
		p := a.part
		due = later(later(a.at.Add(l.Trip+l.queue), due).Add(l.sending(p)), soonest)
		l.free = due.Sub(now)
		lapsed := p.bytes <= longest && !now.Before(lapsesAt)
		p.asks, p.unpaid = p.asks+1, p.unpaid || !a.hedged && !lapsed
		switch {
		case l.late:
		case l.hasSpoken():
			p.expected = min(p.expected, l.free)
		default:
			p.expected = 0 // nothing shows that another would be quicker
		}
	}
	switch {
	case l.late:
		return lapsesAt
	case l.hasSpoken():
		return Sooner(lateAt, later(overdueAt, now).Add(patience/8))
	}
	return lateAt
}

// patience returns how long a request may take once nothing is ahead of it. That goes by how long parts have
// taken from anywhere, so a queue on the caller's own line is not blamed on the source.
func (l *lane) patience(a *ask, peers *flow.Peers) time.Duration {
	patience := peers.HedgeAfter(a.part.bytes, l.Trip)
	if l.hasSpoken() {
		// It is alive, so it gets a round trip in which the transport mends a loss more cheaply than a hedge would, and time for its queue to have grown.
		patience += l.Trip + l.sending(a.part) + l.queue/2
	}
	return patience
}

// timeout is short for a cache that has shown no sign of life. The transport then says soon whether it is dead or only slow.
func (l *lane) timeout(p *part, peers *flow.Peers) time.Duration {
	if !l.isCache() || l.hasSpoken() {
		return callTimeout
	}
	return min(lapse*peers.HedgeAfter(p.bytes, l.Trip), callTimeout)
}

// deliver takes note of a part that has come. It returns how long that took, beyond the round trip and what was known to be ahead of it.
func (l *lane) deliver(a ask, now time.Time) (took time.Duration) {
	unqueued := a.at.Add(l.Trip)
	took = (now.Sub(unqueued) - backlog(l.Uplink)) / time.Duration(a.ahead+1)
	if waited := max(now.Sub(unqueued)-l.sending(a.part), 0); l.deliveredAt.After(unqueued) {
		l.queue = min(l.queue+max(now.Sub(l.deliveredAt)-l.sending(a.part), 0), waited) // it was behind another of ours
	} else {
		l.queue = waited
	}
	l.delivered, l.deliveredAt = l.delivered+1, now
	if l.counts(&a) || !l.failed {
		l.refusals, l.failed = 0, false
	}
	return took
}

// refuse has the source rest. Requests that were on their way together count as one refusal.
func (l *lane) refuse(a ask, now time.Time) {
	if !a.at.Before(l.refusedAt) {
		l.refusedAt, l.restUntil = now, now.Add(firstRest<<l.refusals)
		l.refusals = min(l.refusals+1, maxRefusals)
	}
}

func (l *lane) fail(now time.Time) { l.failed, l.refusedAt, l.restUntil = true, now, now.Add(longRest) }

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
