package fetch

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// MaxPageBytes bounds the content that one round deals with.
	MaxPageBytes = 16 << 20
	// firstPause is the rest between sweeps of one seat. It doubles while
	// something there is stuck and nothing new is wanted.
	firstPause = 500 * time.Millisecond
	// fairTurn is how often a round goes to the sweep that has waited longest,
	// however many copies there are elsewhere. A busy peer always wants a little
	// in some seat, and a new sweep counts as urgent until it has looked.
	fairTurn = 3
	// tryClaimsEvery is how often a full member tests the claims to what it cannot keep.
	tryClaimsEvery = 24 * time.Hour
)

type state struct {
	sweeps map[proof.Prefix]*sweep
	rounds uint64

	misses map[proof.Ref]miss // nil until read from the store
	worked time.Time          // when a round that could read the store was last seen to run
	saved  time.Time          // when misses were last written
}

// A sweep goes twice through what is wanted in one seat: for each block's
// newest revision, then for all. The store holds the queue, and this only a place in it.
type sweep struct {
	route  *wire.Route
	after  proof.Ref // zero between passes
	older  bool      // this is the second pass
	copies int       // of the scarcest revision that the last round found

	alarms  uint64 // how often the alarm had rung when the sweep began
	turn    uint64 // the round that it last had, or in which it was made
	running bool
	ended   time.Time
	pause   time.Duration
	heldAt  time.Time // since when its seat has been bare, if it is

	triesClaims bool      // this sweep does, should the store be full
	triedClaims time.Time // when the last such sweep ended

	unmet       []proof.Contact // leavers that are not known to hold anything, and have not failed to answer
	listedUnmet time.Time

	missed, stuck int // revisions that nobody served, in this sweep and the last
	// Whether a loss found no room in the book, in this sweep and the last.
	overflows, overflowed bool
}

// Fetch gets one page of wanted bytes, for the seat where copies are fewest.
func (r *Fetcher) Fetch(link rpc.Link) (time.Duration, error) {
	r.loadMisses()
	r.Former.Save(r.Store)
	if r.Now().Sub(r.state.worked) > longestRound+r.Genesis.Timing.Reconcile.Std() {
		r.state.sweeps = nil // it has been paused, or its store out of use, and new sweeps count none of that time
	}
	s, wait, err := r.mostUrgentSweep()
	if err == nil {
		r.state.worked = r.Now()
		defer r.noteWorked()
		r.saveMisses()
	}
	if s == nil || !s.running {
		r.reporter.EndFoundLosses()
		r.reporter.EndCorruption()
		r.reporter.ReportHoles()
	}
	if s == nil {
		return wait, err
	}
	r.state.rounds++
	s.turn = r.state.rounds
	if !s.running {
		s.running, s.alarms = true, r.Alarms.Fetch.Rings.Load()
		s.triesClaims = r.Now().Sub(s.triedClaims) >= tryClaimsEvery
	}
	page, last, err := r.nextPage(s)
	if err == nil && len(page) > 0 {
		err = r.fetchPage(rpc.Bound(roundLink{link, r}), s, page)
	}
	if last {
		r.endPass(s)
	}
	return 0, err
}

// Sweeping reports whether a sweep is under way. It must not be called alongside a round.
func (r *Fetcher) Sweeping() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(r.state.sweeps)), func(s *sweep) bool { return s.running })
}

// mostUrgentSweep returns the sweep to go on with, or else how long to wait.
func (r *Fetcher) mostUrgentSweep() (best *sweep, wait time.Duration, err error) {
	wait = r.Genesis.Timing.Reconcile.Std()
	sweeps, stuck, overflow := make(map[proof.Prefix]*sweep), 0, false
	for _, route := range r.Seats.Routes() {
		prefix := route.Charter.Prefix
		bare := r.Bare(prefix, r.Self)
		if r.holdSweep(prefix, bare); bare && r.state.sweeps[prefix] == nil {
			continue
		}
		first, err := r.Store.Wanted(core.Before(prefix), 1)
		if err != nil {
			return nil, 0, err
		}
		if len(first) == 0 || !prefix.Contains(first[0].Block) {
			continue
		}
		s := cmp.Or(r.state.sweeps[prefix], &sweep{pause: firstPause, turn: r.state.rounds})
		s.route, sweeps[prefix], stuck = route, s, stuck+s.stuck
		overflow = overflow || s.overflows || s.overflowed
		if bare {
			continue
		}
		if s.alarms != r.Alarms.Fetch.Rings.Load() {
			s.pause = firstPause
		}
		if rest := s.ended.Add(s.pause).Sub(r.Now()); rest > 0 && !s.running {
			wait = min(wait, rest)
		} else if best == nil || r.state.prefers(s, best) {
			best = s
		}
	}
	r.state.sweeps = sweeps
	r.Progress.Stuck.Store(uint64(stuck))
	if !overflow { // each loss that this entry stood for has ended, or has been named since
		r.Findings.Resolve(findings.Finding{Kind: findings.Loss})
	}
	return best, wait, nil
}

