package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/survey"
	"lanternpost.org/lanternpost/proof"
)

type (
	// A Salvage is the Blocks of one collection, as far as a network's peers can prove them.
	Salvage = survey.Salvage
	// A Remnant is one revision in a Salvage.
	Remnant = survey.Remnant
)

// Salvage finds every revision of a collection, though all of the network's stewards may be gone for good.
// Its result takes about 2 KB of memory for each.
func (n *Network) Salvage(ctx context.Context, collection proof.Key) (*Salvage, error) {
	link, cancel := n.link(ctx)
	defer cancel()
	return n.surveyor().Salvage(link, collection)
}

// Move writes one block of another network's [Salvage] to this client's collection, under the same name and with
// its revisions in the same order. It returns how many it wrote, and leaves out those that an earlier Move did.
//
// A block that has been given other content meanwhile is left as it is, with ErrConflict. A revision whose
// bytes nobody serves is passed over, with ErrRefused, so that the later ones are not lost with it.
func (c *Client) Move(ctx context.Context, from *Network, history []*Remnant) (written int, err error) {
	name := history[0].Proof().Proposal.Name
	defer annotate(&err, "move", name)
	log, err := c.Log(ctx, name)
	if err != nil && !errors.Is(err, ErrAbsent) {
		return 0, err
	}
	// A write that was retried can be in a log twice.
	left := slices.CompactFunc(slices.Clone(history), func(a, b *Remnant) bool { return a.Proof().Proposal.ID == b.Proof().Proposal.ID })
	for _, b := range slices.Backward(log) {
		if len(left) > 0 && left[0].Same(b.Proof) {
			left = left[1:]
		}
	}
	condition := PutOptions{IfAbsent: true}
	if len(log) > 0 {
		condition = PutOptions{IfRevision: log[0].Revision}
		if len(left) > 0 && !slices.ContainsFunc(history, func(r *Remnant) bool { return r.Same(log[0].Proof) }) {
			return 0, fmt.Errorf("%w: it has been given other content in this network", ErrConflict)
		}
	}
	var missing error
	for _, r := range left {
		link, cancel := from.link(ctx)
		data, err := r.Bytes(link)
		if cancel(); err != nil {
			missing = errors.Join(missing, err)
			continue
		}
		saved, err := c.write(ctx, name, proof.Change{Deleted: r.Proof().Proposal.Deleted}, data, condition)
		if err != nil {
			return written, err
		}
		written, condition = written+1, PutOptions{IfRevision: saved.Revision}
	}
	return written, missing
}
