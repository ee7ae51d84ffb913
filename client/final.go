package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// This file is for callers that act on what a block lacks, while a write that has begun may still be on its way.

// ErrBelowLevel8 reports a step that is safe only once the stewards have raised the network to level 8. It is also ErrRefused.
var ErrBelowLevel8 = fmt.Errorf(`%w: that is safe only from level 8, so it waits until the stewards have run "lanternpost raise-level 8"`, ErrRefused)

// levelRecheck is how long the stewards' answer is used if it is not level 8, so that a busy client does not ask for every block.
const levelRecheck = 2 * time.Second

// A levelMemory keeps the last answer to [Network.RequireLevel8]. A level never falls, so a nil one is good for ever.
type levelMemory struct {
	asking singleflight.Group

	mu     sync.Mutex
	answer error
	at     time.Time // zero until there is one
}

// RequireLevel8 returns nil if level 8 is in force, and ErrBelowLevel8 if the stewards say that it is not. Any other error
// means that it could not find out. It asks nobody if the genesis names that level, or the stewards have once said so.
func (n *Network) RequireLevel8(ctx context.Context) error {
	if record.FirstLevel(n.config.Genesis) >= record.Level8 {
		return nil
	}
	m := &n.level
	m.mu.Lock()
	answer, at := m.answer, m.at
	m.mu.Unlock()
	if !at.IsZero() && (answer == nil || time.Since(at) < levelRecheck) {
		return answer
	}
	asked := m.asking.DoChan("", func() (any, error) {
		level, err := n.Level(n.background) // others may be waiting for it when this caller has gone
		if err != nil {
			err = fmt.Errorf("find out the network's level: %w", err)
		} else if level < int(record.Level8) {
			err = ErrBelowLevel8
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.at.IsZero() || m.answer != nil {
			m.answer, m.at = err, time.Now()
		}
		return nil, m.answer
	})
	select {
	case result := <-asked:
		return result.Err
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ErrRefused, context.Cause(ctx))
	}
}

// levelPatience is how long a write that has been outbid waits to learn the level. It can do without.
const levelPatience = 500 * time.Millisecond

func (n *Network) seemsAtLevel8(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, levelPatience)
	defer cancel()
	return n.RequireLevel8(ctx) == nil
}

// unfinishedFloor returns the id whose floor is the highest revision of a block that this client has signed and then given up on.
// A liar may have kept that proposal, and can have a later write finish it.
func unfinishedFloor(block proof.BlockID) proof.BlockID {
	return proof.BlockID(proof.Digest("lanternpost/unfinished-at", &block))
}

// sealer returns who is to seal a log, or why that cannot be done.
func (c *Client) sealer(ctx context.Context) (quorum.Sealer, error) {
	grant, writes := c.authority()
	if !writes {
		return quorum.Sealer{}, c.errNoWriter()
	}
	return quorum.Sealer{Writer: c.writer, Grant: grant}, c.network.RequireLevel8(ctx)
}

func (c *Client) errNoWriter() error {
	return fmt.Errorf("%w: this key neither owns collection %s nor has its owner's grant", ErrForbidden, c.collection.Short())
}

// Confirm is for a caller that has found a block already as it would have written it, and is to report success. The revision is
// the newest that it has read, which may be a tombstone, or zero if the block has none. Confirm writes nothing, and works at any level.
//
// It returns nil if that revision is saved, and no write that has begun can still replace it. It returns ErrConflict if the block has
// moved on, or may yet, as when a member is silent. The caller must then make its write after all.
// A frozen collection is ErrForbidden, as for a write.
func (c *Client) Confirm(ctx context.Context, name string, revision proof.Revision) (err error) {
	defer annotate(&err, "confirm", name)
	id, floor, err := c.resolve(name)
	if err != nil {
		return err
	}
	w := quorum.Write{Collection: c.collection, Name: name, Writer: c.writer, Floor: floor}
	var writes bool
	if w.Grant, writes = c.authority(); !writes {
		return c.errNoWriter()
	}
	if signed, err := c.floors.Get(unfinishedFloor(id)); err != nil {
		return err
	} else if signed.After(revision) {
		return fmt.Errorf("%w: an earlier write, of revision %v, was cut short and may yet be finished", ErrConflict, signed)
	}
	rand.Read(w.Change.ID[:])
	call := c.network.newCall(ctx)
	defer call.end(0, nil)
	w.Patient, w.Progress.Moved = call.patient(), func(time.Time) { call.renew() }
	explain := c.network.diagnose(ctx, &id)
	if err = c.network.quorum.Confirm(call.link, w, revision); errors.Is(err, ErrConflict) {
		explain(new(error))
	} else {
		explain(&err)
	}
	return err
}
