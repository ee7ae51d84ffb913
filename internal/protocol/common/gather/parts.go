// Package gather asks several nodes for something, when any of them may be slow, dead or lying.
//
// Each node has a lane, with its own requests, rests and deadlines. Nothing that comes in one lane puts off
// or restarts another, and no request is taken back until what it asks for has come.
//
// The package does no I/O but through a link, and decides nothing about what is true.
package gather

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
)

const (
	// callTimeout is how long a request may go without progress.
	callTimeout = 4 * time.Second
	// insistFor is how long after its last part a gathering that insists goes on asking busy sources.
	insistFor = 5 * time.Second
	// never is when a part is expected that nobody can be counted on to bring.
	never = time.Duration(math.MaxInt64)
)

// A Job says what the parts are.
type Job interface {
	// Request returns a new request for a part, and about how many bytes it will bring.
	Request(part int) (request wire.Message, bytes int)
	// Accept takes the answer to such a request, and returns nil if that was the part.
	// After wire.ErrBusy or wire.ErrMissing the source is asked again soon, and after ErrWrongGuess at once.
	// After any other error it is not counted on any more, and unless that is ErrSpent it is shunned.
	Accept(part int, a rpc.Answer) error
}

// These say that an answer was not the part, through no fault of its source.
var (
	ErrWrongGuess = errors.New("the request was sent on a guess, which has turned out wrong")
	ErrSpent      = errors.New("the source has given what it has")
)

// Parts gathers the parts of one job, by one rule: the part that is expected last is asked of the lane that
// would bring it soonest, if that is sooner. A part is expected never if it has not been asked for, or if its
// requests have failed or are late. To ask for one that may still come is a hedge, which the caller's budget pays for.
//
// Its user calls Pursue, waits for an answer or for the time that Pursue named, gives any answer to Take, and repeats. Run is that loop.
type Parts struct {
	// EarlyUntil is by when more sources are about to be added. Until then those that are known take only what they can begin on at once, and the reserve nothing.
	EarlyUntil time.Time
	// Wary says that the sources are strangers, and the parts few. Each is then asked of two at a time.
	Wary bool
	// Insists says that an honest source has the parts. Once one has come, busy sources are then borne with for longer, since to begin again would waste it.
	Insists bool

	link        rpc.Link
	peers       *flow.Peers
	job         Job
	parts       int
	missing     []*part // in the order to ask for them
	lanes       []*lane
	began       time.Time // when the first request was sent
	deliveredAt time.Time // when a part last came
	longest     int       // the bytes of the longest part that has come
	wake        time.Time // for Pursue to return
}

type part struct {
	index, bytes int
	offered      bool // a cache has been asked for it
	spoiled      int  // answers that were wrong

	// The rest is worked out anew by each Pursue.
	expected time.Duration // from now
	asks     int           // that may still bring it
	unpaid   bool          // one of those has not been hedged
	weighed  bool
}

// New returns a gathering of some parts of a job, with no sources yet.
func New(link rpc.Link, peers *flow.Peers, job Job, indexes ...int) *Parts {
	g := &Parts{link: link, peers: peers, job: job, began: link.Now(), parts: len(indexes), missing: make([]*part, len(indexes))}
	parts := make([]part, len(indexes))
	for i, index := range indexes {
		_, bytes := job.Request(index)
		parts[i], g.missing[i] = part{index: index, bytes: bytes}, &parts[i]
	}
	return g
}

// Add adds a source, or more parts of one that is known. Among equals, earlier ones are preferred.
func (g *Parts) Add(s Source) {
	if l := g.lane(s); l.added {
		l.Only |= s.Only
		l.hear(s.Uplink, s.Trip)
	} else {
		l.Source, l.added, l.queue = s, true, backlog(s.Uplink)
	}
}

