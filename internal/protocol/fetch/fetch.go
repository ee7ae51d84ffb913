// Package fetch gets the parts of something from several sources, any of which may be slow, dead or lying.
//
// Each part is asked of the source that should deliver it soonest. If that fails, it is asked of another at
// once. If it is late, it is asked of another as well, which is a hedge and comes out of the caller's budget.
// Only a source that is keeping up gets a hedge. So when all are late through a cause that they share, such
// as the caller's own line, nothing is added to it. What is late follows from what the caller's table of peers
// has measured. Only a request to a cache is ever given up here. The transport ends any other once its bytes have stopped moving.
//
// A Fetch does no I/O but through its link. Its user calls Pursue, waits for an answer or for the
// time that Pursue named, gives any answer to Take, and repeats. Run is that loop.
package fetch

import (
	"context"
	"errors"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// perSource lets three sources send the largest block in one round trip.
	perSource = (wire.MaxPieces + 2) / 3
	// maxRefusals is how often in a row a source may be busy, or not have the part yet.
	maxRefusals = 4
	// A fetch that insists lets each source be busy so many more times, which takes about five seconds.
	extraRefusals = 12
	// A source that is slow to refuse is forgiven for no longer than longestForgiving.
	longestForgiving = 10 * time.Second
	// firstRest is how long it is left alone after the first time. That doubles.
	firstRest = 50 * time.Millisecond
	// callTimeout is how long a request may go without progress.
	callTimeout = 4 * time.Second
	// Once a request has taken longDrag, holders that have been given up for any reason are asked again, at most that often.
	longDrag = 30 * time.Second
	// A cache is given up after cachePatience times as long as it should take. Dead ones could otherwise use up the budget for hedges.
	cachePatience = 4
	// Once badCaches have sent wrong bytes for a part, it is asked of two sources at a time.
	badCaches = 2
)

// A Job says what the parts are.
type Job interface {
	// Request returns a new request for a part, and about how many bytes it will bring.
	Request(part int) (request wire.Message, bytes int)
	// Accept takes the answer to such a request, and returns nil if that was the part.
	// After wire.ErrBusy or wire.ErrMissing the source is asked again later, and after ErrWrongGuess at once.
	// After any other error it is not asked again, and unless that is ErrSpent it is shunned.
	Accept(part int, a rpc.Answer) error
}

// These say that an answer was not the part, through no fault of its source.
var (
	ErrWrongGuess = errors.New("the request was sent on a guess, which has turned out wrong")
	ErrSpent      = errors.New("the source has given what it has")
)

// A Role says how gladly a source is asked. One of a later role is asked only
// when all those of earlier roles have failed or are late.
type Role uint8

const (
	Preferred Role = iota
	Doubtful       // it has let us down lately
	Reserve        // it would rather not be asked, or may lack the bytes
)

// A Source is a node that may have the parts.
type Source struct {
	proof.Contact
	Role Role
	Only wire.PieceSet // if it is a cache, the parts that it has
	Trip time.Duration // how long it takes to begin answering a request
	// Backlog and PerPart, if known, are how long its uplink is busy already, and how long that takes for
	// each part. They may be the source's own word, so they decide whom to ask, but cannot buy it time.
	Backlog, PerPart time.Duration
}

// A Fetch gathers the parts of one job.
type Fetch struct {
	// Insists says that an honest source has the parts. Once one has come, busy sources are then given up later, since to begin again would waste it.
	Insists bool

	link    rpc.Link
	peers   *flow.Peers
	job     Job
	parts   int
	missing []int // the parts, in the order to ask for them
	longest int   // the bytes of the longest part that has come
	sources []*source
	asks    []ask         // unanswered, oldest first
	written []ask         // unanswered, and written off
	spoiled []int         // a part for each time that a cache has sent wrong bytes
	backlog time.Duration // the median of the sources', which a hedge would meet too unless it goes to a cache
	// transfer is how long a piece was expected to take beyond its round trip when most of the parts had come, and zero until then.
	transfer time.Duration
	// cachesSilent says that a cache has been given up before any has delivered. Then all may be dead, and each would be
	// waited for in turn, so the other sources come first. That ends when a cache delivers or one of those others refuses.
	cachesSilent bool
}

