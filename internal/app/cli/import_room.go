package cli

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/app/export"
	"lanternpost.org/lanternpost/internal/protocol/common/given"
	"lanternpost.org/lanternpost/internal/wire"
)

// recountBeats is how many heartbeats an import waits for the stewards' next count, which normally takes two or three.
const recountBeats = 10

// A squeeze fits an import into a quota that has no room for all of it at once. What waits under an order does not count
// against a quota, but a copy does until its order is there too. So each block that has orders goes in alone, and before the others.
type squeeze struct {
	client  *client.Client
	archive *archive.Archive
	full    atomic.Bool // a new count has shown that nothing has made room

	fresh map[string]bool // the blocks with orders of which no earlier run has brought anything

	mu       sync.Mutex
	untended []string // blocks whose orders have not been passed on to their chunks
}

// newSqueeze returns nil if all the revisions fit, or the stewards do not say.
func newSqueeze(ctx context.Context, c *client.Client, a *archive.Archive, all []*client.Remnant) *squeeze {
	needed := bytesIn(all) + int64(len(all))*client.RevisionOverheadBytes
	if u, err := c.Usage(ctx); err != nil || u.QuotaBytes == 0 || needed < u.QuotaBytes-u.Bytes || !hasOrders(all) {
		return nil
	}
	return &squeeze{client: c, archive: a, fresh: make(map[string]bool)}
}

func hasOrders(revisions []*client.Remnant) bool {
	return slices.ContainsFunc(revisions, func(r *client.Remnant) bool { return given.Drops(&r.Proof().Proposal.Change) })
}

// split takes out the blocks that are to go in alone. Those that are deleted come first, since they leave nothing that counts.
func (s *squeeze) split(blocks [][]*client.Remnant, journal *export.Journal) (alone, rest [][]*client.Remnant) {
	if s == nil {
		return nil, blocks
	}
	var pruned [][]*client.Remnant
	for _, history := range blocks {
		last := history[len(history)-1]
		if hasOrders(history) && len(journal.Earlier(nameOf(history))) == 0 {
			s.fresh[nameOf(history)] = true
		}
		switch {
		case !hasOrders(history) || slices.ContainsFunc(journal.Earlier(nameOf(history)), func(c client.Copy) bool { return c.Of == last.Ref() }):
			rest = append(rest, history)
		case last.Proof().Proposal.Deleted:
			alone = append(alone, history)
		default:
			pruned = append(pruned, history)
		}
	}
	return append(alone, pruned...), rest
}

// fit runs the import of one block, and passes a fresh one's orders on to its chunks. After a refusal it makes room, and runs it again for as long as that helps.
func (s *squeeze) fit(ctx context.Context, history []*client.Remnant, run func() (client.Imported, error)) (client.Imported, error) {
	imported, err := run()
	for progressed := true; s != nil; {
		if name := nameOf(history); s.fresh[name] && imported.Written > 0 {
			s.tend(ctx, name)
		} else if hasOrders(history) {
			s.putOff(name)
		}
		if !errors.Is(err, wire.ErrQuota) {
			break
		} else if s.passOrdersOn(ctx); !progressed || !s.awaitRoom(ctx) {
			break
		}
		earlier := imported
		imported, err = run()
		progressed = imported.Written > 0
		imported.Written, imported.Copies = imported.Written+earlier.Written, append(earlier.Copies, imported.Copies...)
		imported.Unhidden = imported.Unhidden || earlier.Unhidden
	}
	return imported, err
}

func (s *squeeze) putOff(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.untended = append(s.untended, name)
}

// passOrdersOn tends the blocks that were put off. It is only for a refusal, since the estimate counts twice
// what an earlier run has brought, and a chunk whose order is cancelled later may be uploaded again.
func (s *squeeze) passOrdersOn(ctx context.Context) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range s.untended {
		s.tend(ctx, name)
	}
	s.untended = nil
}

// tend orders the chunks deleted that a block no longer needs.
func (s *squeeze) tend(ctx context.Context, name string) {
	if _, err := s.archive.Tend(ctx, name); err != nil && ctx.Err() == nil {
		warn("the chunks that %.80q no longer needs count against the quota until the next gc: %v", name, err)
	}
}

// awaitRoom reports whether a count that begins after the call leaves room. It returns once the members can have heard of that.
func (s *squeeze) awaitRoom(ctx context.Context) bool {
	since, beat := time.Now(), s.client.Network().Genesis().Timing.Heartbeat.Std()
	for i := 0; i < recountBeats && !s.full.Load() && pause(ctx, beat) == nil; i++ {
		if u, err := s.client.Usage(ctx); err == nil && u.AsOf.After(since) {
			if u.QuotaBytes == 0 || u.Bytes < u.QuotaBytes {
				return pause(ctx, 2*beat) == nil
			}
			break
		}
	}
	s.full.Store(true)
	return false
}