func (g *Parts) lane(s Source) *lane {
	// A liar must not rule out a source by naming it first with false addresses, or as a holder of one part.
	i := slices.IndexFunc(g.lanes, func(l *lane) bool {
		return l.ID == s.ID && slices.Equal(l.Addrs, s.Addrs) && (l.Only == 0) == (s.Only == 0)
	})
	if i < 0 {
		i, g.lanes = len(g.lanes), append(g.lanes, &lane{Source: s})
	}
	return g.lanes[i]
}

// Adopt counts on a request that was sent on a guess, before the gathering began. The job must accept its answer.
func (g *Parts) Adopt(s Source, index int, request wire.Message, at time.Time) {
	if i := slices.IndexFunc(g.missing, func(p *part) bool { return p.index == index }); i >= 0 {
		l := g.lane(s)
		g.missing[i].offered = g.missing[i].offered || l.isCache()
		l.asks, g.began = append(l.asks, ask{part: g.missing[i], request: request, at: at, guessed: true, ahead: len(l.asks)}), Sooner(g.began, at)
	}
}

// Doubt says whether a request is most likely in vain, so that its part is to be asked of another at once. Its answer is taken either way.
func (g *Parts) Doubt(request wire.Message, doubted bool) {
	if l, i := g.find(request); l != nil {
		l.asks[i].doubted = doubted
	}
}

func (g *Parts) find(request wire.Message) (*lane, int) {
	for _, l := range g.lanes {
		for i := range l.asks {
			if l.asks[i].request == request {
				return l, i
			}
		}
	}
	return nil, 0
}

// Done reports whether every part has come.
func (g *Parts) Done() bool { return len(g.missing) == 0 }

// Run pursues the parts until they have come, the sources are used up, or the link or the time ends.
// It discards answers to other requests.
func (g *Parts) Run(until time.Time) (done bool) {
	for wake := g.Pursue(); !wake.IsZero() && g.link.Err() == nil && g.link.Now().Before(until); wake = g.Pursue() {
		if a, ok := g.link.Next(Sooner(wake, until)); ok {
			g.Take(a)
		}
	}
	return g.Done()
}

// Pursue sends the requests that are due. It returns when to call it again if no
// answer comes, or zero if every part has come or the sources are used up.
func (g *Parts) Pursue() (wake time.Time) {
	now := g.link.Now()
	if !g.hopeful(now) {
		return time.Time{}
	}
	g.wake = now.Add(callTimeout)
	for _, p := range g.missing {
		p.weighed = false
	}
	g.forecast(now)
	for p := g.last(); p != nil; p = g.last() {
		if g.place(p, now) {
			g.forecast(now)
		} else if p.weighed = true; p.expected != never {
			break // it is no use to hurry the others
		}
	}
	return g.wake
}

func (g *Parts) wakeAt(t, now time.Time) {
	if t.After(now) {
		g.wake = Sooner(g.wake, t)
	}
}

// hopeful reports whether some lane that is not spent may bring a part. A lane is spent after a few failures, so the gathering ends
// whatever liars do. Until it has, spent lanes are asked too, after their rests. So a liar that drags it out keeps it from nobody.
func (g *Parts) hopeful(now time.Time) bool {
	insists := g.Insists && now.Sub(g.deliveredAt) < insistFor
	return slices.ContainsFunc(g.lanes, func(l *lane) bool {
		return (!l.spent() || insists && l.busy) && (l.added && slices.ContainsFunc(g.missing, l.has) || l.waiting()) || l.owes()
	})
}

// forecast works out when each part is expected.
func (g *Parts) forecast(now time.Time) {
	for _, p := range g.missing {
		p.expected, p.asks, p.unpaid = never, 0, false
	}
	for _, l := range g.lanes {
		g.wakeAt(l.forecast(now, g.peers, g.longest), now)
	}
	// Liars answer at once, and each costs a round trip. So a part that two have spoiled is asked of two at a time.
	for _, p := range g.missing {
		if (p.spoiled >= 2 || g.Wary) && p.asks == 1 {
			p.expected = never
		}
	}
}