type source struct {
	Source
	added                bool      // otherwise it has only been asked on a guess, and is asked nothing more
	deliveredAt          time.Time // zero if it has delivered nothing
	refusals             int       // in a row; at maxRefusals it is given up
	forgiven             int       // of its refusals, up to extraRefusals
	forgivenAt           time.Time // for the first time
	onlyBusy             bool      // its last answer said so, and it has not been given up for anything else
	dragged              bool      // a request to it has outlasted its timeout, and then failed
	draggedLong          bool      // one has outlasted longDrag, and then failed
	answeredAt           time.Time // last, whether well or ill
	refusedAt, restUntil time.Time
}

func (s *source) delivered() bool { return !s.deliveredAt.IsZero() }

type ask struct {
	to      *source
	part    int
	request wire.Message
	bytes   int
	at      time.Time
	slow    bool // it was written off although its bytes may still be moving
}

// New returns a fetch of some parts of a job, with no sources yet.
func New(link rpc.Link, peers *flow.Peers, job Job, parts ...int) *Fetch {
	return &Fetch{link: link, peers: peers, job: job, parts: len(parts), missing: parts}
}

// Add adds a source, or more parts of one that is known. Among equals, earlier ones are preferred.
func (f *Fetch) Add(s Source) {
	known := f.source(s)
	if known.added {
		known.Only |= s.Only
		return
	}
	known.Source, known.added = s, true
	var backlogs []time.Duration
	for _, o := range f.sources {
		if o.PerPart > 0 {
			backlogs = append(backlogs, o.Backlog)
		}
	}
	if slices.Sort(backlogs); len(backlogs) > 2 {
		f.backlog = backlogs[len(backlogs)/2]
	}
}

func (f *Fetch) source(s Source) *source {
	// A liar must not rule out a source by naming it first with false addresses, or as a cache of one part.
	i := slices.IndexFunc(f.sources, func(o *source) bool {
		return o.ID == s.ID && slices.Equal(o.Addrs, s.Addrs) && (o.Only == 0) == (s.Only == 0)
	})
	if i < 0 {
		i, f.sources = len(f.sources), append(f.sources, &source{Source: s})
	}
	return f.sources[i]
}

// Adopt counts as the fetch's own a request that was sent on a guess, before the fetch began. Its job must accept the answer.
func (f *Fetch) Adopt(s Source, part int, request wire.Message, at time.Time) {
	if slices.Contains(f.missing, part) {
		_, bytes := f.job.Request(part)
		f.asks = append(f.asks, ask{to: f.source(s), part: part, request: request, bytes: bytes, at: at})
	}
}

// WriteOff stops counting on a request, so that its part is asked of another at once. Its answer is still taken.
func (f *Fetch) WriteOff(request wire.Message) {
	if a, ok := remove(&f.asks, request); ok {
		f.written = append(f.written, a)
	}
}

func remove(asks *[]ask, request wire.Message) (a ask, ok bool) {
	i := slices.IndexFunc(*asks, func(a ask) bool { return a.request == request })
	if i >= 0 {
		a = (*asks)[i]
		*asks = slices.Delete(*asks, i, i+1)
	}
	return a, i >= 0
}

// Done reports whether every part has come.
func (f *Fetch) Done() bool { return len(f.missing) == 0 }

// Run pursues the fetch until it is done, its sources are used up, or the link or the time ends.
// It discards answers to other requests.
func (f *Fetch) Run(until time.Time) (done bool) {
	for wake := f.Pursue(); !wake.IsZero() && f.link.Err() == nil && f.link.Now().Before(until); wake = f.Pursue() {
		if a, ok := f.link.Next(Sooner(wake, until)); ok {
			f.Take(a)
		}
	}
	return f.Done()
}

