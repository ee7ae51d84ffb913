package rpc

import (
	"context"
	"sync/atomic"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/proof"
)

// A Tracer is told what one task asks, and when it waits. The lab uses it to say where a call's time went.
// It must be safe for concurrent use, and must not block.
type Tracer interface {
	// Asked returns the function to call with the request's answer, or nil. That must not keep the answer's bytes.
	Asked(to proof.Key, request wire.Message) func(Answer)
	// Waiting says that the task has begun, or ceased, to wait for an answer.
	Waiting(bool)
}

type tracerKey struct{}

// WithTracer returns a context whose first [Line] tells t what it does. Later ones are for side work, such as a diagnosis.
func WithTracer(ctx context.Context, t Tracer) context.Context {
	slot := new(atomic.Pointer[Tracer])
	slot.Store(&t)
	return context.WithValue(ctx, tracerKey{}, slot)
}

// takeTracer returns nil if ctx has none left.
func takeTracer(ctx context.Context) Tracer {
	if slot, ok := ctx.Value(tracerKey{}).(*atomic.Pointer[Tracer]); ok {
		if t := slot.Swap(nil); t != nil {
			return *t
		}
	}
	return nil
}