// last returns the part that is expected last, of those that have yet to be weighed.
func (g *Parts) last() (last *part) {
	for _, p := range g.missing {
		if !p.weighed && (last == nil || p.expected > last.expected || p.expected == last.expected && p.asks < last.asks) {
			last = p
		}
	}
	return last
}

// place asks the best lane for a part if that is worth it, and reports whether it has.
func (g *Parts) place(p *part, now time.Time) bool {
	l := g.choose(p, now)
	if l == nil || p.expected != never && g.peers.Backlogged.Load() { // no source is quicker than the caller's own full line
		return false
	}
	// A hedge delays those who wait behind it, and forecasts err. So it must gain more than it takes of the line, a fair part
	// of the whole time, and as much as parts have been late by, which is much if the caller's own line is what they wait for.
	offer := l.offer(p)
	if offer+l.queue+l.sending(p)+(now.Sub(g.began)+offer)/4+g.peers.HedgeAfter(p.bytes, 0) >= p.expected {
		return false
	}
	// Nor is a request that is a little late worth hedging behind a long queue.
	if at := g.began.Add(lapse * (l.queue - l.Trip)); p.asks > 0 && at.After(now) {
		g.wakeAt(at, now)
		return false
	}
	if p.unpaid || p.asks > 0 && l.refusals > 0 {
		if wait := g.peers.Spend(now, flow.Hedged, p.bytes); wait > 0 {
			g.wakeAt(now.Add(min(wait, g.peers.HedgeAfter(p.bytes, l.Trip))), now) // other calls may have earned it by then
			return false
		}
		for a := range g.asks {
			a.hedged = a.hedged || a.part == p
		}
	}
	request, _ := g.job.Request(p.index)
	p.offered = p.offered || l.isCache()
	l.asks = append(l.asks, ask{part: p, request: request, at: now, ahead: len(l.asks), rivals: p.asks, forlorn: l.spent()})
	g.link.Ask(l.Contact, request, l.timeout(p, g.peers))
	return true
}

func (g *Parts) asks(yield func(*ask) bool) {
	for _, l := range g.lanes {
		for i := range l.asks {
			if !yield(&l.asks[i]) {
				return
			}
		}
	}
}

// choose returns the lane that would bring a part soonest, or nil if none may be asked for it just now.
func (g *Parts) choose(p *part, now time.Time) (best *lane) {
	rank, asked := lastResort, time.Time{}
	for _, l := range g.lanes {
		if a := l.askFor(p); a != nil && l.counts(a) {
			asked = Sooner(asked, a.at)
			if p.expected != never {
				rank = min(rank, l.rank())
			}
		} else if a == nil && l.added && l.has(p) {
			rank = min(rank, l.rank())
		}
	}
	for _, l := range g.lanes {
		switch {
		case !l.added || !l.has(p) || l.rank() != rank || l.askFor(p) != nil || len(l.asks) >= l.room():
		case now.Before(l.restUntil):
			g.wakeAt(l.restUntil, now)
		case now.Before(g.EarlyUntil) && (rank >= Reserve || l.isUntried() || l.offer(p)-l.sending(p) > l.Trip*3/2):
			g.wakeAt(g.EarlyUntil, now)
		case !asked.IsZero() && !l.keepsUpWith(asked):
			// When all are late through a cause that they share, such as the caller's own line, nothing is added to it.
		case best == nil || g.bid(l, p) < g.bid(best, p)-best.Trip/16: // any less is jitter
			best = l
		}
	}
	return best
}

// bid is a lane's offer, with an allowance for the round trips that are lost if its source turns out to be dead, or refuses again.
// Caches are named to spare the others, so they get the first try at each part.
func (g *Parts) bid(l *lane, p *part) time.Duration {
	trips := 2 * l.refusals
	if l.delivered == 0 && (l.declined || !l.hasSpoken()) {
		trips++
	}
	if l.isUntried() {
		trips += 2
	}
	bid := l.offer(p) + time.Duration(trips)*l.Trip
	if l.isCache() && !p.offered {
		return bid / 4
	}
	return bid
}

