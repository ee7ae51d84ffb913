// Package archive keeps files and folders of any size as blocks.
//
// A folder is added under a name, and each revision of the block with that name
// is a manifest: one version of the whole folder. Everything else is in chunks,
// which are blocks named for the hash of their bytes. So the proof of a manifest
// vouches for every byte below it, and only the manifest needs a quorum and a floor.
// Versions of a folder share their chunks, and an interrupted upload has nothing to remember.
//
// The manifest is the root of an index, which is a B-tree of all the folder's paths.
// Small files lie side by side in packs, and a large file is cut into chunks of its own.
// Pages, packs and chunks all end where their content says, so a change to one file
// leaves nearly all of them as they were. Hashes are of plain bytes: compression is
// only how a chunk is stored.
//
// The format is specified in docs/spec/folders.md, with the first one, which is still read.
package archive
