package archive

import "context"

// NamedChunk is [Archive.Chunk] for one that a manifest names, which an order may hide while that manifest can still be read.
// So it is between a folder's delete and its erasure.
func (a *Archive) NamedChunk(ctx context.Context, id ChunkID) ([]byte, error) {
	return a.namedChunk(ctx, id)
}
