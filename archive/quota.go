package archive

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// A QuotaError reports an Add that would not fit in the collection's quota. Nothing was written. It is also [client.ErrForbidden].
type QuotaError struct {
	client.Usage
	NeededBytes int64 // after compression, without what is there already
}

func (e *QuotaError) Error() string {
	size := func(bytes int64) string { return humanize.Bytes(uint64(max(bytes, 0))) }
	return fmt.Sprintf("this would take the collection over its quota, so nothing was uploaded: it needs %s, and %s of %s are left",
		size(e.NeededBytes), size(e.QuotaBytes-e.Bytes), size(e.QuotaBytes))
}

func (e *QuotaError) Unwrap() error { return client.ErrForbidden }

const (
	// listBytes is the most that a label counts against a quota.
	listBytes = proof.MaxNameBytes + client.RevisionOverheadBytes

	// The stewards' count lacks what was written just before, as by the last Add of a script.
	// That is taken to have come at no more than fastestUpload bytes a second, which is 1 Gbit/s.
	fastestUpload = 125 << 20
	// recountWait allows for a new count on the timers that ship, which takes up to 12 s in a network of a few hundred peers.
	recountWait, recountPause = 20 * time.Second, 250 * time.Millisecond
	// An Add of less than one part in smallShare of the quota waits for no new count. If it fails, the collection was as good as full.
	smallShare = 50
)

// A room is what an Add has heard about the quota.
type room struct {
	client.Usage
	unknown error // why it has heard nothing
	since   time.Time
}

func (a *Archive) askRoom(ctx context.Context) (r room) {
	if r.since = time.Now(); a.usage != nil {
		r.Usage, r.unknown = a.usage(ctx)
	}
	return r
}

// fits reports whether so many bytes would leave the collection writable. Writes that are tried twice count twice, so it adds a hundredth.
func (r room) fits(bytes int64) bool {
	return r.QuotaBytes == 0 || bytes+bytes/100 < r.QuotaBytes-r.Bytes
}

// mayMislead reports whether the count is so old that what it lacks could decide whether so many bytes fit.
func (r room) mayMislead(bytes int64) bool {
	lag := r.since.Sub(r.AsOf)
	return lag > 0 && lag < recountWait && bytes > r.QuotaBytes/smallShare && !r.fits(bytes+int64(lag.Seconds()*fastestUpload))
}

// mostNeeded returns more than a tree can count against a quota. An entry may have a long path, or a chunk and a list of its own.
func mostNeeded(tree Counts) int64 {
	return tree.Bytes + tree.Bytes/32 + (tree.Files+tree.FoldersAndLinks)*2*maxPathBytes + maxManifestBytes + listBytes
}

// checkRoom refuses an Add that would not fit. Weigh goes through the whole tree to find out what it needs, so it is called only in doubt.
// It returns what the quota has to spare.
func (a *Archive) checkRoom(ctx context.Context, r room, tree Counts, weigh func() (int64, error)) (*slack, error) {
	if most := mostNeeded(tree); r.fits(most) && !r.mayMislead(most) {
		return r.slack(most, false), nil
	}
	needed, err := weigh()
	if err != nil || needed == 0 {
		return r.slack(0, true), err
	}
	// A refusal waits for a new count too, if it is the count that stands in the way: something may just have been pruned.
	for needed < r.QuotaBytes && r.mayMislead(needed) && time.Since(r.since) < recountWait {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(recountPause):
		}
		if newer := a.askRoom(ctx); newer.unknown == nil {
			r.Usage = newer.Usage
		}
	}
	if !r.fits(needed) {
		return nil, &QuotaError{r.Usage, needed}
	}
	return r.slack(needed, true), nil
}

// A slack is what an Add may spend on writing a chunk under several names at once, each of which counts against the quota.
type slack struct {
	bytes atomic.Int64
	tight bool // the tree may fit only because some of it is there already
}

// slack gives half of what the Add would leave, so that the collection stays writable.
func (r room) slack(needed int64, tight bool) *slack {
	s := &slack{tight: tight}
	if s.bytes.Store((r.QuotaBytes - r.Bytes - needed - needed/100) / 2); r.QuotaBytes == 0 {
		s.bytes.Store(math.MaxInt64)
	}
	return s
}

// spend reports whether so many bytes were left. Once it has said no, it always does.
func (s *slack) spend(bytes int64) bool { return s.bytes.Add(-bytes) >= 0 }

// patience is how long to wait for a write that already counts, before making another. It is zero while every write
// that can be under way could count twice. A minute is over twice what a cohort takes to go on without three members.
func (s *slack) patience() time.Duration {
	if s.bytes.Load() >= windowBytes {
		return 0
	}
	return time.Minute
}
