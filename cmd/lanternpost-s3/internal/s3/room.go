package s3

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/versity/versitygw/s3err"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

const (
	// usageLife is how long the stewards' count is used before they are asked again.
	usageLife = time.Second
	// recountWait is how long an upload waits for a count that has those before it. One takes up to 12 s on the timers that ship.
	recountWait = 20 * time.Second
	// Large uploads leave one part in spareShare of the quota, up to maxSpareBytes, so that a tool can still write its lock.
	spareShare, maxSpareBytes = 50, 64 << 20
	// An upload that would take over one part in doubtShare of what is left waits for a count that is newer than itself, since other
	// writers may just have taken that room. A smaller one does not, or every part and every pack would wait for seconds.
	doubtShare = 10
)

// A room admits large uploads only if they fit in the quota. One that failed half way would keep its space for the whole retention.
type room struct {
	ask func(context.Context) (client.Usage, error)

	mu        sync.Mutex
	usage     client.Usage // zero if the stewards did not answer; the members enforce the quota in any case
	askedAt   time.Time
	uncounted []*admitted
}

type admitted struct {
	bytes int64
	ended time.Time // zero while it runs
}

// admit returns the function to call when an upload of so many bytes has ended, or refuses it.
func (r *room) admit(ctx context.Context, bytes int64) (end func(), _ error) {
	if bytes <= proof.MaxBlockBytes {
		return func() {}, nil
	}
	for began := time.Now(); ; time.Sleep(usageLife / 4) {
		if end, err := r.try(ctx, bytes, began); end != nil || err != nil {
			return end, err
		} else if ctx.Err() != nil || time.Since(began) > recountWait+usageLife {
			return nil, s3err.APIError{Code: "SlowDown", Description: "Other uploads may take all that is left of the quota. Try again when they have ended.", HTTPStatusCode: http.StatusServiceUnavailable}
		}
	}
}

// try returns neither result if the answer depends on uploads that the stewards have yet to count.
func (r *room) try(ctx context.Context, bytes int64, began time.Time) (end func(), _ error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.askedAt) > usageLife {
		r.usage, _ = r.ask(ctx)
		r.askedAt = time.Now()
	}
	u := r.usage
	r.uncounted = slices.DeleteFunc(r.uncounted, func(a *admitted) bool { return !a.ended.IsZero() && (a.ended.Before(u.AsOf) || u.QuotaBytes == 0) })
	if u.QuotaBytes > 0 {
		left := u.QuotaBytes - u.Bytes - min(u.QuotaBytes/spareShare, maxSpareBytes)
		if bytes > left {
			return nil, s3err.APIError{Code: "QuotaExceeded", HTTPStatusCode: http.StatusForbidden, Description: fmt.Sprintf(
				"This would take the collection over its quota, so nothing was stored: it needs %s, and %s are left.", humanize.Bytes(uint64(bytes)), humanize.Bytes(uint64(max(left, 0))))}
		}
		for _, a := range r.uncounted {
			left -= a.bytes
		}
		if bytes > left || bytes > left/doubtShare && u.AsOf.Before(began) && time.Since(began) < recountWait {
			return nil, nil
		}
	}
	a := &admitted{bytes: bytes}
	r.uncounted = append(r.uncounted, a)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		a.ended = time.Now()
	}, nil
}
