package s3

import (
	"errors"
	"fmt"
	"time"

	"lanternpost.org/lanternpost/client"
)

// confirmTries is how often an answer is asked for before its caveat counts.
const confirmTries = 3

// confirmed calls ask again while its error is a caveat that may pass.
func confirmed[T any](ask func() (T, error)) (answer T, err error) {
	for try := 1; ; try++ {
		answer, err = ask()
		if caveat, _ := errors.AsType[client.Caveat](err); !caveat.Unconfirmed || caveat.Gap || try == confirmTries {
			return answer, err
		}
		time.Sleep(time.Duration(try) * 100 * time.Millisecond)
	}
}

func isAbsent(err error) bool {
	return errors.Is(err, client.ErrAbsent) && !errors.Is(err, client.ErrRefused)
}

// hasGap reports whether lost terms are why something is not known.
func hasGap(err error) bool {
	caveat, _ := errors.AsType[client.Caveat](err)
	return caveat.Gap || errors.Is(err, client.ErrGap)
}

// heed returns the error for a caveat on one block. A gap is none once the owner has accepted it.
func (g *gateway) heed(name string, caveat client.Caveat) error {
	caveat.Gap = caveat.Gap && !g.archive.GapIsAccepted(g.ctx, name)
	return caveat.Err()
}

// inTime returns the error of a write. One that is saved with a caveat counts as unknown, so that the S3 client makes it again.
func inTime(saved *client.Block, err error) error {
	if err == nil && saved.Doubts().Err() != nil {
		return fmt.Errorf("%w: %w", client.ErrUnknown, saved.Doubts())
	}
	return err
}

// lookup has three results: a block's newest revision, which may be a tombstone; nil, if it has none; or an error, if that is not known.
// A block that comes with an error is only the newest that was found. It may be written over, but nothing may be concluded from it.
func (g *gateway) lookup(name string, noBytes bool) (*client.Block, error) {
	o := client.GetOptions{Strict: true, WithDeleted: true, NoBytes: noBytes}
	b, err := g.blocks.Get(g.ctx, name, o)
	if o.Strict = false; hasGap(err) && !isAbsent(err) { // what a gap has left is never fresh
		b, err = g.blocks.Get(g.ctx, name, o)
	}
	if isAbsent(err) {
		return nil, g.heed(name, client.CaveatOf(err))
	} else if err != nil {
		return nil, err
	}
	return b, g.heed(name, b.Doubts())
}

// newestBlock is lookup, but returns nil for a tombstone too.
func (g *gateway) newestBlock(name string) (*client.Block, error) {
	b, err := g.lookup(name, false)
	if b == nil || b.Deleted || err != nil {
		return nil, err
	}
	return b, nil
}

// newest is newestBlock for a record.
func (g *gateway) newest(name string) (*record, error) {
	b, err := g.newestBlock(name)
	if b == nil || err != nil {
		return nil, err
	}
	return parseRecord(b)
}

// revisions returns a block's log, which is empty only if the block is confirmed to have none.
func (g *gateway) revisions(name string, o client.LogOptions) ([]*client.Block, error) {
	return confirmed(func() ([]*client.Block, error) {
		log, err := g.blocks.LogWith(g.ctx, name, o)
		if isAbsent(err) {
			return nil, g.heed(name, client.CaveatOf(err))
		} else if err != nil {
			return nil, err
		}
		return log, g.heed(name, client.LogCaveat(log))
	})
}
