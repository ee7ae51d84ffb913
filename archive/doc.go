// Package archive keeps files and folders of any size as blocks.
//
// A folder is added under a name, and each revision of the block with that name
// is a manifest: one version of the whole folder. Everything else is in chunks,
// which are blocks named for the hash of their bytes. So a chunk is stored once
// however many files and versions hold it, an interrupted upload has nothing to
// remember, and the proof of a manifest vouches for every byte below it.
// Chunks are never freed.
//
// # Format
//
// A blob is a string of bytes of any length, referred to as (size, depth, hash).
// At depth 0 the hash names a chunk with the bytes; above, a chunk with a list
// of up to 1,024 blobs that follow one another. An empty blob has no chunk.
//
//	manifest   "LPA", version 2, files, bytes, the blob of the top listing, and the
//	           number of folders and links, which version 1 lacks
//	listing    entries in order of name, each after its length
//	entry      name, kind, permissions, time, and a blob or a link's target
//	chunk      the block ".lanternpost/chunk/" + its BLAKE3 hash in hex
//	catalogue  the block ".lanternpost/folders": names that were added, one a line
//	receipt    "LPR", version 1, then, each after its length: the manifest's proof,
//	           the manifest, and the chunks of listings and lists in the order
//	           that a walk needs them
package archive
