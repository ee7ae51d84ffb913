package client_test

import (
	"testing"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/internal/base/slow"
	"lanternpost.org/lanternpost/internal/protocol/retention"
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
