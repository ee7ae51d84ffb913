package quorum

import (
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// This file is what a read of a named revision needs beyond the members' word on that revision.

// readIfNewest is a strict read of one revision. Only the members' newest heads can show that it is fresh.
func (c *Client) readIfNewest(link rpc.Link, q Read) (Reading, error) {
	asked := q.Revision
	q.Revision = proof.Revision{}
	newest, err := c.ask(link, q)
	switch {
	case err != nil || newest.Revision() == asked:
		return newest, err
	case asked.After(newest.Revision()):
		return Reading{}, ErrNoRevision
	}
	return Reading{}, fmt.Errorf("%w: revision %v is not the newest, which is %v", ErrRefused, asked, newest.Revision())
}

// unlessPruned returns a reading of a named revision, or ErrNoRevision if some member shows an order that has pruned it.
// The copy may be from a member that has missed the order, or from a liar.
func (g Reading) unlessPruned() (Reading, error) {
	r := g.read
	if order := r.findOrder(); !order.IsZero() {
		return Reading{}, r.restingOn(order, ErrNoRevision)
	}
	switch now := r.tally.Result(&g.route.Charter.Charter); { // more heads may have come
	case now.Ref() != g.Ref():
		g.Forked = true
	case g.Undated && now.Unanchored && r.tally.Served().Verdict() == proof.Undated:
		g.Unsure = true // their senders have not been asked for the stamp, and may have it
	default:
		g.Verified, g.Kept, g.Marks = now.Verified, now.Kept, now.Marks
	}
	g.MayBeHidden = r.toldOfHiding() || r.spares.hide()
	return g, nil
}

// restingOn adds to a revision's absence the marks of the order that has pruned it, if there is one.
func (r *read) restingOn(order proof.Verified, absent error) error {
	return r.tally.Pruned(order, &r.route.Charter.Charter).Caveat().Qualify(absent)
}

// findOrder asks the members that lack the named revision for an order that has pruned it, until the tally rules one out.
func (r *read) findOrder() (order proof.Verified) {
	ch, request := &r.route.Charter.Charter, &wire.FetchOrders{Blocks: []proof.BlockID{r.block}}
	wait := min(max(hearOut, 2*r.patience(new(source))), r.longestWait())
	var asked []proof.Key
	for until, answers := r.askedAt.Add(wait), 0; !r.tally.Unpruned(ch); {
		awaitsHeads := false
		for i := range r.sources {
			s := &r.sources[i]
			awaitsHeads = awaitsHeads || s.waiting() && !r.AnyHolder
			if s.head != nil && s.head.Revision != r.Revision && !slices.Contains(asked, s.ID) {
				r.link.Ask(s.Contact, request, callTimeout)
				asked, until = append(asked, s.ID), r.link.Now().Add(wait)
			}
		}
		if answers == len(asked) && !awaitsHeads {
			break
		}
		a, ok := r.link.Next(until)
		if !ok {
			break
		} else if a.Request != request {
			r.take(a)
			continue
		}
		answers++
		orders, err := rpc.As[*wire.Proofs](a)
		if err != nil {
			continue
		}
		if shown := r.prunedBy(orders.Proofs); shown.IsZero() {
			r.tally.AddNoOrder(a.From.ID)
		} else if shown.Outranks(order) {
			if order = shown; !r.lacksStamp(order) {
				break
			}
		}
	}
	return order
}

// toldOfHiding reports whether anyone who has answered says that an order hides the named revision.
func (r *read) toldOfHiding() bool {
	for i := range r.sources {
		if head := r.sources[i].head; head != nil && head.Hidden {
			return true
		}
	}
	return false
}

// prunedBy returns the order in a member's answer if it has pruned the named revision, and otherwise the zero proof.
func (r *read) prunedBy(orders []proof.Proof) proof.Verified {
	if len(orders) == 1 {
		v, err := r.verifier.Verify(&orders[0], r.now())
		if err == nil && v.Ref().Block == r.block && v.Revision().After(r.Revision) && orders[0].Proposal.KeepFrom.After(r.Revision) {
			return v
		}
	}
	return proof.Verified{}
}

// checkAbsence weighs the cohort's word that it has no such revision, for a client that may have seen that
// revision. It returns absent if the cohort can show the floor, and nothing says that the revision should be there.
func (c *Client) checkAbsence(link rpc.Link, block proof.BlockID, asked, floor proof.Revision, absent error) error {
	log, gap, err := c.Log(link, block, floor)
	if log == nil {
		return err
	}
	pruned := slices.ContainsFunc(log, func(v proof.Verified) bool { return v.Proof().Proposal.KeepFrom.After(asked) })
	existed := asked == floor || slices.ContainsFunc(log, func(v proof.Verified) bool {
		return v.Revision() == asked || v.Proof().Proposal.Parent == asked
	})
	if pruned || !existed {
		return absent
	}
	err = fmt.Errorf("%w: nobody serves revision %v, which has been seen before and has not been pruned", ErrRefused, asked)
	if gap.Hides(asked) {
		return fmt.Errorf("%w; %w", err, ErrGap)
	}
	return err
}
