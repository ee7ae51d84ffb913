package archive

import (
	"context"
	"sync/atomic"
)

type hurryKey struct{}

// Hurry returns a context for a caller who has nothing to lose by a refusal, and would rather have that than wait an outage out.
// A chunk is then given up in the time of about two calls. After relax, reads are as patient as in any transfer.
func Hurry(ctx context.Context) (_ context.Context, relax func()) {
	relaxed := new(atomic.Bool)
	return context.WithValue(ctx, hurryKey{}, relaxed), func() { relaxed.Store(true) }
}

func hurried(ctx context.Context) bool {
	relaxed, ok := ctx.Value(hurryKey{}).(*atomic.Bool)
	return ok && !relaxed.Load()
}
