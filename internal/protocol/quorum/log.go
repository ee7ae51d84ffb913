package quorum

import (
	"fmt"
	"slices"

	"lanternpost.org/lanternpost/internal/wire"
	"lanternpost.org/lanternpost/internal/wire/rpc"
	"lanternpost.org/lanternpost/proof"
)

// Log returns every revision of a block that any member can prove, newest first.
// Lost terms may have held more, after any revision that the gap hides.
// It starts with a read, so that it heeds the floor and follows the cohort.
func (c *Client) Log(link rpc.Link, block proof.BlockID, floor proof.Revision) ([]proof.Verified, proof.Gap, error) {
	newest, err := c.Read(link, Read{Block: block, Floor: floor, NoBytes: true})
	if err != nil {
		return nil, proof.Gap{}, err
	}
	r := newest.read
	log := slices.Clone(r.tally.Proven())
	waiting := len(r.route.Addrs)
	for i := range waiting {
		link.Ask(r.route.Contact(i), &wire.Log{Block: block}, callTimeout)
	}
	// Wait for t members however slow, and for the rest while they keep pace.
	finished, until := 0, link.Now().Add(callTimeout)
	for waiting > 0 {
		a, ok := link.Next(until)
		if !ok && (finished >= c.genesis.Threshold || link.Err() != nil || link.Waiting() == 0) {
			break
		} else if !ok { // the pages are on a slow line, or else their requests will time out
			until = link.Now().Add(callTimeout)
			continue
		}
		request, ok := a.Request.(*wire.Log)
		if !ok {
			continue
		}
		page, next := r.takePage(a, request)
		log = append(log, page...)
		if next != nil {
			link.Ask(a.From, next, callTimeout)
		} else {
			waiting--
			if a.Err == nil {
				finished++
			}
		}
		until = link.Now().Add(callTimeout)
		if finished >= c.genesis.Threshold {
			until = link.Now().Add(2 * r.patience(new(source)))
		}
	}
	if finished == 0 || link.Err() != nil && finished < c.genesis.Threshold {
		return nil, proof.Gap{}, fmt.Errorf("%w: only %d members listed their revisions", ErrRefused, finished)
	}
	return distinct(log), r.route.Charter.Gap, nil
}

// takePage returns the valid proofs in a page, and the request for the next page if there is one.
func (r *read) takePage(a rpc.Answer, request *wire.Log) (valid []proof.Verified, next *wire.Log) {
	page, err := rpc.As[*wire.Proofs](a)
	if err != nil {
		return nil, nil
	}
	for i := range page.Proofs {
		v, err := r.verifier.Verify(&page.Proofs[i], r.now())
		if err != nil || v.Ref().Block != r.block || !request.Before.IsZero() && !request.Before.After(v.Revision()) {
			return valid, nil
		}
		valid = append(valid, v)
	}
	if page.More && len(valid) > 0 {
		next = &wire.Log{Block: r.block, Before: valid[len(valid)-1].Revision()}
	}
	return valid, next
}

// distinct sorts proofs by rank, and keeps the best one of each proposal.
func distinct(log []proof.Verified) []proof.Verified {
	slices.SortFunc(log, func(a, b proof.Verified) int {
		switch {
		case a.Outranks(b):
			return -1
		case b.Outranks(a):
			return 1
		}
		return 0
	})
	seen := make(map[proof.Hash]bool)
	return slices.DeleteFunc(log, func(v proof.Verified) bool {
		repeat := seen[v.Ref().Hash]
		seen[v.Ref().Hash] = true
		return repeat
	})
}
