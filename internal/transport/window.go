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
	// A refusal comes too late for the requests that were read meanwhile. So only
	// trialCalls writes are read at once, until one has been accepted.
	trialCalls = 8
)

// A window bounds what one stream's calls hold: requests that are being handled,
// and replies that have yet to leave. While it is full the stream goes unread.
type window struct {
	calls, bytes atomic.Int64
	refusals     atomic.Int64 // of writes, in a row
	freed        chan struct{}
}

func newWindow(class wire.Class) *window {
	w := &window{freed: make(chan struct{}, 1)}
	if class == wire.Write {
		w.refusals.Store(1) // so that a new stream is no better than one just refused
	}
	return w
}

func (w *window) full() bool {
	return w.bytes.Load() >= windowBytes || w.refusals.Load() > 0 && w.calls.Load() >= trialCalls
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

func (w *window) await() {
	for w.full() {
		<-w.freed
	}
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
