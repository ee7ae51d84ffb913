package repair

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"lanternpost.org/lanternpost/internal/storage/store"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/findings"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

const (
	// maxPageBytes bounds the content that one round deals with.
	maxPageBytes = 16 << 20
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

type fetcher struct {
	sweeps map[proof.Prefix]*sweep
	rounds uint64
	holes  map[proof.Ref]time.Time // since when each lost proof has been lacking in a seat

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

	triesClaims bool      // this sweep does, should the store be full
	triedClaims time.Time // when the last such sweep ended

	unmet       []proof.Contact // leavers that are not known to hold anything, and have not failed to answer
	listedUnmet time.Time

	missed, stuck int // revisions that nobody served, in this sweep and the last
	// Whether a loss found no room in the book, in this sweep and the last.
	overflows, overflowed bool
}

// Fetch gets one page of wanted bytes, for the seat where copies are fewest.
func (r *Repairer) Fetch(link rpc.Link) (time.Duration, error) {
	r.loadMisses()
	r.former.save(r.cfg.Store)
	if r.cfg.Now().Sub(r.fetcher.worked) > longestRound+r.genesis.Timing.Reconcile.Std() {
		r.fetcher.sweeps = nil // it has been paused, or its store out of use, and new sweeps count none of that time
	}
	s, wait, err := r.mostUrgentSweep()
	if err == nil {
		r.fetcher.worked = r.cfg.Now()
		defer r.noteWorked()
		r.saveMisses()
	}
	if s == nil || !s.running {
		r.endLosses()
		r.endCorruption()
		r.reportHoles()
	}
	if s == nil {
		return wait, err
	}
	r.fetcher.rounds++
	s.turn = r.fetcher.rounds
	if !s.running {
		s.running, s.alarms = true, r.fetchAlarm.rings.Load()
		s.triesClaims = r.cfg.Now().Sub(s.triedClaims) >= tryClaimsEvery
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

// mostUrgentSweep returns the sweep to go on with, or else how long to wait.
func (r *Repairer) mostUrgentSweep() (best *sweep, wait time.Duration, err error) {
	wait = r.genesis.Timing.Reconcile.Std()
	sweeps, stuck, overflow := make(map[proof.Prefix]*sweep), 0, false
	for _, route := range r.cfg.Seats.Routes() {
		prefix := route.Charter.Prefix
		if r.cfg.Bare(prefix, r.cfg.Self) {
			continue
		}
		first, err := r.cfg.Store.Wanted(before(prefix), 1)
		if err != nil {
			return nil, 0, err
		}
		if len(first) == 0 || !prefix.Contains(first[0].Block) {
			continue
		}
		s := cmp.Or(r.fetcher.sweeps[prefix], &sweep{pause: firstPause, turn: r.fetcher.rounds})
		s.route, sweeps[prefix], stuck = route, s, stuck+s.stuck
		overflow = overflow || s.overflows || s.overflowed
		if s.alarms != r.fetchAlarm.rings.Load() {
			s.pause = firstPause
		}
		if rest := s.ended.Add(s.pause).Sub(r.cfg.Now()); rest > 0 && !s.running {
			wait = min(wait, rest)
		} else if best == nil || r.fetcher.prefers(s, best) {
			best = s
		}
	}
	r.fetcher.sweeps = sweeps
	r.progress.stuck.Store(uint64(stuck))
	if !overflow { // each loss that this entry stood for has ended, or has been named since
		r.cfg.Findings.Resolve(findings.Finding{Kind: findings.Loss})
	}
	return best, wait, nil
}

func (f *fetcher) prefers(s, other *sweep) bool {
	if f.rounds%fairTurn == fairTurn-1 {
		return s.turn < other.turn
	}
	return s.copies < other.copies || s.copies == other.copies && other.older && !s.older
}

// nextPage moves s on, and reports whether that ends its pass.
func (r *Repairer) nextPage(s *sweep) (page []store.Entry, last bool, err error) {
	prefix := s.route.Charter.Prefix
	wanted, err := r.cfg.Store.Wanted(cmp.Or(s.after, before(prefix)), wire.MaxHoldings)
	if err != nil {
		return nil, false, err
	}
	bytes := 0
	for _, e := range wanted {
		if !prefix.Contains(e.Block) {
			return page, true, nil
		}
		if bytes >= maxPageBytes {
			return page, false, nil
		}
		s.after = e.Ref
		if r.cfg.Arriving != nil && r.cfg.Arriving(e.Ref) {
			continue
		}
		if !s.older {
			if top, err := r.cfg.Store.Top(e.Block); err != nil {
				return nil, false, err
			} else if top.Newest.Revision != e.Revision {
				continue
			}
		}
		page, bytes = append(page, e), bytes+int(e.Size)
	}
	return page, len(wanted) < wire.MaxHoldings, nil
}

func (r *Repairer) fetchPage(link rpc.Link, s *sweep, page []store.Entry) error {
	d, err := r.download(link, s.route, page)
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
func (r *Repairer) searchWhileFull(link rpc.Link, s *sweep, first *download, page []store.Entry) {
	var doubted, unclaimed, untried []store.Entry
	for i, e := range page {
		switch claimants := first.claimants(i); {
		case r.isMissed(e.Ref), s.triesClaims && (claimants <= r.genesis.Faults() || !first.isShown(i, e.Ref)):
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
	search(r.download, unclaimed) // which ends at once if former holders serve them
	r.noteUntried(untried)
}

// timeMisses notes what a download that has run to its end did not get, and reports what has been missed for long enough.
func (r *Repairer) timeMisses(s *sweep, d *download, page []store.Entry) {
	d.surveyTheBusy(page)
	r.noteWorked()
	var overdue []store.Entry
	for i, e := range page {
		if r.wants(e.Ref) && !slices.Contains(d.dropped, e.Ref) && r.noteMissed(s, e.Ref, d.excuse(i)) {
			overdue = append(overdue, e)
		}
	}
	if d.seekDeparted(s, page) { // so nothing more is reported until the next sweep has tried them
		overdue = slices.DeleteFunc(overdue, func(e store.Entry) bool { return !r.hasWaited(e.Ref) })
	}
	r.dropHalfPruned(d.link, s.route, overdue)
	for _, e := range overdue {
		if r.wants(e.Ref) && !r.isFound(e.Ref) {
			lost := r.reportMissing(e.Ref)
			s.overflows = s.overflows || lost && !r.cfg.Findings.Names(findings.Finding{Kind: findings.Loss, Ref: e.Ref})
		}
	}
}

func (r *Repairer) endPass(s *sweep) {
	s.after, s.older = proof.Ref{}, !s.older
	if s.older {
		return
	}
	s.running, s.ended, s.copies = false, r.cfg.Now(), 0
	if s.triesClaims {
		s.triedClaims = s.ended
	}
	s.stuck, s.missed = s.missed, 0
	s.overflowed, s.overflows = s.overflows, false
	r.forgetMisses(s.route.Charter.Prefix)
	if s.stuck == 0 {
		s.pause = firstPause
	} else {
		s.pause = min(2*s.pause, r.genesis.Timing.Reconcile.Std())
	}
}

// before returns a place just ahead of every revision under prefix.
func before(prefix proof.Prefix) proof.Ref { return proof.Ref{Block: prefix.First()} }
