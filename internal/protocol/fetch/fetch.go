// Package fetch gets the parts of something from several sources, any of which may be slow, dead or lying.
//
// Each part is asked of one source. If that fails, the part is asked of another at once. If it is
// late, it is asked of another as well, which is a hedge and comes out of the caller's budget. What is
// late follows from what the caller's table of peers has measured. A request that stays unanswered
// is never given up here: the transport ends it once its bytes have stopped moving.
//
// A Fetch does no I/O but through its link. Its user calls Pursue, waits for an answer or for the
// time that Pursue named, gives any answer to Take, and repeats. Run is that loop.
package fetch

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// perSource lets four sources send the largest block in one round trip.
	perSource = wire.MaxPieces / 4
	// maxRefusals is how often in a row a source may be busy, or not have the part yet.
	maxRefusals = 4
	// firstRest is how long it is left alone after the first time. That doubles.
	firstRest = 50 * time.Millisecond
	// fewSources is how many may be late through faults of their own. If more are late
	// together, the cause is one that they share, such as our own line, and a hedge would add to it.
	fewSources = 2
	// sharedDelay is how many times longer each further hedge then waits.
	sharedDelay = 16

	// callTimeout is how long a request may go without progress.
	callTimeout = 4 * time.Second
)

// A Job says what the parts are.
type Job interface {
	// Request returns a new request for a part, and about how many bytes it will bring.
	Request(part int) (request wire.Message, bytes int)
	// Accept takes the answer to such a request, and returns nil if that was the part.
	// After wire.ErrBusy or wire.ErrMissing the source is asked again later, and after ErrAgain at once.
	// After any other error it is not asked again, and unless that is ErrSpent it is shunned.
	Accept(part int, a rpc.Answer) error
}

// These say that an answer was not the part, through no fault of its source.
var (
	ErrAgain = errors.New("the source wants another request")
	ErrSpent = errors.New("the source has given what it has")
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
	Trip time.Duration // how long it takes to begin answering a request
}

// A Fetch gathers the parts of one job.
type Fetch struct {
	// Eager has a part asked of two sources at once, if the budget can spare that.
	// It is for a caller that knows nothing of its sources and has no time to be let down.
	Eager bool
	// Gentle has each source asked for one part at a time, so that others' requests do not queue behind ours.
	Gentle bool
	// Err is why the last request to fail did.
	Err error

	link     rpc.Link
	peers    *flow.Peers
	job      Job
	missing  []int // the parts, in the order to ask for them
	sources  []*source
	asks     []ask     // unanswered, oldest first
	frontier time.Time // the latest at which a part was asked for that has come
}

type source struct {
	Source
	delivered bool
	refusals  int // in a row; at maxRefusals it is given up
	restUntil time.Time
}

type ask struct {
	to      *source
	part    int
	request wire.Message
	bytes   int
	at      time.Time
	hedge   bool
}

// New returns a fetch of some parts of a job, with no sources yet.
func New(link rpc.Link, peers *flow.Peers, job Job, parts ...int) *Fetch {
	return &Fetch{link: link, peers: peers, job: job, missing: parts}
}

// Add adds a source, unless it is known. Among equals, earlier ones are preferred.
func (f *Fetch) Add(s Source) {
	// The addresses count, or a liar could rule out a source by naming it first with false ones.
	if !slices.ContainsFunc(f.sources, func(o *source) bool { return o.ID == s.ID && slices.Equal(o.Addrs, s.Addrs) }) {
		f.sources = append(f.sources, &source{Source: s})
	}
}

// Demote makes a source a reserve.
func (f *Fetch) Demote(id proof.Key) {
	for _, s := range f.sources {
		if s.ID == id {
			s.Role = Reserve
		}
	}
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
	for _, part := range f.missing {
		if !f.isAsked(part) {
			wakeAt(f.ask(part, now))
		}
	}
	for _, part := range f.missing {
		if f.isAsked(part) && !f.hedgeAt(part, now).After(now) {
			wakeAt(f.ask(part, now))
		}
		if f.isAsked(part) {
			wakeAt(f.hedgeAt(part, now))
			wakeAt(now.Add(callTimeout))
		}
	}
	return wake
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
	if f.isAsked(part) {
		if wait := f.peers.Spend(now, flow.Hedged, bytes); wait > 0 {
			return now.Add(min(wait, f.peers.HedgeAfter(bytes, s.Trip))) // other calls may have earned it by then
		}
	}
	f.asks = append(f.asks, ask{s, part, request, bytes, now, f.isAsked(part)})
	// Replies that left a source together would overflow a short queue, so the asks are paced over a round trip.
	s.restUntil = now.Add((f.peers.Trip(flow.Peer{}) / (perSource + 1)).Truncate(time.Millisecond))
	f.link.Ask(s.Contact, request, callTimeout)
	return time.Time{}
}

// choose returns the source to ask for a part. Failing that, it returns when one will have rested, if any.
func (f *Fetch) choose(part int, now time.Time) (best *source, again time.Time) {
	role := Reserve
	for _, s := range f.sources {
		if s.Role < role && f.mayAsk(s, part, now) {
			role = s.Role
		}
	}
	most := perSource
	if f.Gentle {
		most = 1
	}
	for _, s := range f.sources {
		switch load := f.load(s); {
		case s.Role != role || !f.mayAsk(s, part, now):
		case load >= most, load > 0 && !s.delivered && f.isAsked(part): // it is no quicker than the one that is late
			again = Sooner(again, f.lateAt(s))
		case s.restUntil.After(now):
			again = Sooner(again, s.restUntil)
		case best == nil || f.prefers(s, best):
			best = s
		}
	}
	return best, again
}

