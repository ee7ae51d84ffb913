package dashboard

import (
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"lanternpost.org/lanternpost/client"
	"lanternpost.org/lanternpost/proof"
)

// effectOf says what one revision of a log does. An order repeats the content of the revision before it, or its delete,
// and must not pass for the write that it repeats.
func effectOf(b *client.Block, log []*client.Block) string {
	ch := &b.Proof.Proposal.Change
	listed := func(r proof.Revision) int {
		return slices.IndexFunc(log, func(b *client.Block) bool { return b.Revision == r })
	}
	repeats := !ch.KeepFrom.IsZero() || ch.Deleted && ch.Cancels || ch.HideBelow.Term > 0 && !ch.HideBelow.After(ch.Parent)
	if i := listed(ch.Parent); i >= 0 && ch.IsOrder() {
		repeats = log[i].Deleted == ch.Deleted && log[i].Proof.Proposal.Content == ch.Content
	}
	// An order's bound is often just above a revision, and is not one itself.
	below := func(bound proof.Revision) string {
		switch {
		case bound.After(ch.Parent):
			return "all earlier revisions"
		case listed(bound) >= 0:
			return "the revisions before " + bound.String()
		}
		return "older revisions"
	}

	var effects []string
	when := func(applies bool, words string) {
		if applies {
			effects = append(effects, words)
		}
	}
	size := humanize.Bytes(uint64(b.Size))
	when(!repeats && !ch.Deleted, "saves "+size)
	when(!repeats && ch.Deleted, "deletes the block")
	when(ch.Cancels, "cancels earlier orders")
	when(ch.HideBelow.Term > 0, "hides "+below(ch.HideBelow))
	when(!ch.KeepFrom.IsZero(), "erases "+below(ch.KeepFrom))
	when(repeats && !ch.Deleted, "keeps the same "+size)
	when(repeats && ch.Deleted, "the block was deleted before")
	return strings.Join(effects, "; ")
}
