// Package spare keeps a cohort's blocks alive while the ledger fills none of its seats. journal/spare-copies.md has the reasons.
//
// A cohort is stuck while fewer than t of its members have an open term, be it that the stewards are down or that they
// replace nobody. Once that has lasted as long as they take to unseat a silent peer, its blocks are kept on t+1 peers: the
// members that are left, and then the first of its hosts that answer and have room. Every peer draws the same hosts from its directory.
//
// Whoever holds the blocks calls the roll, and asks the next hosts to make up any shortfall. But nobody takes another's word.
// A host calls the roll for itself, and copies only if those ahead of it are too few, and only what it has pulled and verified.
// It then watches the cohort like any holder, so spares are made again when their hosts die too.
//
// A spare copy has no vote and confirms nothing. It is a stray like any other, so package release
// offers it to the cohort, obeys orders to prune it, and drops it against receipts.
package spare

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/base/codec"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/core"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/fetch"
	"lanternpost.org/lanternpost/internal/protocol/peer/repair/reconcile"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const (
	// maxWatched is all of a peer's seats, and as many other cohorts. A usual peer is a host of some 160.
	maxWatched = 2 * wire.MaxSeats
	hostedNote = "repair/spares"
)

// A Keeper is one peer's part in that, as a member and as a host.
type Keeper struct {
	*core.Core
	reconciler *reconcile.Reconciler
	fetcher    *fetch.Fetcher

	// These are the Watch job's own.
	looked time.Time               // when it last saw which seats are open
	silent map[proof.Key]time.Time // when each peer last failed to answer a roll call
	saved  []byte                  // the hosted cohorts as the store has them; nil until read

	mu      sync.Mutex
	watched []*watch
}

// A watch is what the peer knows of a cohort that may be stuck.
type watch struct {
	prefix proof.Prefix
	asked  map[proof.Key]time.Time // since when each peer has been expected to be copying; the Watch job's own
	pass   pass                    // the Spare job's own

	// The rest needs the Keeper's lock.
	due time.Time // of the next roll call, which nothing that others send brings forward
	state
}

// The zero state is that of a cohort that needs nothing of this peer. Its watch ends when it is due, unless there is a new doubt.
type state struct {
	doubted    bool
	stuckSince time.Time // zero until it has been seen to be
	stuck      bool      // for long enough
	hosts      bool      // the peer has no seat there, and holds some of its bytes
	noRoom     bool      // the peer is needed as a host, and the blocks do not fit
	duty       *duty     // nil unless the peer has copying to do
}

// New returns a Keeper.
func New(c *core.Core, reconciler *reconcile.Reconciler, fetcher *fetch.Fetcher) *Keeper {
	return &Keeper{Core: c, reconciler: reconciler, fetcher: fetcher, silent: make(map[proof.Key]time.Time)}
}

// wantedHolders is one more than t, so that no single absence causes any copying.
func (r *Keeper) wantedHolders() int { return min(r.Genesis.Threshold+1, r.Genesis.CohortSize) }

// period is the time between two roll calls of one cohort.
func (r *Keeper) period() time.Duration { return r.Genesis.Timing.Reconcile.Std() / 2 }

// Doubt says that a block's cohort may be stuck. Watch soon finds out.
func (r *Keeper) Doubt(block proof.BlockID) { r.watch(r.Directory.Prefix(block), false) }

// watch returns the watch on a cohort, or nil if there are too many. One that others have long found stuck needs no more waiting.
func (r *Keeper) watch(prefix proof.Prefix, longStuck bool) *watch {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.watched, func(w *watch) bool { return w.prefix == prefix })
	if i < 0 && len(r.watched) == maxWatched {
		return nil
	} else if i < 0 {
		i, r.watched = len(r.watched), append(r.watched, &watch{prefix: prefix, asked: make(map[proof.Key]time.Time), due: r.Now()})
		r.Alarms.Watch.Raise()
	}
	w := r.watched[i]
	if w.doubted = true; longStuck && !w.stuck {
		w.stuckSince = r.Now().Add(-r.Genesis.Timing.Silence.Std())
	}
	return w
}

