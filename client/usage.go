package client

import (
	"context"
	"fmt"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/council"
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
	// The stewards add up what members have weighed, which those do once in a heartbeat.
	weighing := c.network.config.Genesis.Timing.Heartbeat.Std() * 5 / 4
	return Usage{u.QuotaBytes, u.Bytes, asked.Add(-u.Age).Add(-weighing)}, nil
}