// holdSweep has a sweep stand still while its seat is bare, and ends it if that lasts. Every seat passes for bare at the start
// of a term. If its sweep lost its place and its waits each time, frequent terms would keep a loss from ever being reported.
func (r *Fetcher) holdSweep(prefix proof.Prefix, bare bool) {
	f, now := &r.state, r.Now()
	switch s := f.sweeps[prefix]; {
	case s == nil:
	case s.heldAt.IsZero():
		if bare {
			s.heldAt = now
		}
	case now.Sub(s.heldAt) > r.Genesis.Timing.Handover.Std():
		delete(f.sweeps, prefix)
	case !bare:
		f.discount(prefix, now.Sub(s.heldAt))
		s.heldAt = time.Time{}
	}
}

func (f *state) prefers(s, other *sweep) bool {
	if f.rounds%fairTurn == fairTurn-1 {
		return s.turn < other.turn
	}
	return s.copies < other.copies || s.copies == other.copies && other.older && !s.older
}

// nextPage moves s on, and reports whether that ends its pass.
func (r *Fetcher) nextPage(s *sweep) (page []store.Entry, last bool, err error) {
	prefix := s.route.Charter.Prefix
	wanted, err := r.Store.Wanted(cmp.Or(s.after, core.Before(prefix)), wire.MaxHoldings)
	if err != nil {
		return nil, false, err
	}
	bytes := 0
	for _, e := range wanted {
		if !prefix.Contains(e.Block) {
			return page, true, nil
		}
		if bytes >= MaxPageBytes {
			return page, false, nil
		}
		s.after = e.Ref
		if r.Arriving != nil && r.Arriving(e.Ref) {
			continue
		}
		if !s.older {
			if top, err := r.Store.Top(e.Block); err != nil {
				return nil, false, err
			} else if top.Newest.Revision != e.Revision {
				continue
			}
		}
		page, bytes = append(page, e), bytes+int(e.Size)
	}
	return page, len(wanted) < wire.MaxHoldings, nil
}

func (r *Fetcher) fetchPage(link rpc.Link, s *sweep, page []store.Entry) error {
	d, err := r.Download(link, s.route, page)
	r.noteServed(d.dropped)
	if s.copies = d.fewestCopies; !s.older {
		return err
	}
	r.mendFromTwins(page)
	switch {
	case err == nil:
		r.timeMisses(s, d, page)
	case errors.Is(err, store.ErrFull):
		r.searchWhileFull(link, s, d, page)
	default:
		r.noteUntried(page)
	}
	return err
}

// searchWhileFull looks for losses in a page whose download a full store has ended. Only bytes show that a claim is true, and
// these cannot be kept. So it tries what it has missed before, and now and then whatever few claim, or of which no sample comes.
func (r *Fetcher) searchWhileFull(link rpc.Link, s *sweep, first *download, page []store.Entry) {
	var doubted, unclaimed, untried []store.Entry
	for i, e := range page {
		switch claimants := first.claimants(i); {
		case r.isMissed(e.Ref), s.triesClaims && (claimants <= r.Genesis.Faults() || !first.isShown(i, e.Ref)):
			doubted = append(doubted, e)
		case claimants == 0:
			unclaimed = append(unclaimed, e)
		default:
			untried = append(untried, e)
		}
	}
	search := func(get func(rpc.Link, *wire.Route, []store.Entry) (*download, error), page []store.Entry) {
		if len(page) == 0 {
			return
		}
		d, err := get(link, s.route, page)
		if r.noteServed(d.dropped); err == nil {
			r.timeMisses(s, d, page)
		} else {
			untried = append(untried, page...)
		}
	}
	search(r.trial, doubted)
	search(r.Download, unclaimed) // which ends at once if former holders serve them
	r.noteUntried(untried)
}

// timeMisses notes what a download that has run to its end did not get, and reports what has been missed for long enough.
func (r *Fetcher) timeMisses(s *sweep, d *download, page []store.Entry) {
	d.surveyTheBusy(page)
	r.noteWorked()
	var overdue []store.Entry
	for i, e := range page {
		if r.Wants(e.Ref) && !slices.Contains(d.dropped, e.Ref) && r.noteMissed(s, e.Ref, d.excuse(i)) {
			overdue = append(overdue, e)
		}
	}
	if d.seekDeparted(s, page) { // so nothing more is reported until the next sweep has tried them
		overdue = slices.DeleteFunc(overdue, func(e store.Entry) bool { return !r.hasWaited(e.Ref) })
	}
	overdue = d.giveLastChance(page, overdue)
	r.dropHalfPruned(d.link, s.route, overdue)
	for _, e := range overdue {
		if r.Wants(e.Ref) && !r.reporter.IsFound(e.Ref) {
			lost := r.reporter.ReportMissing(e.Ref)
			s.overflows = s.overflows || lost && !r.Findings.Names(findings.Finding{Kind: findings.Loss, Ref: e.Ref})
		}
	}
}

func (r *Fetcher) endPass(s *sweep) {
	s.after, s.older = proof.Ref{}, !s.older
	if s.older {
		return
	}
	s.running, s.ended, s.copies = false, r.Now(), 0
	if s.triesClaims {
		s.triedClaims = s.ended
	}
	s.stuck, s.missed = s.missed, 0
	s.overflowed, s.overflows = s.overflows, false
	r.forgetMisses(s.route.Charter.Prefix)
	if s.stuck == 0 {
		s.pause = firstPause
	} else {
		s.pause = min(2*s.pause, r.Genesis.Timing.Reconcile.Std())
	}
}
