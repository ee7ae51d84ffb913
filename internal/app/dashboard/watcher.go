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
	maxPoints = 360

	// surveySpacing is the least time between the starts of two surveys, which bounds what a crowd of visitors costs.
	surveySpacing = time.Second
	// surveyTimeout keeps an answer within the ten seconds that Prometheus allows a scrape by default.
	surveyTimeout = 8 * time.Second
)

// A watcher surveys the network when somebody looks. Each visitor gets a survey that
// began after the visit did, so what was well a moment ago is never shown as well now.
type watcher struct {
	ctx    context.Context
	glance func(context.Context) (*client.Status, error)
	peer   func() peer.Usage // may be nil

	mu      sync.Mutex
	running *round // the latest to have begun
	next    *round // the one that visitors are gathering for, if any
}

// A round is one survey, shared by all who came before it began.
type round struct {
	began time.Time
	done  chan struct{}
	seen  snapshot
}

// A snapshot is what a watcher has seen.
type snapshot struct {
	at      time.Time
	status  *client.Status // nil if the survey failed
	history []point
	usage   peer.Usage
	sending float64 // bytes a second, between the last two surveys
}

type point struct {
	at             time.Time
	backlog, stuck uint64
}

// look returns the result of the next survey to begin.
func (w *watcher) look() snapshot {
	w.mu.Lock()
	if w.next == nil {
		w.next = &round{done: make(chan struct{})}
		go w.run(w.next, w.running)
	}
	next := w.next
	w.mu.Unlock()
	<-next.done
	return next.seen
}

func (w *watcher) run(r, previous *round) {
	var last snapshot
	if previous != nil {
		<-previous.done
		time.Sleep(time.Until(previous.began.Add(surveySpacing)))
		last = previous.seen
	}
	w.mu.Lock()
	w.running, w.next, r.began = r, nil, time.Now()
	w.mu.Unlock()
	r.seen = w.survey(last)
	close(r.done)
}

func (w *watcher) survey(last snapshot) snapshot {
	ctx, cancel := context.WithTimeout(w.ctx, surveyTimeout)
	defer cancel()
	next := snapshot{history: last.history}
	next.status, _ = w.glance(ctx) // it fails only if nobody answers, and the verdict says so
	next.at = time.Now()
	if w.peer != nil {
		next.usage = w.peer()
	}
	if !last.at.IsZero() {
		next.sending = float64(next.usage.SentBytes-last.usage.SentBytes) / next.at.Sub(last.at).Seconds()
	}
	if next.status != nil {
		kept := slices.Clone(last.history[max(len(last.history)+1-maxPoints, 0):])
		next.history = append(kept, point{next.at, next.status.Backlog, next.status.Stuck})
	}
	return next
}
