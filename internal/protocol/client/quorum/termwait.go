package quorum

import (
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/flow"
)

// A term that is not open is asked again after firstLook, and then less and less often, down to once in lastLook.
const (
	firstLook = 10 * time.Millisecond
	lastLook  = 250 * time.Millisecond
)

// A termWait spaces out the writes that wait for one term to open. There may be hundreds, so they
// go in turn: the members are busy with their handover, and readers would feel a rush when it ends.
type termWait struct {
	mu    sync.Mutex
	turns int // since a write last ended
	next  time.Time
}

// turn returns the number of the turn that it gives the caller, from 1, or 0 if it is too soon.
func (tw *termWait) turn(now time.Time) int {
	tw.mu.Lock()
	defer tw.mu.Unlock()
	if now.Before(tw.next) {
		return 0
	}
	tw.turns++
	tw.next = now.Add(look(tw.turns))
	return tw.turns
}

// makeWay gives the place of a write that has had its answer to one that is waiting.
func (tw *termWait) makeWay() {
	tw.mu.Lock()
	defer tw.mu.Unlock()
	tw.turns, tw.next = 0, time.Time{}
}

func look(n int) time.Duration { return min(firstLook<<min(n, 10), lastLook) }

// awaitTurn returns when the write may ask its cohort again, by the newest route that any call has found.
func (w *write) awaitTurn() error {
	w.following = 0
	w.peers.Setbacks.Count(flow.TermNotOpen)
	for n := 0; ; n++ {
		if err := w.sleep(spread(min(look(n), lastLook/4), w.Change.ID[0])); err != nil {
			return err
		}
		if known := w.routes.get(w.block); known != nil && known.Charter.Term >= w.route.Charter.Term {
			w.route = known
		}
		turn := w.route.termWait.turn(w.link.Now())
		if turn%8 == 5 || turn > 0 && w.route.found() < w.genesis.Threshold {
			w.checkAddresses()
		}
		if turn > 0 {
			return nil
		}
	}
}
