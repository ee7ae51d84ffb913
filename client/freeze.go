package client

import (
	"context"
	"fmt"

	"lanternpost.org/lanternpost/proof"
)

// Freeze ends all writes to the collection that owner's key names, and returns a new salvage of it. It needs no stewards, and holds if they return.
// Listed is an earlier salvage of that collection from this network.
//
// Unless either salvage has a cohort that is unsure or has a gap, the new one has every write that this network has confirmed or ever will.
// If Freeze fails, the collection may be frozen in part. [Network.Thaw] undoes it, and so does a recovery key that replaces the owner.
func (n *Network) Freeze(ctx context.Context, owner proof.Secret, listed *Salvage) (*Salvage, error) {
	link, end := n.longLink(ctx)
	defer end()
	frozen, err := n.surveyor().Freeze(link, owner, listed)
	if err != nil {
		return nil, fmt.Errorf("freeze: %w", err)
	}
	return frozen, nil
}

// Thaw undoes [Network.Freeze]. It returns the members that have not confirmed that. They refuse the collection's writes until their next handover.
func (n *Network) Thaw(ctx context.Context, owner proof.Secret) (unheard []proof.Key, err error) {
	link, end := n.longLink(ctx)
	defer end()
	if unheard, err = n.surveyor().Thaw(link, owner); err != nil {
		return nil, fmt.Errorf("thaw: %w", err)
	}
	return unheard, nil
}