// Take reports whether a answers one of the gathering's requests, and takes it if so.
func (g *Parts) Take(a rpc.Answer) bool {
	l, i := g.find(a.Request)
	if l == nil {
		return false
	}
	k, now := l.asks[i], g.link.Now()
	l.asks = slices.Delete(l.asks, i, i+1)
	err := g.job.Accept(k.part.index, a)
	switch l.busy = errors.Is(err, wire.ErrBusy); {
	case err == nil:
		// The first parts measure the caller's line. A cache that is slower than those for a reason that it has not given must earn others no time.
		if took := l.deliver(k, now); !l.isCache() || 2*len(g.missing) >= g.parts {
			g.peers.Delivered(k.part.bytes, 0, took)
		} else {
			g.peers.Succeeded()
		}
		if p, ok := a.Reply.(*wire.Piece); ok {
			l.hear(p.Uplink, l.Trip)
		}
		g.finish(k, now)
	case errors.Is(err, ErrWrongGuess), errors.Is(err, context.Canceled):
		l.declined = true
	case l.busy:
		l.refuse(k, now)
	case errors.Is(err, wire.ErrMissing):
		l.refuse(k, now)
		l.Role = max(l.Role, Doubtful) // it may be lying, and must not keep us from those of the next role
	case errors.Is(err, ErrSpent):
		l.fail(now)
	default:
		l.fail(now)
		g.peers.Shun(l.ID, now)
		if a.Err == nil {
			k.part.spoiled++
		} else if l.isCache() && g.deliveredAt.IsZero() {
			g.doubtCaches()
		}
	}
	return true
}

// doubtCaches is for a cache that has turned out to be dead before anything has come. The others that were named may all be so.
func (g *Parts) doubtCaches() {
	for _, l := range g.lanes {
		if l.isCache() {
			l.Role = Reserve
			for i := range l.asks {
				l.asks[i].hedged = true
			}
		}
	}
}

// finish takes back the other requests for a part that has come, and shuns the sources that were late with it and have delivered nothing.
func (g *Parts) finish(k ask, now time.Time) {
	g.deliveredAt, g.longest = now, max(g.longest, k.part.bytes)
	g.missing = slices.DeleteFunc(g.missing, func(p *part) bool { return p == k.part })
	for _, l := range g.lanes {
		a := l.askFor(k.part)
		if a == nil {
			continue
		}
		if l.late && a.at.Before(k.at) {
			if l.Role = max(l.Role, Doubtful); l.delivered == 0 {
				g.peers.Shun(l.ID, now)
			}
		}
		g.withdraw(a)
		l.asks = slices.DeleteFunc(l.asks, func(a ask) bool { return a.part == k.part })
	}
}

// withdraw takes back a request, unless it is a guess, on which the gathering of another revision may count too.
func (g *Parts) withdraw(a *ask) {
	if !a.guessed {
		rpc.Withdraw(g.link, a.request)
	}
}

// Overdue returns when every request will have taken so many times as long as one should, counting that as
// at least floor. What a source says of its line has no bearing on that. It returns zero if there is no request.
func (g *Parts) Overdue(times int, floor time.Duration) (at time.Time) {
	for _, l := range g.lanes {
		for i := range l.asks {
			a := &l.asks[i]
			if due := a.at.Add(time.Duration(times) * max(g.peers.HedgeAfter(a.part.bytes, l.Trip), floor)); l.counts(a) && due.After(at) {
				at = due
			}
		}
	}
	return at
}

// Waiting reports whether any request is counted on.
func (g *Parts) Waiting() bool { return slices.ContainsFunc(g.lanes, (*lane).waiting) }

// Restart takes back every request and forgets the sources. It keeps the parts that have come.
func (g *Parts) Restart() {
	for a := range g.asks {
		g.withdraw(a)
	}
	g.lanes = nil
}

// Sooner returns the earlier of two times, where zero means never.
func Sooner(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}
