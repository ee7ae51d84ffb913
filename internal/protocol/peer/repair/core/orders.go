package core

import (
	"slices"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// FetchOrders asks a peer for the orders to prune some blocks. An order is a
// revision, and so is judged by the one rule. The store then drops what it prunes.
// If unstored is set, it is given each true order that the store does not take, and that is no error.
func (r *Core) FetchOrders(link rpc.Link, from proof.Contact, blocks []proof.BlockID, unstored func(*proof.Proposal)) error {
	orders, err := rpc.Call[*wire.Proofs](link, from, &wire.FetchOrders{Blocks: blocks}, CallTimeout)
	for i := 0; err == nil && i < len(orders.Proofs); i++ {
		if p := &orders.Proofs[i]; slices.Contains(blocks, p.Proposal.Block()) {
			if err = r.AcceptDurably(p, nil, false); unstored != nil && IsUnstored(err) {
				unstored(&p.Proposal)
				err = nil
			}
			r.Blame(from.ID, p.Proposal.Ref(), err)
		}
	}
	return err
}

func (r *Core) ServeOrders(m *wire.FetchOrders) (*wire.Proofs, error) {
	orders := new(wire.Proofs)
	for _, block := range m.Blocks {
		if p, err := r.Store.Order(block); err == nil {
			orders.Proofs = append(orders.Proofs, *p)
		} else if !Gone(err) {
			return nil, err
		}
	}
	return orders, nil
}
