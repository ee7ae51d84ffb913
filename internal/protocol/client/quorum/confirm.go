package quorum

import (
	"fmt"

	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Confirm returns nil if t members have nothing above a revision, and t then acknowledge it. It signs no proposal,
// but it does not finish one either: whatever is on top is ErrConflict, and is left to the write that the caller then makes.
func (c *Client) Confirm(link rpc.Link, q Write, revision proof.Revision) error {
	q.Change.Conditional, q.IfUnwritten, q.onlyFinishes, q.confirms, q.AcrossGap = true, true, true, &revision, true
	_, err := c.Write(link, q)
	return err
}

// confirm judges the highest item that a reservation has shown.
func (w *write) confirm(top item, gap bool) (proof.Verified, error) {
	switch {
	case gap:
		return proof.Verified{}, w.withGap(fmt.Errorf("%w: lost terms may have held something newer", ErrConflict), gap)
	case top.isPending() || top.revision() != *w.confirms:
		return proof.Verified{}, fmt.Errorf("%w: revision %v has been begun", ErrConflict, top.revision())
	case top.proposal == nil:
		return proof.Verified{}, nil
	}
	return w.finish(top, nil)
}
