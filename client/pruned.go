package client

import (
	"lanternpost.org/lanternpost/internal/protocol/quorum"
	"lanternpost.org/lanternpost/proof"
)

// noteOrders remembers how far a block has been pruned, if any of these revisions is an order to prune.
func (c *Client) noteOrders(block proof.BlockID, revisions ...*Block) error {
	for _, b := range revisions {
		if !isOrder(b) {
			continue
		}
		if err := c.floors.Raise(pruneFloor(block, b.Unanchored()), b.Proof.Proposal.KeepFrom); err != nil {
			return err
		}
	}
	return nil
}

// pruneFloor returns the id whose floor is the revision below which this client knows a block to be pruned,
// by an unanchored order or by any other. No block has that id.
func pruneFloor(block proof.BlockID, unanchored bool) proof.BlockID {
	if unanchored {
		return proof.BlockID(proof.Digest("lanternpost/kept-from-unanchored", &block))
	}
	return proof.BlockID(proof.Digest("lanternpost/kept-from", &block))
}

// knownPrunes are the revisions from which the orders that a client has seen keep a block. The only members within reach may have missed those.
type knownPrunes struct{ sound, unanchored proof.Revision }

func (c *Client) knownPrunes(block proof.BlockID) (k knownPrunes, err error) {
	if k.sound, err = c.floors.Get(pruneFloor(block, false)); err == nil {
		k.unanchored, err = c.floors.Get(pruneFloor(block, true))
	}
	return k, err
}

// absence returns the error for a revision that is known to be pruned, and nil for any other.
func (k knownPrunes) absence(r proof.Revision) error {
	if !k.sound.After(r) && !k.unanchored.After(r) {
		return nil
	}
	return quorum.WithMarks(ErrNoRevision, false, !k.sound.After(r))
}
