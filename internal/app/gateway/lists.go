package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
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
	list, err := g.list(w, r, a)
	if err != nil {
		return err
	}
	return sendList(w, list.Folders, func(f archive.Summary) (any, error) {
		return map[string]any{"name": f.Name, "title": f.Title, "revision": f.Revision}, nil
	})
}

// list returns the folders of an archive on a request's terms, and sets the headers that say how far to trust them.
func (g *gateway) list(w http.ResponseWriter, r *http.Request, a *archive.Archive) (*archive.List, error) {
	list, err := g.lists.read(r.Context(), listKey{a, r.URL.Query().Has("strict")})
	if err != nil {
		return nil, err
	}
	h := w.Header()
	h["Lanternpost-Fresh"] = truth[list.Fresh()]
	h["Lanternpost-Anchored"] = truth[!slices.ContainsFunc(list.Folders, func(f archive.Summary) bool { return !f.Anchored })]
	h["Lanternpost-Forked"] = truth[slices.ContainsFunc(list.Folders, func(f archive.Summary) bool { return f.Forked })]
	markGap(w, list.AnyGap())
	return list, nil
}

// lists makes one list of a collection at a time. Those who wait meanwhile share the next,
// so each has an answer that was begun after it asked.
type lists struct {
	mu     sync.Mutex
	queues map[listKey]*listQueue // while anybody waits
}

type listKey struct {
	archive *archive.Archive
	strict  bool
}

type listQueue struct {
	waiting, begun int // guarded by lists.mu

	turn   chan struct{} // has an element while somebody has the turn, and guards the rest
	number int           // of the last list that was made, as begun counts them
	list   *archive.List
	err    error
}

func (l *lists) read(ctx context.Context, key listKey) (*archive.List, error) {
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
	list, err := key.archive.List(ctx, key.strict)
	if ctx.Err() == nil { // or else it says nothing to the others
		q.number, q.list, q.err = number, list, err
	}
	return list, err
}

// join returns the queue for a list, and how many lists it has begun so far.
func (l *lists) join(key listKey) (q *listQueue, begun int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if q = l.queues[key]; q == nil {
		q = &listQueue{turn: make(chan struct{}, 1)}
		l.queues[key] = q
	}
	q.waiting++
	return q, q.begun
}

func (l *lists) leave(key listKey, q *listQueue) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if q.waiting--; q.waiting == 0 {
		delete(l.queues, key)
	}
}

// serveLog lists a block's revisions with their proofs, newest first. It is the only way to get a tombstone's proof.
func serveLog(ctx context.Context, w http.ResponseWriter, c *client.Client, name string, t terms) error {
	history, err := c.Log(ctx, name)
	gap := errors.Is(err, client.ErrGap) || err == nil && history[0].ListGap
	markGap(w, gap)
	switch absent := errors.Is(err, client.ErrAbsent); {
	case err != nil && !absent:
		return err
	case !t.floor.IsZero() && (absent || t.floor.After(history[0].Revision)):
		return fmt.Errorf("%w: no member shows revision %v of %q, or a later one", client.ErrRefused, t.floor, name)
	case t.strict && (gap || !absent && !history[0].Fresh):
		return fmt.Errorf("%w: the cohort does not confirm that it can list every revision of %q", client.ErrRefused, name)
	case absent:
		return err
	}
	h := w.Header()
	h["Lanternpost-Fresh"] = truth[history[0].Fresh]
	h["Lanternpost-Anchored"] = truth[!slices.ContainsFunc(history, func(b *client.Block) bool { return !b.Anchored })]
	h["Lanternpost-Forked"] = truth[slices.ContainsFunc(history, func(b *client.Block) bool { return b.Forked })]
	type revision struct {
		Revision proof.Revision `json:"revision"`
		Proof    []byte         `json:"proof"`
	}
	return sendList(w, history, func(b *client.Block) (any, error) {
		file, err := b.Proof.MarshalBinary()
		return revision{b.Revision, file}, err
	})
}

// sendList sends a JSON list one item at a time, so that a slow reader holds no copy of it.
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
