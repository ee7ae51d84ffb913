package gateway

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/proof"
)

// folders lists the folders of a collection.
func (g *gateway) folders(w http.ResponseWriter, r *http.Request) error {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		return notAllowed(w, "GET, HEAD")
	}
	a, err := g.archive(strings.TrimPrefix(r.URL.Path, foldersPrefix))
	if err != nil {
		return err
	}
	return g.logs.sendWritten(w, func(w http.ResponseWriter) error {
		list, err := g.list(w, r, a, r.URL.Query().Has("strict"))
		if err != nil || endedByCondition(w, r) {
			return err
		}
		return sendList(w, list.Folders, func(f archive.Summary) (any, error) {
			return map[string]any{"name": f.Name, "title": f.Title, "revision": f.Revision}, nil
		})
	})
}

// list returns the folders of an archive, and sets the headers that say how far to trust them.
func (g *gateway) list(w http.ResponseWriter, r *http.Request, a *archive.Archive, strict bool) (*archive.List, error) {
	list, err := g.lists.read(r.Context(), listKey{a, strict}, func() (*archive.List, error) { return a.List(r.Context(), strict) })
	if err != nil {
		return nil, err
	}
	w.Header()["Lanternpost-Fresh"] = truth[list.Fresh()]
	mark(w, list.Caveat(), slices.ContainsFunc(list.Folders, func(f archive.Summary) bool { return f.Undated }))
	return list, admit(r, list.Caveat(), proof.Revision{})
}

// lists makes one list for each key at a time. Those who wait meanwhile share the next,
// so each has an answer that was begun after it asked.
type lists[K comparable, L any] struct {
	mu     sync.Mutex
	queues map[K]*listQueue[L] // while anybody waits
}

type listKey struct {
	archive *archive.Archive
	strict  bool
}

type listQueue[L any] struct {
	waiting, begun int // guarded by lists.mu

	turn   chan struct{} // has an element while somebody has the turn, and guards the rest
	number int           // of the last list that was made, as begun counts them
	list   *L
	err    error
}

// read returns the list for a key. If it is this caller that must make it, it calls build, which must heed ctx.
func (l *lists[K, L]) read(ctx context.Context, key K, build func() (*L, error)) (*L, error) {
	q, before := l.join(key)
	defer l.leave(key, q)
	select {
	case q.turn <- struct{}{}:
		defer func() { <-q.turn }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if q.number > before {
		return q.list, q.err
	}
	l.mu.Lock()
	q.begun++
	number := q.begun
	l.mu.Unlock()
	q.number, q.list, q.err = 0, nil, nil // so that the last one is not kept while this one waits
	list, err := build()
	if ctx.Err() == nil { // or else it says nothing to the others
		q.number, q.list, q.err = number, list, err
	}
	return list, err
}

// join returns the queue for a list, and how many lists it has begun so far.
func (l *lists[K, L]) join(key K) (q *listQueue[L], begun int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.queues == nil {
		l.queues = make(map[K]*listQueue[L])
	}
	if q = l.queues[key]; q == nil {
		q = &listQueue[L]{turn: make(chan struct{}, 1)}
		l.queues[key] = q
	}
	q.waiting++
	return q, q.begun
}

func (l *lists[K, L]) leave(key K, q *listQueue[L]) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if q.waiting--; q.waiting == 0 {
		delete(l.queues, key)
	}
}

// sendList writes a JSON list one item at a time.
func sendList[T any](w http.ResponseWriter, items []T, describe func(T) (any, error)) error {
	w.Header().Set("Content-Type", "application/json")
	io.WriteString(w, "[")
	for i, item := range items {
		value, err := describe(item)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		if i > 0 {
			io.WriteString(w, ",")
		}
		text, _ := json.Marshal(value)
		w.Write(text)
	}
	io.WriteString(w, "]\n")
	return nil
}

func sendJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(value)
}
