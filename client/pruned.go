package client

import (
	"errors"

	"lanternpost.org/lanternpost/internal/protocol/client/quorum/tally"
	"lanternpost.org/lanternpost/internal/protocol/common/retention"
	"lanternpost.org/lanternpost/proof"
)

// noteOrders remembers how far some revisions of a block have erased or hidden it.
func (c *Client) noteOrders(block proof.BlockID, revisions ...*Block) (err error) {
	for _, b := range revisions {
		p := &b.Proof.Proposal
		if p.Cancels {
			err = errors.Join(err, c.floors.Raise(cancelFloor(block), p.Revision))
		}
		if b.Erases() {
			err = errors.Join(err, c.floors.Raise(pruneFloor(block, Caveat{Unanchored: b.Unanchored(), Unconfirmed: b.Undated && b.Unsure}), p.KeepFrom))
		}
	}
	var cancelled proof.Revision
	for _, b := range revisions {
		if p := &b.Proof.Proposal; p.HideBelow.Term > 0 && !b.Unanchored() && err == nil {
			if cancelled, err = c.floors.Get(cancelFloor(block)); err == nil && !cancelled.After(p.Revision) {
				err = c.floors.Raise(hidingFloor(block, cancelled), p.HideBelow)
			}
		}
	}
	return err
}

// cancelFloor returns the id whose floor is the latest revision that this client has seen cancel a block's orders.
func cancelFloor(block proof.BlockID) proof.BlockID {
	return proof.BlockID(proof.Digest("lanternpost/cancelled-at", &block))
}

// hidingFloor returns the id whose floor is the revision below which the orders since a cancel hide a block.
// Floors never fall, so each cancel begins a new one.
func hidingFloor(block proof.BlockID, cancelled proof.Revision) proof.BlockID {
	return proof.BlockID(proof.Digest("lanternpost/hidden-below", &block, &cancelled))
}

// knownHiding returns the revision below which a block is hidden by the orders that this client has seen, and has not seen cancelled.
// Somebody may have cancelled them since, so the block's log must be noted first.
func (c *Client) knownHiding(block proof.BlockID) (proof.Revision, error) {
	cancelled, err := c.floors.Get(cancelFloor(block))
	if err != nil {
		return proof.Revision{}, err
	}
	return c.floors.Get(hidingFloor(block, cancelled))
}

// hiddenBelow notes a block's log, and returns the oldest revision that its orders, and those that this client has seen before, leave to readers.
func (c *Client) hiddenBelow(block proof.BlockID, proofs []proof.Verified, confirmed bool) (proof.Revision, error) {
	log := make([]*Block, len(proofs))
	for i, v := range proofs {
		log[i] = newBlock(v, tally.ReadByNumber)
		log[i].Unsure = !confirmed
	}
	if err := c.noteOrders(block, log...); err != nil {
		return proof.Revision{}, err
	}
	known, err := c.knownHiding(block)
	if listed := retention.HiddenBelow(retention.Standing(proofs)); listed.After(known) {
		return listed, err
	}
	return known, err
}

// pruneFloor returns the id whose floor is the revision below which this client knows a block to be pruned,
// by an order whose date is in such doubt. No block has that id.
func pruneFloor(block proof.BlockID, doubt Caveat) proof.BlockID {
	switch {
	case doubt.Unanchored:
		return proof.BlockID(proof.Digest("lanternpost/kept-from-unanchored", &block))
	case doubt.Unconfirmed:
		return proof.BlockID(proof.Digest("lanternpost/kept-from-undated", &block))
	}
	return proof.BlockID(proof.Digest("lanternpost/kept-from", &block))
}

// ordersDoubts are those that pruneFloor tells apart, the best known first.
var ordersDoubts = [...]Caveat{{}, {Unanchored: true}, {Unconfirmed: true}}

// knownPrunes are the revisions from which the orders that a client has seen keep a block, for each of ordersDoubts.
// The only members within reach may have missed those.
type knownPrunes [len(ordersDoubts)]proof.Revision

func (c *Client) knownPrunes(block proof.BlockID) (k knownPrunes, err error) {
	for i := 0; i < len(k) && err == nil; i++ {
		k[i], err = c.floors.Get(pruneFloor(block, ordersDoubts[i]))
	}
	return k, err
}

// absence returns the error for a revision that is known to be pruned, and nil for any other.
func (k knownPrunes) absence(r proof.Revision) error {
	for i, keptFrom := range k {
		if keptFrom.After(r) {
			return ordersDoubts[i].Qualify(ErrNoRevision)
		}
	}
	return nil
}
