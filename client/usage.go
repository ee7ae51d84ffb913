package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/council"
	"lanternpost.org/lanternpost/internal/wire"
)

// RevisionOverheadBytes is what a revision counts against a quota besides its content.
const RevisionOverheadBytes = wire.RecordBytes

// Usage is how much of its quota a collection has taken, with old revisions and unfinished writes.
type Usage struct {
	QuotaBytes int64     // zero if there is no limit, and then nothing is counted
	Bytes      int64     // as the stewards last counted them
	AsOf       time.Time // what was written since may be missing from Bytes
}

// Usage asks the stewards about the collection's quota. If too few answer within two seconds, the error is ErrRefused.
func (c *Client) Usage(ctx context.Context) (Usage, error) {
	link, cancel := c.network.link(ctx)
	defer cancel()
	asked := time.Now()
	u, err := council.Usage(link, c.network.verifier, c.collection)
	if err != nil {
		return Usage{}, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	// The stewards add up what members have weighed, which those do once in a heartbeat while a collection changes by a thousandth of its quota or more.
	weighing := c.network.config.Genesis.Timing.Heartbeat.Std() * 5 / 4
	return Usage{u.QuotaBytes, u.Bytes, asked.Add(-u.Age).Add(-weighing)}, nil
}

// Weigh adds up what the collection's revisions would count against a quota. It reads every block's log, so it is for a collection that the stewards do not count.
func (c *Client) Weigh(ctx context.Context) (int64, error) {
	all := swept{client: c.AllowCaveats().WithoutFloors(), ctx: ctx}
	names, confirmed, err := all.Names("")
	if err != nil {
		return 0, err
	}
	var bytes, unread atomic.Int64
	all.Each(len(names), func(i int) {
		log, _, err := all.Log(names[i].Name)
		if err != nil {
			unread.Add(1)
		}
		for _, v := range log {
			bytes.Add(int64(v.Proof().Proposal.Size) + RevisionOverheadBytes)
		}
	})
	if !confirmed || unread.Load() > 0 {
		return 0, fmt.Errorf("%w: some cohort has not confirmed what it has of the collection", ErrRefused)
	}
	return bytes.Load(), nil
}
