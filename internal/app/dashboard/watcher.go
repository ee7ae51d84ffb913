package dashboard

import (
	"context"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/peer"
)

const (
	// lingering is how many surveys follow the last visit. A dashboard that
	// nobody looks at costs the network nothing, and a crowd costs as much as one.
	lingering = 60
	maxPoints = 360

	surveyTimeout = 30 * time.Second
	// firstWait is how long a visitor waits for a survey before getting a page without one.
	firstWait = 2 * time.Second
)

// A watcher surveys the network for as long as somebody is looking.
type watcher struct {
	ctx    context.Context
	glance func(context.Context) (*client.Glance, error)
	peer   func() peer.Usage // may be nil
	every  time.Duration

	mu    sync.Mutex
	left  int           // surveys to go; zero if none is running
	first chan struct{} // closed after the first survey of a run
	seen  sight
}

// A sight is what a watcher has seen.
type sight struct {
	at      time.Time
	glance  *client.Glance // nil if the last survey failed, or there has been none lately
	err     error
	history []point
	usage   peer.Usage
	sending float64 // bytes a second, between the last two surveys
}

type point struct {
	at             time.Time
	backlog, stuck uint64
}

// look returns what has been seen, and keeps the surveys going.
func (w *watcher) look() sight {
	w.mu.Lock()
	if w.left == 0 {
		w.first, w.seen = make(chan struct{}), sight{history: w.seen.history}
		go w.run(sync.OnceFunc(func() { close(w.first) }))
	}
	w.left = lingering
	first := w.first
	w.mu.Unlock()

	select {
	case <-first:
	case <-time.After(firstWait):
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.seen
}

func (w *watcher) run(surveyed func()) {
	for {
		w.survey()
		surveyed()
		select {
		case <-w.ctx.Done():
			return
		case <-time.After(w.every):
		}
		w.mu.Lock()
		w.left--
		done := w.left == 0
		w.mu.Unlock()
		if done {
			return
		}
	}
}

func (w *watcher) survey() {
	ctx, cancel := context.WithTimeout(w.ctx, surveyTimeout)
	defer cancel()
	var next sight
	next.glance, next.err = w.glance(ctx)
	next.at = time.Now()
	if w.peer != nil {
		next.usage = w.peer()
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	last := w.seen
	if !last.at.IsZero() {
		next.sending = float64(next.usage.SentBytes-last.usage.SentBytes) / next.at.Sub(last.at).Seconds()
	}
	next.history = last.history
	if next.err == nil {
		kept := slices.Clone(last.history[max(len(last.history)+1-maxPoints, 0):])
		next.history = append(kept, point{next.at, next.glance.Status.Backlog, next.glance.Status.Stuck})
	}
	w.seen = next
}
