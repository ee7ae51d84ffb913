package client

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/catalogue"
	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const (
	// watchPause is the rest between two rounds of questions.
	watchPause = 500 * time.Millisecond
	// watchPatience is how long a cohort may be unconfirmed before a watcher is told, which is longer than a usual handover.
	watchPatience = 5 * time.Second
)

// Watch yields every block whose name has a prefix, and then each block again whenever it is written or deleted, until ctx ends.
// It never goes back to an older revision, but may skip one that is soon replaced. There is no order between blocks.
//
// It misses no saved write, however slowly it is read. If some cohort has been out of reach for a few seconds, or has
// a gap, it yields a [Caveat] once, and goes on. Any other error is the last thing that it yields.
//
// It asks every cohort twice a second, and keeps every name in memory. Its entries are as trustworthy as those of [Client.List].
func (c *Client) Watch(ctx context.Context, prefix string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		if len(prefix) > proof.MaxNameBytes {
			yield(Entry{}, fmt.Errorf("watch: %w: a name has at most %d bytes", ErrBadInput, proof.MaxNameBytes))
			return
		}
		w := &watch{known: make(map[string]wire.Named), news: make(map[string]wire.Named), cohorts: make(map[proof.Prefix]*watched)}
		var told Caveat
		for confirmedAt := time.Now(); ; {
			s := c.newListing(ctx, ListOptions{Prefix: prefix})
			s.instead = func(route *wire.Route) bool { return w.follow(s, route) }
			if _ = s.run(); !s.caveat.Unconfirmed {
				confirmedAt = time.Now()
			}
			for _, name := range slices.Sorted(maps.Keys(w.news)) {
				if b := w.news[name]; !yield(entryOf(b), nil) {
					return
				}
			}
			clear(w.news)
			caveat := Caveat{Unconfirmed: s.caveat.Unconfirmed && time.Since(confirmedAt) > watchPatience, Gap: s.doubts().Gap}
			if told.And(caveat) != told && ctx.Err() == nil && !yield(Entry{}, caveat) {
				return
			}
			told = caveat
			select {
			case <-time.After(watchPause):
			case <-ctx.Done():
				yield(Entry{}, context.Cause(ctx))
				return
			}
		}
	}
}

type watch struct {
	mu      sync.Mutex
	known   map[string]wire.Named
	news    map[string]wire.Named // yet to be yielded
	cohorts map[proof.Prefix]*watched
}

// A watched is one term of one cohort.
type watched struct {
	sync.Mutex
	term   proof.Term
	cursor catalogue.Cursor
	listed bool // since the last break in following it
}

// follow reports whether the watch has all that a cohort has saved.
func (w *watch) follow(s *sweep, route *wire.Route) bool {
	cohort, genesis := w.cohortOf(route), s.client.network.verifier.Genesis()
	cohort.Lock()
	defer cohort.Unlock()
	link, end := s.client.network.link(s.ctx)
	defer end()
	request := wire.ListChanges{Collection: s.client.collection, Prefix: s.prefix}
	followed, unbroken := cohort.cursor.Follow(link, genesis, route, request, func(claims []wire.Named) bool { return w.settle(s, claims) })
	if cohort.listed = cohort.listed && unbroken >= genesis.Threshold; cohort.listed || followed < genesis.Threshold {
		return cohort.listed
	}
	for after := ""; !cohort.listed; {
		page := s.ask(route, after, wire.MaxNames)
		if w.learn(page.Blocks...); !page.Confirmed {
			return false
		}
		after, cohort.listed = page.Through, page.Through == ""
	}
	return true
}

func (w *watch) cohortOf(route *wire.Route) *watched {
	w.mu.Lock()
	defer w.mu.Unlock()
	ch := &route.Charter
	if known := w.cohorts[ch.Prefix]; known == nil || known.term != ch.Term {
		w.cohorts[ch.Prefix] = &watched{term: ch.Term}
	}
	return w.cohorts[ch.Prefix]
}

// settle reads the blocks of which one member claims news, and stops at a claim that is not borne out.
func (w *watch) settle(s *sweep, claims []wire.Named) bool {
	w.mu.Lock()
	claims = slices.DeleteFunc(claims, func(b wire.Named) bool { return !b.Revision.After(w.known[b.Name].Revision) })
	w.mu.Unlock()
	var doubted atomic.Bool
	concurrently(len(claims), func(i int) {
		if !doubted.Load() {
			proven := s.read(claims[i].Name)
			w.learn(proven)
			doubted.CompareAndSwap(false, claims[i].Revision.After(proven.Revision))
		}
	})
	return !doubted.Load()
}

// learn takes true revisions. A tombstone is news only for a block that has been seen alive.
func (w *watch) learn(blocks ...wire.Named) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, b := range blocks {
		if old, seen := w.known[b.Name]; b.Revision.After(old.Revision) {
			if w.known[b.Name] = b; !b.Deleted || seen && !old.Deleted {
				w.news[b.Name] = b
			}
		}
	}
}
