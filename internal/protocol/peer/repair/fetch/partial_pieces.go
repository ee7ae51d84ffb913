package fetch

import (
	"maps"
	"slices"
	"sync"
	"time"

	"lanternpost.org/lanternpost/internal/protocol/common/piece"
	"lanternpost.org/lanternpost/proof"
)

const (
	// maxUnfinished is how many revisions have their pieces kept. The first keep their places, since a sweep would push each out before its next turn.
	maxUnfinished = 16
	// unfinishedSweeps is for how many of the longest pauses between sweeps they are kept while no more come.
	unfinishedSweeps = 8
)

// unfinished has the pieces that downloads have got of revisions that they could not complete.
// A holder that refuses most requests might otherwise never send all of a revision in one go.
type unfinished struct {
	mu   sync.Mutex
	kept map[proof.Ref]keptPieces
}

type keptPieces struct {
	pieces [][]byte // nil until they have come
	grew   time.Time
}

// piecesOf returns the pieces to go on from, of which at least one is missing.
func (r *Fetcher) piecesOf(w *want) [][]byte {
	r.unfinished.mu.Lock()
	defer r.unfinished.mu.Unlock()
	pieces := make([][]byte, piece.Count(w.Size))
	copy(pieces, r.unfinished.kept[w.Ref].pieces)
	return pieces
}

// keepPieces keeps what a download has added to the revisions that are still wanted, and forgets the others.
func (r *Fetcher) keepPieces(page []*want) {
	u, now := &r.unfinished, r.Now()
	u.mu.Lock()
	defer u.mu.Unlock()
	maps.DeleteFunc(u.kept, func(ref proof.Ref, k keptPieces) bool {
		return !r.Wants(ref) || now.Sub(k.grew) > unfinishedSweeps*r.Genesis.Timing.Reconcile.Std()
	})
	for _, w := range page {
		old, known := u.kept[w.Ref]
		if countPieces(w.pieces) > countPieces(old.pieces) && (known || len(u.kept) < maxUnfinished) && r.Wants(w.Ref) {
			u.kept[w.Ref] = keptPieces{w.pieces, now}
		}
	}
}

func countPieces(pieces [][]byte) int {
	return len(slices.DeleteFunc(slices.Clone(pieces), func(bytes []byte) bool { return bytes == nil }))
}

// missingFrom returns the first piece from the i'th on that has not come, or the number of pieces.
func (w *want) missingFrom(i int) int {
	for i < len(w.pieces) && w.pieces[i] != nil {
		i++
	}
	return i
}
