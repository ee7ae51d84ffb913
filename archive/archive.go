package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

var (
	// ErrFormat reports a block that is not what an archive would have stored.
	ErrFormat = errors.New("not a stored folder")
	// ErrMismatch reports files that are not the ones a receipt names.
	ErrMismatch = errors.New("files do not match the receipt")
)

const (
	reservedPrefix = ".lanternpost/"
	attempts       = 4 // at one call, so that a handover does not end a long transfer

	// Transfers are bounded by their bytes, which bounds memory, and each counts
	// for a least amount, which bounds their number. How many of them are on the
	// line at once is for the client to decide, which measures it.
	windowBytes      = 12 << 20
	minTransferBytes = 192 << 10
)

// Blocks is one collection. A [*client.Client] is one.
type Blocks interface {
	Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error)
	Put(ctx context.Context, name string, data []byte, o client.PutOptions) (*client.Block, error)
	Log(ctx context.Context, name string) ([]*client.Block, error)
}

// An Archive is the folders in one collection. It is safe for concurrent use.
type Archive struct {
	blocks  Blocks
	timeout time.Duration
}

// New returns the archive in blocks. A timeout, unless it is zero, bounds each call for one block
// even while its bytes are moving. A whole transfer takes as long as its context allows.
func New(blocks Blocks, timeout time.Duration) *Archive { return &Archive{blocks, timeout} }

// Progress counts a transfer's bytes, and may be read while it runs.
type Progress struct {
	Total atomic.Int64 // in all the files
	Done  atomic.Int64 // of those, dealt with
	Moved atomic.Int64 // of those, sent or fetched: the rest were there already
}

// A share is one chunk's part in a Progress. On a slow line it is counted bit by bit.
type share struct {
	progress *Progress
	left     int64
}

// advance counts bytes as done, as far as the chunk has any left.
func (s *share) advance(bytes int) {
	n := min(int64(bytes), s.left)
	s.left -= n
	s.progress.Done.Add(n)
}

func (s *share) finish() { s.advance(int(s.left)) }

// persist runs f under a timeout, and again if the network could not answer.
func persist[T any](ctx context.Context, timeout time.Duration, f func(context.Context) (T, error)) (T, error) {
	for attempt := 1; ; attempt++ {
		limited, cancel := client.WithTimeout(ctx, timeout)
		result, err := f(limited)
		cancel()
		if attempt == attempts || !errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrUnknown) {
			return result, err
		}
		select {
		case <-ctx.Done():
			return result, err
		case <-time.After(time.Duration(attempt) * cmp.Or(timeout, client.DefaultTimeout) / 50):
		}
	}
}

// get makes one attempt, for callers that have no work which a refusal would waste.
func (a *Archive) get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error) {
	ctx, cancel := client.WithTimeout(ctx, a.timeout)
	defer cancel()
	return a.blocks.Get(ctx, name, o)
}

func (a *Archive) put(ctx context.Context, name string, data []byte, o client.PutOptions) (*client.Block, error) {
	return persist(ctx, a.timeout, func(ctx context.Context) (*client.Block, error) { return a.blocks.Put(ctx, name, data, o) })
}

func chunkName(hash proof.Hash) string { return reservedPrefix + "chunk/" + hash.String() }

func holds(b *client.Block, content proof.Hash) bool {
	return !b.Deleted && b.Proof.Proposal.Content == content
}

// chunk fetches the bytes that have a hash. A writer can put something else
// under a chunk's name, but that only adds a revision: the chunk is still there.
func (a *Archive) chunk(ctx context.Context, hash proof.Hash, progress func(bytes int)) ([]byte, error) {
	name := chunkName(hash)
	get := func(revision proof.Revision) (*client.Block, error) {
		return persist(ctx, a.timeout, func(ctx context.Context) (*client.Block, error) {
			return a.blocks.Get(ctx, name, client.GetOptions{Revision: revision, Progress: progress})
		})
	}
	newest, err := get(proof.Revision{})
	if err == nil && holds(newest, hash) {
		return newest.Data, nil
	} else if err != nil && !errors.Is(err, client.ErrAbsent) {
		return nil, err
	}
	gap := errors.Is(err, client.ErrGap)
	history, err := persist(ctx, a.timeout, func(ctx context.Context) ([]*client.Block, error) { return a.blocks.Log(ctx, name) })
	if err != nil && !errors.Is(err, client.ErrAbsent) {
		return nil, err
	}
	for _, b := range history {
		if !holds(b, hash) {
			continue
		}
		if b, err = get(b.Revision); err != nil {
			return nil, err
		} else if holds(b, hash) {
			return b.Data, nil
		}
	}
	// Not ErrAbsent: the folder is there, and a part of it cannot be had.
	if gap {
		return nil, fmt.Errorf("%w: chunk %v is missing; %w", client.ErrRefused, hash, client.ErrGap)
	}
	return nil, fmt.Errorf("%w: chunk %v is missing", client.ErrRefused, hash)
}

// transfers runs many transfers of chunks at once, until one fails.
type transfers struct {
	*errgroup.Group
	ctx    context.Context
	window *semaphore.Weighted
}

func newWindow() *semaphore.Weighted { return semaphore.NewWeighted(windowBytes) }

func newTransfers(ctx context.Context, window *semaphore.Weighted) transfers {
	group, ctx := errgroup.WithContext(ctx)
	return transfers{group, ctx, window}
}

// start waits for room for size bytes, then runs f in the background.
func (t transfers) start(size int64, f func(context.Context) error) error {
	weight := max(size, minTransferBytes)
	if t.window.Acquire(t.ctx, weight) != nil {
		return context.Cause(t.ctx)
	}
	t.Go(func() error {
		defer t.window.Release(weight)
		return f(t.ctx)
	})
	return nil
}

// finish waits for every transfer, which it abandons if err is set, and returns the first error.
func (t transfers) finish(err error) error {
	t.Go(func() error { return err })
	return t.Wait()
}
