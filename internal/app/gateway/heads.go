package gateway

import (
	"context"
	"sync"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
)

// querySpacing is the least time between two reads of one manifest. A read takes about a tenth of that
// in processor time, which bounds what a popular folder costs us and its cohort, and no reader notices the wait.
const querySpacing = 2 * time.Millisecond

// heads lets readers of one folder share a read of its manifest. A reader only ever joins
// a read that has yet to begin, so its answer is as fresh as one of its own would be.
type heads struct {
	open func(headKey) (*archive.Folder, error)

	mu sync.Mutex
	// next has a key while a read for it began under querySpacing ago. Its value is the read that will follow, if any.
	next map[headKey]*headRead
}

type headKey struct {
	archive *archive.Archive
	name    string
	terms
}

func (key headKey) open() (*archive.Folder, error) {
	open := func(ctx context.Context, o client.GetOptions) (*archive.Folder, error) {
		if archive.MayBeBucket(key.name) {
			return key.archive.OpenAny(ctx, key.name, o)
		}
		return key.archive.Open(ctx, key.name, o)
	}
	return readFirmly(context.Background(), key.terms, open, func(f *archive.Folder) *client.Block { return f.Block })
}

func newHeads(open func(headKey) (*archive.Folder, error)) *heads {
	return &heads{open: open, next: make(map[headKey]*headRead)}
}

// A headRead is one read of a manifest.
type headRead struct {
	done   chan struct{}
	folder *archive.Folder
	err    error
}

// join returns a read that begins no sooner than now.
func (h *heads) join(key headKey) *headRead {
	h.mu.Lock()
	defer h.mu.Unlock()
	read, recent := h.next[key]
	if read == nil {
		read = &headRead{done: make(chan struct{})}
		if h.next[key] = read; !recent {
			h.begin(key)
		}
	}
	return read
}

// begin starts the next read for a key, if anybody waits for one. The caller holds h.mu.
func (h *heads) begin(key headKey) {
	read := h.next[key]
	if read == nil {
		delete(h.next, key)
		return
	}
	h.next[key] = nil
	go func() {
		defer close(read.done)
		read.folder, read.err = h.open(key)
	}()
	time.AfterFunc(querySpacing, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.begin(key)
	})
}

// wait does not end early for a caller that has left, so the limit on connections also bounds the reads under way.
func (r *headRead) wait() (*archive.Folder, error) {
	<-r.done
	return r.folder, r.err
}