// mayAsk reports whether s is still hopeful for a part.
func (f *Fetch) mayAsk(s *source, part int, now time.Time) bool {
	return s.refusals < maxRefusals &&
		!slices.ContainsFunc(f.asks, func(a ask) bool { return a.to == s && (a.part == part || !f.due(a).After(now)) })
}

// prefers puts first a source that has delivered, since it is surely honest and alive, and then one that has less to do.
func (f *Fetch) prefers(s, other *source) bool {
	if s.delivered != other.delivered {
		return s.delivered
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
		return f.due(f.asks[i])
	}
	return time.Time{}
}

func (f *Fetch) due(a ask) time.Time { return a.at.Add(f.patience(a)) }

func (f *Fetch) patience(a ask) time.Duration { return f.peers.HedgeAfter(a.bytes, a.to.Trip) }

// hedgeAt returns when a part that has been asked for is to be asked of one more source.
func (f *Fetch) hedgeAt(part int, now time.Time) time.Time {
	var last ask
	rivals := 0
	for _, a := range f.asks {
		if a.part == part {
			last, rivals = a, rivals+1
		}
	}
	patience := f.patience(last)
	switch {
	case rivals == 1 && f.Eager && f.peers.Spare(now):
		return now
	case f.frontier.Sub(last.at) > patience/2 || f.slowSources(now) <= fewSources:
		return last.at.Add(patience)
	}
	// The cause may be a shared one. One hedge tries that out, and shows otherwise if it overtakes the rest.
	trials := f.hedges()
	if f.frontier.IsZero() {
		trials++ // with nothing to show that any source is quicker
	}
	for range min(trials, 3) {
		patience *= sharedDelay
	}
	return last.at.Add(patience)
}

// hedges counts those that are unanswered.
func (f *Fetch) hedges() (count int) {
	for _, a := range f.asks {
		if a.hedge {
			count++
		}
	}
	return count
}

// slowSources counts those that are late, or nearly so.
func (f *Fetch) slowSources(now time.Time) (count int) {
	for _, s := range f.sources {
		i := slices.IndexFunc(f.asks, func(a ask) bool { return a.to == s })
		if i >= 0 && now.Sub(f.asks[i].at) >= f.patience(f.asks[i])*3/4 {
			count++
		}
	}
	return count
}

// Take reports whether a answers one of the fetch's requests, and takes it if so.
func (f *Fetch) Take(a rpc.Answer) bool {
	i := slices.IndexFunc(f.asks, func(k ask) bool { return k.request == a.Request })
	if i < 0 {
		return false
	}
	k, s, now := f.asks[i], f.asks[i].to, f.link.Now()
	f.asks = slices.Delete(f.asks, i, i+1)
	err := f.job.Accept(k.part, a)
	f.Err = cmp.Or(err, f.Err)
	switch {
	case err == nil:
		f.peers.Delivered(k.bytes, s.Trip, now.Sub(k.at))
		f.missing = slices.DeleteFunc(f.missing, func(part int) bool { return part == k.part })
		if k.at.After(f.frontier) {
			f.frontier = k.at
		}
		if s.delivered = true; s.refusals < maxRefusals {
			s.refusals = 0
		}
	case errors.Is(err, ErrAgain):
		s.refusals, s.restUntil = s.refusals+1, now
	case errors.Is(err, wire.ErrBusy), errors.Is(err, wire.ErrMissing):
		if errors.Is(err, wire.ErrMissing) { // it may be lying, and must not keep us from those of the next role
			s.Role = max(s.Role, Doubtful)
		}
		s.refusals, s.restUntil = s.refusals+1, now.Add(firstRest<<min(s.refusals, maxRefusals))
	case errors.Is(err, ErrSpent):
		s.refusals = maxRefusals
	default:
		s.refusals = maxRefusals
		f.peers.Shun(s.ID, now)
	}
	return true
}

// Overdue returns when every request for a missing part will have taken so many times as long as
// it should, counting that as at least floor. It returns zero if there is no such request.
func (f *Fetch) Overdue(times int, floor time.Duration) (at time.Time) {
	for _, a := range f.asks {
		if due := a.at.Add(time.Duration(times) * max(f.patience(a), floor)); due.After(at) && slices.Contains(f.missing, a.part) {
			at = due
		}
	}
	return at
}

// Waiting reports whether any request is unanswered.
func (f *Fetch) Waiting() bool { return len(f.asks) > 0 }

// BlameTheLate shuns the sources that are late and have delivered nothing, unless the cause is one that they share.
func (f *Fetch) BlameTheLate() {
	now := f.link.Now()
	for _, a := range f.asks {
		if !a.to.delivered && !f.due(a).After(now) && f.slowSources(now) <= fewSources {
			f.peers.Shun(a.to.ID, now)
		}
	}
}

// Restart forgets the sources and what they were asked, and keeps the parts that have come.
func (f *Fetch) Restart() { f.sources, f.asks = nil, nil }

// Sooner returns the earlier of two times, where zero means never.
func Sooner(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}
