package quorum

import (
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/protocol/seats"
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
	order, ruledOut := r.findOrder()
	if !order.IsZero() {
		return Reading{}, r.restingOn(order, ErrNoRevision)
	}
	if served := r.tally.Served(); served.Ref() == g.Ref() { // more heads may have come
		dated, unsure := r.tally.Date(served, &g.route.Charter.Charter)
		if g.Verdict() == proof.Undated && served.Verdict() == proof.Undated && dated.Verdict() == proof.Unanchored {
			dated, unsure = served, true // their senders have not been asked for the stamp, and may have it
		}
		g.Verified, g.Unsure, g.Kept = dated, unsure, r.tally.Result(&g.route.Charter.Charter).Kept
	}
	g.Unsure = g.Unsure || !ruledOut
	return g, nil
}

// restingOn adds to a revision's absence the marks of the order that has pruned it, if there is one.
func (r *read) restingOn(order proof.Verified, absent error) error {
	return WithMarks(absent, false, !order.IsZero() && r.date(order).Verdict() == proof.Unanchored)
}

// findOrder asks the members that lack the named revision for an order that has pruned it. Any t members include an honest one that
// has an order which was saved. So there is none if t have the revision still, or have the term open and show no such order.
func (r *read) findOrder() (order proof.Verified, ruledOut bool) {
	ch, request := &r.route.Charter, &wire.FetchOrders{Blocks: []proof.BlockID{r.block}}
	wait := min(max(hearOut, 2*r.patience(new(source))), r.longestWait())
	var asked []proof.Key
	var without seats.Set
	for until, answers := r.askedAt.Add(wait), 0; ; {
		awaitsHeads := false
		for i := range r.sources {
			if s, seat := &r.sources[i], ch.Seat(r.sources[i].ID); seat >= 0 && s.head != nil && s.head.Revision == r.Revision {
				without.Add(seat)
			} else if s.waiting() && !r.AnyHolder {
				awaitsHeads = true
			}
		}
		if without.Len() >= r.genesis.Threshold {
			return order, true
		}
		for i := range r.sources {
			if s := &r.sources[i]; s.head != nil && s.head.Revision != r.Revision && !slices.Contains(asked, s.ID) {
				r.link.Ask(s.Contact, request, callTimeout)
				asked, until = append(asked, s.ID), r.link.Now().Add(wait)
			}
		}
		if answers == len(asked) && !awaitsHeads {
			return order, false
		}
		a, ok := r.link.Next(until)
		if !ok {
			return order, false
		} else if a.Request != request {
			r.take(a)
			continue
		}
		answers++
		orders, err := rpc.As[*wire.Proofs](a)
		if err != nil {
			continue
		}
		switch shown, seat := r.prunedBy(orders.Proofs), ch.Seat(a.From.ID); {
		case shown.Outranks(order):
			if order = shown; r.date(order).Verdict() != proof.Unanchored { // or another member may have the stamp
				return order, false
			}
		case shown.IsZero() && seat >= 0 && r.source(a.From.ID).head.Standing == wire.Standing{Term: ch.Term, Open: true}:
			without.Add(seat)
		}
	}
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