// Pursue asks for the parts that are not on their way, and hedges those that are late. It returns
// when to call it again if no answer comes, or zero if the fetch is done or its sources are used up.
func (f *Fetch) Pursue() (wake time.Time) {
	now := f.link.Now()
	wakeAt := func(t time.Time) {
		if t.After(now) {
			wake = Sooner(wake, t)
		}
	}
	f.giveUpOnCaches(now)
	f.recallTheBusy(now)
	f.recallTheFailed(now)
	for _, part := range f.missing {
		if !f.isAsked(part) {
			wakeAt(f.ask(part, now))
		}
	}
	for _, part := range f.missing {
		if f.isAsked(part) && !f.hedgeAt(part).After(now) {
			wakeAt(f.ask(part, now))
		}
		if f.isAsked(part) {
			wakeAt(f.hedgeAt(part))
		}
		if f.isAsked(part) || f.isTrickling(part) {
			wakeAt(now.Add(callTimeout))
		}
	}
	for _, a := range f.asks {
		wakeAt(f.giveUpAt(a))
	}
	return wake
}

// giveUpAt returns when a request is to be given up although its bytes still move, or zero if never. Caches that trickle can be many,
// and would use up the budget for hedges. But until a part as long has come, the fault may be in the caller's own line.
func (f *Fetch) giveUpAt(a ask) time.Time {
	if a.to.Only == 0 || a.bytes > f.longest || !slices.Contains(f.missing, a.part) {
		return time.Time{}
	}
	return a.at.Add(cachePatience * f.peers.HedgeAfter(a.bytes, a.to.Trip))
}

func (f *Fetch) giveUpOnCaches(now time.Time) {
	for _, a := range slices.Clone(f.asks) {
		if at := f.giveUpAt(a); !at.IsZero() && !at.After(now) {
			f.giveUp(a.to, now)
			for i := range f.written {
				f.written[i].slow = f.written[i].slow || f.written[i].to == a.to
			}
		}
	}
}

// isTrickling reports whether a cache that was given up as slow may yet bring a part. It may be honest, and the only
// source that will. So the fetch does not end meanwhile, and to ask any but another cache is still a hedge.
func (f *Fetch) isTrickling(part int) bool {
	return slices.ContainsFunc(f.written, func(a ask) bool { return a.slow && a.part == part })
}

// recallTheBusy gives one more try to each holder that was given up as busy a while ago, as long as a request outlasts its timeout.
// The caller begins again only once the fetch has ended, and a liar that trickles can put that off for as long as it likes.
// One that has dragged out a refusal is not recalled, or two could keep each other in the fetch for ever.
func (f *Fetch) recallTheBusy(now time.Time) {
	if !f.isHeldUp(now, callTimeout) {
		return
	}
	for _, s := range f.sources {
		if s.Only == 0 && s.onlyBusy && !s.dragged && s.refusals >= maxRefusals && now.Sub(s.refusedAt) >= callTimeout {
			s.refusals, s.onlyBusy = maxRefusals-1, false
		}
	}
}

// recallTheFailed does the same, much later and more seldom, for holders that were silent or failed in any other way, as a new round would.
func (f *Fetch) recallTheFailed(now time.Time) {
	if !f.isHeldUp(now, longDrag) {
		return
	}
	for _, s := range f.sources {
		if s.Only == 0 && !s.draggedLong && s.refusals >= maxRefusals && now.Sub(s.answeredAt) >= longDrag {
			s.refusals, s.onlyBusy = maxRefusals-1, false
		}
	}
}

// isHeldUp reports whether the fetch is waiting for a request that has taken longer than d.
// That may be for a part that has come, if its source has too many to be asked for another.
func (f *Fetch) isHeldUp(now time.Time, d time.Duration) bool {
	drags := func(a ask) bool {
		return now.Sub(a.at) > d && (slices.Contains(f.missing, a.part) || f.load(a.to) >= perSource)
	}
	return slices.ContainsFunc(f.asks, drags) || slices.ContainsFunc(f.written, func(a ask) bool { return a.slow && drags(a) })
}

// giveUp shuns a source, asks it nothing more, and stops counting on what it has been asked for.
func (f *Fetch) giveUp(s *source, now time.Time) {
	s.refusals = maxRefusals
	f.peers.Shun(s.ID, now)
	for _, a := range slices.Clone(f.asks) {
		if a.to == s {
			f.WriteOff(a.request)
		}
	}
}

