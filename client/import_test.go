package client_test

import (
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/common/retention"
)

func TestAnImportLeavesTheOwnersOwnDeleteInForce(t *testing.T) {
	slow.EvenIfShort(t)
	t.Parallel()
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("draft")
	r.writeOld(tombstone)
	_, err := r.atNext.MoveWith(t.Context(), r.from, r.history(), client.MoveOptions{PublishUnsure: true})
	r.require(err == nil, "move: %v", err)
	log, _ := r.log(r.atNext)
	r.require(len(log) == 2 && log[1].Deleted && !retention.IsDisowned(log[1].Proof.Proposal.ID), "the delete is missing or void")
}

func TestABlockThatBothNetworksHaveErasedIsNoConflict(t *testing.T) {
	slow.Test(t)
	r := startTwoNetworks(t).newRemoval(t)
	r.writeOld("part", tombstone)
	r.move(mishap{})
	r.write(r.atNext, tombstone)
	r.prune(r.atNext, func(n int) int { return n - 1 })
	r.writeOld(tombstone, tombstone) // so that more tombstones are left of it than in the new network
	r.prune(r.atOld, func(int) int { return 1 })
	written, err := r.move(mishap{})
	r.require(written == 0 && err == nil, "the move wrote %d revisions, and gave %v", written, err)
}
