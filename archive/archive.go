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
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

var (
	// ErrFormat reports a block that is not what an archive would have stored.
	ErrFormat = errors.New("not a stored folder")
	// ErrNewerFormat reports a folder that a later release has stored. It is also ErrFormat.
	ErrNewerFormat = fmt.Errorf("%w that this program can read: it has a newer format, so upgrade", ErrFormat)
	// ErrWouldReplace reports a write that would hide what its name holds behind something of another kind, or behind nothing.
	// Nothing was written. It is also [client.ErrBadInput].
	ErrWouldReplace = fmt.Errorf("%w: nothing was written", client.ErrBadInput)
	// ErrMismatch reports files that are not the ones a receipt names.
	ErrMismatch = errors.New("files do not match the receipt")
)

const (
	reservedPrefix = record.ReservedPrefix
	attempts       = 4 // at one call, so that a handover does not end a long transfer

	// Transfers are bounded by their plain bytes, which bounds memory, and each counts
	// for a least amount, which bounds their number. How many of them are on the
	// line at once is for the client to decide, which measures it.
	windowBytes      = 24 << 20
	minTransferBytes = 192 << 10
)

// A collection is where blocks are kept. A [*client.Client] is one.
type collection interface {
	Collection() proof.Key
	Floor(name string) (proof.Revision, error)
	Get(ctx context.Context, name string, o client.GetOptions) (*client.Block, error)
	Put(ctx context.Context, name string, data []byte, o client.PutOptions) (*client.Block, error)
	Log(ctx context.Context, name string) ([]*client.Block, error)
	List(ctx context.Context, o client.ListOptions) (*client.Listing, error)
}

type unhidden struct{ *client.Client }

func (u unhidden) Log(ctx context.Context, name string) ([]*client.Block, error) {
	return u.LogWith(ctx, name, client.LogOptions{Hidden: true})
}

// An Archive is the folders in one collection. It is safe for concurrent use.
type Archive struct {
	// Cache, if it is set before the first call, keeps the chunks that are read.
	Cache *Cache
	// TrustListing lets [Archive.Reclaim] erase chunks whose users only a listing can find, as are all that an earlier release stored. It is
	// off because a listing that lacks a copy of a manifest would cost that its files. Set it if there are no such copies. See journal/freeing-space.md.
	TrustListing bool

	blocks        collection                                  // for manifests
	chunks        collection                                  // the same, but without floors
	unhidden      collection                                  // the same again, but its logs have what is hidden too; it may be nil
	usage         func(context.Context) (client.Usage, error) // nil if there can be no quota
	locator       func() Locator                              // nil if holders cannot be asked
	timeout       time.Duration
	reads, writes pace
	contents      *semaphore.Weighted // the window that the uploads of all objects share
	caller        *client.Client      // says which caveats are errors; if it is nil, none are
}

// New returns the archive in a client's collection. A timeout, unless it is zero, bounds each call for one
// block even while its bytes are moving. A whole transfer takes as long as its context allows.
func New(c *client.Client, timeout time.Duration) *Archive {
	blocks := c.AllowCaveats()
	return &Archive{blocks: blocks, chunks: blocks.WithoutFloors(), unhidden: unhidden{blocks.WithoutFloors()}, usage: c.Usage, timeout: timeout, caller: c,
		locator: func() Locator { return c.Locator() }, contents: semaphore.NewWeighted(2 * windowBytes)}
}

// heed returns the error, if any, that goes beside an answer with that caveat.
func (a *Archive) heed(caveat client.Caveat) error {
	if a.caller == nil {
		return nil
	}
	return a.caller.Heed(caveat)
}

func (a *Archive) mayWrite(ctx context.Context, name string) error {
	if a.caller == nil {
		return nil
	}
	return a.caller.MayWrite(ctx, name)
}

// Progress counts a transfer's bytes before compression, and may be read while it runs.
type Progress struct {
	Total atomic.Int64 // in all the files
	Done  atomic.Int64 // of those, dealt with
	Moved atomic.Int64 // of those, sent or fetched: the rest were there already

	Diverted atomic.Int64 // how many chunks were saved in another cohort, because the first was stalled
	// Unmended is how many chunks were saved over a revision that few members hold, and that has other bytes for them,
	// as when another release has compressed it. If that revision is lost it stays so, though no file lacks anything.
	Unmended atomic.Int64

	owesCheck atomic.Bool // see [AddOptions.oweCheck]
}

// A share is one chunk's part in a Progress. On a slow line it is counted bit by bit.
type share struct {
	progress *Progress
	size     int64
	counted  atomic.Int64
}

// advance counts bytes as done, as far as the chunk has any left.
func (s *share) advance(bytes int) {
	counted := s.counted.Add(int64(bytes))
	s.progress.Done.Add(min(counted, s.size) - min(counted-int64(bytes), s.size))
}

func (s *share) finish() { s.advance(int(s.size)) }

// passing reports whether a call failed only because the network could not answer it just then.
func passing(err error) bool {
	return errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrUnknown)
}

// pause waits after the attempt'th failure of a call, and reports whether ctx still allows another.
func (a *Archive) pause(ctx context.Context, attempt int) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(time.Duration(attempt) * cmp.Or(a.timeout, client.DefaultTimeout) / 50):
		return true
	}
}

// persist runs f, and again if the network could not answer. A caller in a hurry gets no more attempts after the time of one call.
func (a *Archive) persist(ctx context.Context, f func() error) error {
	late := time.Now().Add(cmp.Or(a.timeout, client.DefaultTimeout))
	for attempt := 1; ; attempt++ {
		if err := f(); attempt == attempts || !passing(err) || hurried(ctx) && !time.Now().Before(late) || !a.pause(ctx, attempt) {
			return err
		}
	}
}

// get, put and log each make one call, under the archive's timeout.
func (a *Archive) get(ctx context.Context, in collection, name string, o client.GetOptions) (*client.Block, error) {
	ctx, cancel := client.WithTimeout(ctx, a.timeout)
	defer cancel()
	return in.Get(ctx, name, o)
}

func (a *Archive) put(ctx context.Context, in collection, name string, data []byte, o client.PutOptions) (*client.Block, error) {
	ctx, cancel := client.WithTimeout(ctx, a.timeout)
	defer cancel()
	o.Enrolled = true // only Commit saves a block that names chunks
	return in.Put(ctx, name, data, o)
}

func (a *Archive) log(ctx context.Context, in collection, name string) ([]*client.Block, error) {
	ctx, cancel := client.WithTimeout(ctx, a.timeout)
	defer cancel()
	return in.Log(ctx, name)
}

// wholeLog returns the log of a chunk, with the revisions that are hidden.
func (a *Archive) wholeLog(ctx context.Context, name string) ([]*client.Block, error) {
	return a.log(ctx, cmp.Or(a.unhidden, a.chunks), name)
}

// transfers runs many transfers of chunks at once, until one fails.
type transfers struct {
	*errgroup.Group
	ctx    context.Context
	window *semaphore.Weighted
}

func newTransfers(ctx context.Context) transfers {
	group, ctx := errgroup.WithContext(ctx)
	return transfers{group, ctx, semaphore.NewWeighted(windowBytes)}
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
