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

// findsOrder reports whether a member that lacks the named revision shows an order that has pruned it. The copy may be
// from one that has missed the order, or from a liar. Any t members include an honest one that has an order which was saved.
func (r *read) findsOrder() bool {
	if r.holders() >= r.genesis.Threshold {
		return false
	}
	request, left := &wire.FetchOrders{Blocks: []proof.BlockID{r.block}}, 0
	for i := range r.sources {
		if s := &r.sources[i]; s.head != nil && s.head.Revision != r.Revision {
			r.link.Ask(s.Contact, request, callTimeout)
			left++
		}
	}
	until := r.link.Now().Add(min(max(hearOut, 2*r.patience(new(source))), r.longestWait()))
	for left > 0 && r.holders() < r.genesis.Threshold {
		a, ok := r.link.Next(until)
		if !ok {
			break
		}
		if a.Request != request {
			r.take(a)
			continue
		}
		left--
		if orders, err := rpc.As[*wire.Proofs](a); err == nil && len(orders.Proofs) == 1 && r.isPrunedBy(&orders.Proofs[0]) {
			return true
		}
	}
	return false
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

// holders counts the members that say that they have the named revision.
func (r *read) holders() (n int) {
	for i := range r.sources {
		if s := &r.sources[i]; s.head != nil && s.head.Revision == r.Revision && r.route.Charter.Seat(s.ID) >= 0 {
			n++
		}
	}
	return n
}

func (r *read) isPrunedBy(order *proof.Proof) bool {
	v, err := r.verifier.Verify(order, r.now())
	return err == nil && v.Ref().Block == r.block && v.Revision().After(r.Revision) && order.Proposal.KeepFrom.After(r.Revision)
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