func (r *Keeper) forget(w *watch) {
	clear(w.asked)
	r.update(func() { w.state = state{} })
}

func (r *Keeper) update(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

// IsStuck reports whether a cohort has long been without t open members. Nobody is then expected back, so stand-ins must fetch.
func (r *Keeper) IsStuck(prefix proof.Prefix) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.watched, func(w *watch) bool { return w.stuck && w.prefix == prefix })
}

// Hosted returns the stuck cohorts of whose blocks the peer keeps spare copies.
func (r *Keeper) Hosted() (cohorts []proof.Prefix) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, w := range r.watched {
		if w.hosts {
			cohorts = append(cohorts, w.prefix)
		}
	}
	return cohorts
}

// ServeKeepSpare has the peer look for itself whether it is needed. Anybody may ask, since that is all that a request can bring about.
func (r *Keeper) ServeKeepSpare(m *wire.KeepSpare) (*wire.Done, error) {
	c := r.cohortOf(m.Block)
	switch {
	case !r.isAmong(r.hostsOf(c)) || r.Leaving():
		return nil, fmt.Errorf("%w: this peer is no host of that cohort", wire.ErrForbidden)
	case !r.fits(0, 1):
		return nil, wire.ErrFull
	}
	w, noRoom := r.watch(c.prefix, true), true
	if w != nil {
		r.update(func() { noRoom = w.noRoom })
	}
	if noRoom {
		return nil, wire.ErrFull
	}
	return new(wire.Done), nil
}

// ServeHosts tells a reader who may have spare copies.
func (r *Keeper) ServeHosts(m *wire.AskHosts) *wire.Hosts {
	return &wire.Hosts{Peers: r.hostsOf(r.cohortOf(m.Block))}
}

// A cohort is as the directory lists it. Its term is zero if the peer has no directory.
type cohort struct {
	prefix  proof.Prefix
	term    proof.Term
	members []proof.Contact
}

func (r *Keeper) cohortOf(block proof.BlockID) cohort {
	members, term := r.Directory.Cohort(block)
	return cohort{r.Directory.Prefix(block), term, members}
}

// hostsOf returns a cohort's hosts in order, without its members.
func (r *Keeper) hostsOf(c cohort) []proof.Contact {
	return slices.DeleteFunc(r.Directory.Hosts(c.prefix, c.term), func(host proof.Contact) bool {
		return slices.ContainsFunc(c.members, func(m proof.Contact) bool { return m.ID == host.ID })
	})
}

func (r *Keeper) isSelf(c proof.Contact) bool        { return c.ID == r.Self }
func (r *Keeper) isAmong(peers []proof.Contact) bool { return slices.ContainsFunc(peers, r.isSelf) }

type prefixes []proof.Prefix

func (l *prefixes) Code(c *codec.Coder) { codec.List(c, (*[]proof.Prefix)(l), maxWatched) }

// loadHosted watches again the cohorts that the peer was a host of before it restarted. It may be their only holder.
func (r *Keeper) loadHosted() error {
	if r.saved != nil {
		return nil
	}
	note, err := r.Store.Note(hostedNote)
	if err != nil && !core.Gone(err) {
		return err
	}
	var list prefixes
	if codec.Decode(note, &list) != nil {
		list = nil // the copies stay, and are still counted by others and offered
	}
	for _, prefix := range list {
		if w := r.watch(prefix, true); w != nil {
			r.update(func() { w.hosts = true })
		}
	}
	r.saved = codec.Encode(&list)
	return nil
}

// saveHosted tries once to write each change.
func (r *Keeper) saveHosted() error {
	list := prefixes(r.Hosted())
	note := codec.Encode(&list)
	if bytes.Equal(note, r.saved) {
		return nil
	}
	r.saved = note
	return cmp.Or(r.Store.SetNote(hostedNote, note), r.Store.Sync())
}