func (f *Fetch) isAsked(part int) bool {
	return slices.ContainsFunc(f.asks, func(a ask) bool { return a.part == part })
}

// ask asks the best source for a part. If it cannot yet, it returns when it may be able to.
func (f *Fetch) ask(part int, now time.Time) (again time.Time) {
	s, again := f.choose(part, now)
	if s == nil {
		return again
	}
	request, bytes := f.job.Request(part)
	if (f.isAsked(part) || s.Only == 0 && f.isTrickling(part)) && !f.replacesTheDead(s, part) {
		if wait := f.peers.Spend(now, flow.Hedged, bytes); wait > 0 {
			return now.Add(min(wait, f.peers.HedgeAfter(bytes, s.Trip))) // other calls may have earned it by then
		}
	}
	f.asks = append(f.asks, ask{to: s, part: part, request: request, bytes: bytes, at: now})
	timeout := callTimeout
	if s.Only != 0 {
		timeout = min(cachePatience*f.peers.HedgeAfter(bytes, s.Trip), timeout)
	}
	f.link.Ask(s.Contact, request, timeout)
	return time.Time{}
}

// replacesTheDead reports whether s is no cache, and would be asked for a part that only silent caches have been asked for.
// That is not charged as a hedge, since the hedges to those caches may have used up the budget.
func (f *Fetch) replacesTheDead(s *source, part int) bool {
	return f.cachesSilent && s.Only == 0 && !slices.ContainsFunc(f.asks, func(a ask) bool { return a.part == part && a.to.Only == 0 })
}

const (
	// late is the role of a source while it is late with anything. It comes after all others.
	late = ^Role(0)
	// presumedDead is the role of a cache while the caches are silent.
	presumedDead = late - 1
)

// choose returns the source to ask for a part. Failing that, it returns when one may be free, if ever.
func (f *Fetch) choose(part int, now time.Time) (best *source, again time.Time) {
	role, hedge := late, f.isAsked(part)
	for _, s := range f.sources {
		if f.mayAsk(s, part) {
			role = min(role, f.roleOf(s, now))
		}
	}
	for _, s := range f.sources {
		switch load := f.load(s); {
		case !f.mayAsk(s, part) || f.roleOf(s, now) != role || hedge && role == late:
		case load >= perSource, hedge && load > 0 && !f.hasOvertaken(s, part):
			if again = Sooner(again, f.lateAt(s)); role == late {
				again = now.Add(callTimeout)
			}
		case s.restUntil.After(now):
			again = Sooner(again, s.restUntil)
		case best == nil || f.prefers(s, best):
			best = s
		}
	}
	return best, again
}

// hasOvertaken reports whether s has shown itself quicker than those who were asked for a part, by
// delivering all that it was asked for as early as they were.
func (f *Fetch) hasOvertaken(s *source, part int) bool {
	first := f.asks[slices.IndexFunc(f.asks, func(a ask) bool { return a.part == part })]
	return s.delivered() && !slices.ContainsFunc(f.asks, func(a ask) bool { return a.to == s && !a.at.After(first.at) })
}

// mayAsk reports whether s is still hopeful for a part.
func (f *Fetch) mayAsk(s *source, part int) bool {
	return s.added && s.refusals < maxRefusals && (s.Only == 0 || s.Only.Has(part)) &&
		!slices.ContainsFunc(f.asks, func(a ask) bool { return a.to == s && a.part == part })
}

func (f *Fetch) roleOf(s *source, now time.Time) Role {
	if at := f.lateAt(s); !at.IsZero() && !at.After(now) {
		return late
	}
	if f.cachesSilent && s.Only != 0 {
		return presumedDead
	}
	return s.Role
}

// prefers puts first the source that should be done sooner. Where their speeds are unknown, that is one
// that has delivered, since it is surely honest and alive, and then one that has less to do.
// One that has had to be forgiven comes last, whatever it says of its speed.
func (f *Fetch) prefers(s, other *source) bool {
	done := func(s *source) time.Duration { return s.Trip + s.Backlog + time.Duration(f.load(s)+1)*s.PerPart }
	switch {
	case (s.forgiven == 0) != (other.forgiven == 0):
		return s.forgiven == 0
	case s.PerPart > 0 && other.PerPart > 0:
		return done(s) < done(other)
	case s.delivered() != other.delivered():
		return s.delivered()
	}
	return f.load(s) < f.load(other)
}

