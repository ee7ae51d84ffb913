package quorum

import (
	"fmt"
	"slices"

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
