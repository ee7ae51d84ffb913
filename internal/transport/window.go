package transport

import (
	"sync/atomic"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// windowBytes keeps a disk and a link busy. Beyond that, taking in requests
// would only move their queue into our memory, a block for each.
const windowBytes = 8 << 20

// A window bounds the bytes that one stream's calls hold: requests that are being
// handled, and replies that have yet to leave. While it is full the stream goes unread.
type window struct {
	held  atomic.Int64
	freed chan struct{}
}

func newWindow() *window { return &window{freed: make(chan struct{}, 1)} }

func (w *window) full() bool     { return w.held.Load() >= windowBytes }
func (w *window) take(bytes int) { w.held.Add(int64(bytes)) }

func (w *window) give(bytes int) {
	if w.held.Add(-int64(bytes))+int64(bytes) >= windowBytes {
		select {
		case w.freed <- struct{}{}:
		default:
		}
	}
}

func (w *window) await() {
	for w.full() {
		<-w.freed
	}
}

// weight returns the room that a job takes in the window until it has a reply.
// Most blocks are smaller than their readers allow for.
func (j *job) weight() int {
	var most uint32
	switch m := j.request.(type) {
	case *wire.Query:
		most = m.MaxBytes
	case *wire.Fetch:
		most = m.MaxBytes
	}
	return j.length + int(min(most, proof.MaxBlockBytes)/2)
}