func (f *Fetch) load(s *source) (asks int) {
	for _, a := range f.asks {
		if a.to == s {
			asks++
		}
	}
	return asks
}

// lateAt returns when s will be late with its oldest ask, or zero if it has none.
func (f *Fetch) lateAt(s *source) time.Time {
	if i := slices.IndexFunc(f.asks, func(a ask) bool { return a.to == s }); i >= 0 {
		return f.due(f.asks[i], 1)
	}
	return time.Time{}
}

// patience is how long a request may take. A source that has just told us of its uplink is
// alive, so it is allowed another round trip, in which the transport mends a loss more cheaply than a hedge would.
func (f *Fetch) patience(a ask) time.Duration {
	patience := f.peers.HedgeAfter(a.bytes, a.to.Trip)
	if a.to.Only != 0 {
		return patience - f.stretch(a.bytes)
	}
	patience += f.backlog
	if a.to.PerPart > 0 {
		patience += a.to.Trip
	}
	return patience
}

// stretch returns how much longer a transfer is now expected to take than when most of the parts had come. Those parts have
// measured the caller's line. Caches that were slower were waiting for their own pieces, which must earn other caches no time.
func (f *Fetch) stretch(bytes int) time.Duration {
	if f.transfer == 0 {
		return 0
	}
	return max(f.peers.HedgeAfter(bytes, 0)-f.transfer, 0)
}

// due returns when a request has taken so many times as long as it should. A source sends
// parts one after another, so the time for one starts again when the one before has come.
func (f *Fetch) due(a ask, times time.Duration) time.Time {
	due := a.at.Add(times * f.patience(a))
	if next := a.to.deliveredAt.Add(f.peers.HedgeAfter(a.bytes, 0)); next.After(due) {
		return next
	}
	return due
}

// hedgeAt returns when a part that has been asked for is to be asked of one more source. The more
// sources have failed to bring it, the likelier it is that the fault is not theirs, so beyond the
// two that may be lying, each waits four times longer than the last. Any number of caches may
// be lying, so for those it waits no longer than it would take to give up a silent one.
func (f *Fetch) hedgeAt(part int) time.Time {
	var last ask
	rivals, holders := 0, 0
	for _, a := range f.asks {
		if a.part == part {
			if last, rivals = a, rivals+1; a.to.Only == 0 {
				holders++
			}
		}
	}
	// Liars answer at once, and each costs a round trip. The honest caches of their line have their readers and fills too, and are slow.
	if rivals == 1 && f.timesSpoiled(part) >= badCaches {
		return last.at
	}
	if f.cachesSilent && last.to.Only != 0 {
		return last.at
	}
	backoff := func(asked int) time.Duration { return 1 << (2 * min(max(asked-2, 0), 4)) }
	return f.due(last, max(backoff(holders), min(backoff(rivals), cachePatience)))
}

func (f *Fetch) timesSpoiled(part int) (times int) {
	for _, p := range f.spoiled {
		if p == part {
			times++
		}
	}
	return times
}

