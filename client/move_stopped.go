package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// MendStoppedMove is for a block that a move from that network may have begun, and that cannot be moved now. If that
// move was stopped after it had written other content over the owner's, the owner's is written again. It reports whether it was.
func (c *Client) MendStoppedMove(ctx context.Context, from *Network, name string, o MoveOptions) (mended bool, err error) {
	defer annotate(&err, "move", name)
	// A conflict is with a write that the stopped move has left unfinished.
	for range moveAttempts {
		m := &move{MoveOptions: o, to: c, from: from, name: name}
		if err = m.mend(ctx); !errors.Is(err, ErrConflict) {
			return m.written > 0, err
		}
	}
	return false, err
}

func (m *move) mend(ctx context.Context) error {
	listing, cancel := WithTimeout(ctx, m.Timeout)
	defer cancel()
	log, err := m.logHere(listing)
	switch {
	case errors.Is(err, ErrAbsent):
		return nil
	case err != nil:
		return err
	case !log[0].Settled && !log[0].Gap:
		return fmt.Errorf("%w: the new network cannot confirm what it has of this block", ErrRefused)
	}
	last := slices.IndexFunc(log, func(b *Block) bool {
		_, marked := placeIn(b.Proof.Proposal.ID, m.from.Genesis().Network)
		return !marked && !isOrder(b)
	})
	if last < 0 || sameContent(log[last].Proof, log[0].Proof) {
		return nil
	}
	m.own, m.condition = log[last], PutOptions{IfRevision: log[0].Revision}
	return m.writeOwnAgain(ctx)
}
