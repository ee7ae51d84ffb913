package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/client/reclaim"
	"lanternpost.org/lanternpost/internal/protocol/common/given"
	"lanternpost.org/lanternpost/internal/wire/record"
	"lanternpost.org/lanternpost/proof"
)

// Cancel takes back the orders that wait on a block, and returns how many there were. All of it that has not been erased comes back.
func (c *Client) Cancel(ctx context.Context, layout Layout, name string) (int, error) {
	return c.cancel(ctx, layout, name, nil)
}

// CancelSome takes back just those of a block's [Client.Orders] that a Choice picks. The others stay, and begin their wait anew.
// They become void if one of another key reaches further than the owner's own. It is one write, and so safe to interrupt and to repeat.
func (c *Client) CancelSome(ctx context.Context, layout Layout, name string, choice Choice) (int, error) {
	return c.cancel(ctx, layout, name, &choice)
}

func (c *Client) cancel(ctx context.Context, layout Layout, name string, choice *Choice) (n int, err error) {
	defer annotate(&err, "cancel", name)
	if _, _, err := c.resolve(name); err != nil {
		return 0, err
	}
	s, err := c.newSweep(ctx, layout, name, true)
	if err != nil {
		return 0, err
	} else if !s.Scope.Prunes {
		return 0, errMayNotPrune
	}
	var chosen func(proof.Key, proof.Time) bool
	if choice != nil {
		s.Keys = []proof.Key{choice.By}
		chosen = func(writer proof.Key, stamped proof.Time) bool {
			return choice.Has(Order{Writer: writer, Stamped: stamped})
		}
	}
	if n, err = s.Cancel(chosen); n == 0 && err == nil { // but a delete may have begun, which no log shows yet
		if err = c.Confirm(ctx, name, s.Judged); errors.Is(err, ErrConflict) {
			if err = c.finishWrites(ctx, name); err == nil {
				n, err = s.Cancel(chosen)
			}
		}
	}
	if errors.Is(err, reclaim.ErrTooManyStay) {
		err = fmt.Errorf("%w: %w", ErrBadInput, err)
	}
	return n, err
}

// disown is for a key that is about to get rights. Whether an order is void follows from its key's present rights, so it
// first writes that down in each of the key's orders that is, or in all of them. The layout may be nil.
func (c *Client) disown(ctx context.Context, layout Layout, key proof.Key, all bool) error {
	if layout == nil {
		layout = namesOnly{}
	}
	s, err := c.newSweep(ctx, layout, "", true)
	if errors.Is(err, ErrAbsent) || err == nil && (!s.Scope.Prunes || !mayHaveGiven(s.Rules.Entry, key)) { // the stewards will judge the change
		return nil
	} else if err == nil {
		err = s.Disown(key, all)
	}
	if errors.Is(err, ErrUnknown) || errors.Is(err, ErrConflict) { // which is not so of the change itself
		err = fmt.Errorf("%w: %v", ErrRefused, err)
	}
	if err != nil {
		return fmt.Errorf("the key's rights are unchanged, since any void orders of its own could come back to life with new ones: %w", err)
	}
	return nil
}

// mayHaveGiven is false if a key is sure to have no order that is void, or is to be.
func mayHaveGiven(entry *record.Collection, key proof.Key) bool {
	return key != entry.Holder() && (entry.Version > 1 || entry.Recoveries > 0 || len(entry.Writers) > 0)
}

// namesOnly is a layout for a sweep that need only tell chunks from other blocks.
type namesOnly struct{ Layout }

func (namesOnly) Chunk(name string) (id, space string) {
	if strings.HasPrefix(name, record.ChunkPrefix) {
		return name, name
	}
	return "", ""
}

// A Choice picks some orders. The zero value picks all.
type Choice struct {
	By    proof.Key // only this key's
	Since time.Time // only those that were stamped then or later. A stamp comes within minutes, and no writer can backdate it.
}

// Has reports whether an order is picked.
func (c Choice) Has(o Order) bool {
	return (c.By == proof.Key{} || c.By == o.Writer || given.StartOf(c.By) == o.Giver) && !o.Stamped.Std().Before(c.Since)
}

// An Order is a delete or a prune that has not been carried out, or all the like orders on one block's chunks.
type Order struct {
	Name     string
	Revision proof.Revision // that carries it; zero for chunks
	KeepFrom proof.Revision // of a prune
	Chunks   int
	Needed   bool  // a kept revision needs those chunks, so the order is a mistake or an attack; [Client.Reclaim] takes it back
	Versions int   // of an object, if the order only deletes so many of those; it erases nothing, and so is never due
	Bytes    int64 // that it would erase
	Writer   proof.Key
	Giver    [4]byte    // if Writer has only passed it on, and the key that gave it is not known, the start of that key
	Void     bool       // its writer has lost the right to give it, or another key has finished or imported it, so nothing is erased by it
	Due      proof.Time // from when it can be carried out; an estimate during its first minutes
	Stamped  proof.Time // soon after it was given, or the present while it has no stamp; of chunks, the latest
}

// Orders lists the orders that wait. If the error is a [Caveat], the list is returned too, and may lack some.
func (c *Client) Orders(ctx context.Context, layout Layout) ([]Order, error) {
	s, err := c.newSweep(ctx, layout, "", false)
	if err != nil {
		return nil, err
	}
	waiting, doubts, err := s.Orders()
	if err != nil {
		return nil, err
	}
	orders := make([]Order, len(waiting))
	for i, w := range waiting {
		orders[i] = Order(w)
	}
	return orders, Caveat{Unconfirmed: len(doubts) > 0, Gap: s.SawGap()}.Err()
}