// Take reports whether a answers one of the fetch's requests, and takes it if so.
func (f *Fetch) Take(a rpc.Answer) bool {
	k, ok := remove(&f.asks, a.Request)
	if !ok {
		if k, ok = remove(&f.written, a.Request); !ok {
			return false
		}
	}
	s, now := k.to, f.link.Now()
	err := f.job.Accept(k.part, a)
	f.noteSilence(s, err)
	s.onlyBusy = errors.Is(err, wire.ErrBusy) && (s.onlyBusy || s.refusals < maxRefusals)
	s.dragged = s.dragged || err != nil && now.Sub(k.at) > callTimeout
	s.draggedLong, s.answeredAt = s.draggedLong || err != nil && now.Sub(k.at) > longDrag, now
	switch {
	case err == nil:
		f.shunTheOvertaken(k, now)
		f.peers.Delivered(k.bytes, s.Trip, now.Sub(k.at))
		f.missing = slices.DeleteFunc(f.missing, func(part int) bool { return part == k.part })
		f.longest = max(f.longest, k.bytes)
		if f.transfer == 0 && 2*len(f.missing) < f.parts {
			f.transfer = f.peers.HedgeAfter(wire.PieceBytes, 0)
		}
		if s.deliveredAt = now; s.refusals < maxRefusals {
			s.refusals = 0
		}
	case errors.Is(err, ErrWrongGuess), errors.Is(err, context.Canceled):
	case errors.Is(err, wire.ErrBusy), errors.Is(err, wire.ErrMissing):
		if errors.Is(err, wire.ErrMissing) { // it may be lying, and must not keep us from those of the next role
			if s.Role = max(s.Role, Doubtful); s.Only != 0 { // nor does a cache get a piece later
				s.Role = Reserve
			}
		}
		hopeful := s.refusals < maxRefusals
		s.refuse(k, now, firstRest<<min(s.refusals, maxRefusals))
		if hopeful && s.refusals == maxRefusals && errors.Is(err, wire.ErrBusy) {
			f.forgive(s, now)
		}
	case errors.Is(err, ErrSpent):
		s.refusals = maxRefusals
	default:
		f.giveUp(s, now) // its other parts will be no better
		if s.Only != 0 && a.Err == nil {
			f.spoiled = append(f.spoiled, k.part)
		}
	}
	return true
}

// noteSilence keeps cachesSilent true to what a request to s has come to.
func (f *Fetch) noteSilence(s *source, err error) {
	switch isCache := s.Only != 0; {
	case isCache && errors.Is(err, rpc.ErrUnreachable):
		f.cachesSilent = !slices.ContainsFunc(f.sources, func(o *source) bool { return o.Only != 0 && o.delivered() })
	case isCache && err == nil, !isCache && errors.Is(err, wire.ErrBusy):
		f.cachesSilent = false
	}
}

// forgive takes back a busy source's last refusal, if the fetch insists. It may be lying, so it no longer keeps us from any other.
func (f *Fetch) forgive(s *source, now time.Time) {
	if s.forgiven == 0 {
		s.forgivenAt = now
	}
	if f.Insists && s.forgiven < extraRefusals && now.Sub(s.forgivenAt) < longestForgiving && slices.ContainsFunc(f.sources, (*source).delivered) {
		s.refusals, s.forgiven, s.Role = s.refusals-1, s.forgiven+1, Reserve
	}
}

// refuse has a source rest. Requests that were on their way together count as one refusal.
func (s *source) refuse(a ask, now time.Time, rest time.Duration) {
	if !a.at.Before(s.refusedAt) {
		s.refusals, s.refusedAt, s.restUntil = s.refusals+1, now, now.Add(rest)
	}
}

// shunTheOvertaken shuns the sources that were asked for a part before a hedge that has now brought it, and have delivered nothing.
func (f *Fetch) shunTheOvertaken(hedge ask, now time.Time) {
	for _, a := range f.asks {
		if a.part == hedge.part && a.at.Before(hedge.at) && !a.to.delivered() {
			f.peers.Shun(a.to.ID, now)
		}
	}
}

// Overdue returns when every request for a missing part will have taken so many times as long as
// it should, counting that as at least floor. It returns zero if there is no such request.
func (f *Fetch) Overdue(times int, floor time.Duration) (at time.Time) {
	trickling := slices.DeleteFunc(slices.Clone(f.written), func(a ask) bool { return !a.slow })
	for _, a := range append(trickling, f.asks...) {
		if due := a.at.Add(time.Duration(times) * max(f.patience(a), floor)); due.After(at) && slices.Contains(f.missing, a.part) {
			at = due
		}
	}
	return at
}

// Waiting reports whether any request is unanswered.
func (f *Fetch) Waiting() bool { return len(f.asks) > 0 }

// Restart forgets the sources and what they were asked, and keeps the parts that have come.
func (f *Fetch) Restart() {
	f.sources, f.asks, f.written, f.spoiled, f.cachesSilent = nil, nil, nil, nil, false
}

// Sooner returns the earlier of two times, where zero means never.
func Sooner(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}
