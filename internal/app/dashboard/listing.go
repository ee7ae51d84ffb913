package dashboard

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"
)

const (
	// maxListed bounds the peers that a page shows, and so asks.
	maxListed = 1000
	// A list is shown again for so many times as long as it took to make, so that visitors cannot keep the stewards busy.
	listRest    = 10
	listTimeout = time.Minute
)

// A listing is a page that shows one long list.
type listing[T any] struct {
	template string
	fetch    func() (T, error)

	mu    sync.Mutex
	page  listPage[T]
	until time.Time
}

type listPage[T any] struct {
	frame
	At     time.Time
	List   T
	Failed bool
}

func newListing[T any](ctx context.Context, d *dashboard, name string, fetch func(context.Context) (T, error)) *listing[T] {
	l := &listing[T]{template: name, fetch: func() (T, error) {
		ctx, cancel := context.WithTimeout(ctx, listTimeout)
		defer cancel()
		return fetch(ctx)
	}}
	l.page.frame = d.frame(strings.ToUpper(name[:1]) + name[1:])
	return l
}

func (l *listing[T]) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	page, status := l.latest(), http.StatusOK
	if page.Failed {
		status = http.StatusServiceUnavailable
	}
	render(w, status, l.template, page)
}

func (l *listing[T]) latest() listPage[T] {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p := &l.page; time.Now().After(l.until) {
		var err error
		p.At, p.Verdict = time.Now(), verdict{}
		p.List, err = l.fetch()
		rest := max(listRest*time.Since(p.At), surveySpacing)
		if p.Failed = err != nil; p.Failed {
			p.Verdict, rest = verdict{bad, "Could not find out", err.Error()}, rest/listRest
		}
		l.until = time.Now().Add(rest)
	}
	return l.page
}
