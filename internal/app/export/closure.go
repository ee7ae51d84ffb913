package export

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"lanternpost.org/lanternpost/archive"
	"lanternpost.org/lanternpost/client"
)

// Incomplete says, in order, which revisions name chunks that the folder lacks. It passes over those that were never saved, and those whose own bytes it lacks.
func (e *Export) Incomplete(ctx context.Context) (lacks []error, _ error) {
	stock := archive.NewStock(e.Blocks, e.Bytes)
	var mu sync.Mutex
	err := Each(ctx, slices.Concat(stock.Blocks...), func(ctx context.Context, r *client.Remnant) error {
		content, err := e.Bytes(ctx, r)
		if err != nil || r.Unsaved {
			return nil
		} else if err = stock.Check(ctx, content); !errors.Is(err, client.ErrIncomplete) {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		lacks = append(lacks, fmt.Errorf("revision %v of %.80q: %w", r.Revision(), r.Proof().Proposal.Name, err))
		return nil
	})
	slices.SortFunc(lacks, func(a, b error) int { return strings.Compare(a.Error(), b.Error()) })
	return lacks, err
}

// AddChunks puts in the proofs of those chunks of a later salvage that the export lacks, and returns them.
//
// A listing may pass a chunk's name before that is written, and then reach the revision that names it. A listing that begins after the first has ended
// shows every such chunk. Its other blocks are left out, since they may name still later ones.
func (e *Export) AddChunks(ctx context.Context, later *client.Salvage) ([]*client.Remnant, error) {
	has := make(map[string]bool)
	for _, r := range slices.Concat(e.Blocks...) {
		has[stemOf(r.Ref())] = true
	}
	more := slices.DeleteFunc(slices.Concat(later.Blocks...), func(r *client.Remnant) bool {
		// An erasure would take from the export a chunk that it may need.
		return !isChunk(r) || has[stemOf(r.Ref())] || r.Proof().Proposal.Deleted
	})
	e.Add(more)
	return more, e.writeProofs(ctx, more)
}
