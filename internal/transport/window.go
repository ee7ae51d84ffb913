package transport

import (
	"sync/atomic"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

const (
	// windowBytes keeps a disk and a link busy. Beyond that, taking in requests
	// would only move their queue into our memory, a block for each.
	windowBytes = 8 << 20
	// A refusal comes too late for the requests that were read meanwhile. So, as in TCP's slow
	// start, firstWrites are read at once, and one more for each that has been accepted since the last refusal.
	firstWrites = 8
)

// A window bounds what one stream's calls hold: requests that are being handled,
// and replies that have yet to leave. While it is full the stream goes unread.
type window struct {
	calls, bytes atomic.Int64
	accepted     atomic.Int64 // writes, in a row
	refusals     atomic.Int64 // likewise
	class        wire.Class
	freed        chan struct{}
}

func newWindow(class wire.Class) *window { return &window{class: class, freed: make(chan struct{}, 1)} }

func (w *window) full() bool {
	return w.bytes.Load() >= windowBytes || w.class == wire.Write && w.calls.Load() >= firstWrites+w.accepted.Load()
}

func (w *window) take(l load) {
	w.calls.Add(int64(l.calls))
	w.bytes.Add(int64(l.bytes))
}

func (w *window) give(l load) {
	w.take(load{-l.calls, -l.bytes})
	select {
	case w.freed <- struct{}{}:
	default:
	}
}

// await returns once there is room, or reports false if the node has closed and will serve no more.
func (w *window) await(closed <-chan struct{}) bool {
	for w.full() {
		select {
		case <-w.freed:
		case <-closed:
			return false
		}
	}
	return true
}

// weight returns the room that a job takes in the window until it has a reply.
// Most blocks are smaller than their readers allow for.
func (j *job) weight() load {
	var most uint32
	switch m := j.request.(type) {
	case *wire.Query:
		most = m.MaxBytes
	case *wire.Fetch:
		most = m.MaxBytes
	}
	return load{calls: 1, bytes: j.length + int(min(most, proof.MaxBlockBytes)/2)}
}
