# Folders: one index of paths, packs, and hashes of plain bytes

**What ships.** A manifest is the root of a B-tree of all the folder's paths. Small files lie together in packs, large ones are cut by a rolling hash, and each chunk is stored with zstd if that helps.
Every hash is of plain bytes. Only the manifest has a quorum and a floor. Chunks are named by folder, and one whose cohort stalls goes to another.
[Another entry](freeing-space.md) says how they are freed. [The specification](../docs/spec/folders.md) has the details, and the code is the public package [`archive`](../archive).

The figures here are from `b1b6fac` or an earlier commit.

## The problem

In the first format every file and every listing was a block, read with a quorum, and listings were fetched one after another.
At a round trip of 50 ms, Go's source tree took 77 s to restore and 999 MiB of disk in all. A file five folders deep took a read for each folder.
All folders shared their chunks, so that none could ever be freed. Listings could name each other, so that 15 of them made 49,151 entries.

## The index

| option | for and against |
|---|---|
| A listing for each folder, fetched ahead | Five times faster in a prototype. But a path still costs a read for each level, and a repeated listing is still a bomb. |
| One stream of all files, with offsets in the index | The fewest blocks. But one file that grows moves every later offset, and so changes the whole index. |
| **A B-tree of whole paths, whose pages own their packs** | A path costs one page, or two among a million files, however deep it is. A change stays within its pack and the pages above it. |

Only the last was built; for folders in the first format, the listings of one folder's subfolders are fetched side by side. The tree's keys keep a folder's entries together, and also everything below it, so listing a folder and `restore --path` each read one run of pages.
A parent bounds the keys of its children, so no page can be met twice: the bomb cannot be written down, and a lookup cannot disagree with a walk.
Packs and pages end after a path whose hash says so. A pack has no least size, so that a change cannot move the cuts that follow it.
Packs average about 220 KiB, and files over 128 KiB have their own chunks, so that moving one uploads nothing.

The price is that equal small files are stored twice, and that changing one uploads its neighbours again.

## Compression, and what is hashed

The obvious way is to name a chunk by the hash of what is stored. Then a browser needs a decompressor. That means either deflate, which it has, or about a fifth of its 50 KB for zstd.
Worse, a folder could be mended from the original files only by the very compressor that first stored it, and a new version of the library would upload everything again.

So chunks are named by their plain bytes, and compression is a matter between the writer and the peers. A gateway hands out plain chunks, and a browser needs only hashes.
It checks a small file by its SHA-256 without fetching the pack. The codec was then free to choose, and is zstd, which the program already had. Its output is cut off at 1 MiB.

The price is that a compressed block's proof does not show which chunk it holds. `add` compresses the chunk and compares, and reads the block only if that differs.
`where` takes a block with a single revision to be what `add` wrote, and reads any other.

A large file has both chunk hashes and a SHA-256, which a dishonest writer could make disagree. The chunks decide, and whoever reads the whole file checks both.

## A stalled cohort

A chunk has eight names, each of which falls in some cohort by chance. A writer or reader goes on to the next when one fails or is late.
Late means a second, and three times the age of the oldest transfer that has lately shown life. That age includes the queue on the caller's own line, so a slow line diverts nothing.

We could have recorded the name in the chunk's parent. But then a page could not be hashed until its uploads had ended, and a lost chunk could not be mended elsewhere without a new manifest.
The price is that a diverted chunk costs its readers one more read, and that the next `add` uploads it again under its first name.
The manifest has only one place, so a stall there still makes an `add` fail, though its chunks are saved.

With 3 of 12 peers paused, `add` of Go's tree took 16 s on loopback against 3.5, and diverted 178 chunks. That includes a wait for the manifest's own cohort to be mended.
Through 2 Mbit/s, 4 MB took 19 s and diverted none. Both are single runs.

## What it came to

Go's source tree has 11,478 files and 122 MiB. It crossed a line of 50 Mbit/s and 50 ms, with real packets, to `lanternpost up`. All ran on three cores of a busy machine. These are measured: ours are the medians of four runs, whose worst were 11.0 and 9.6 s, and the others are single runs.

| | to store | to restore | after one small change | disk |
|---|---|---|---|---|
| plain tar, over one TCP connection | 23.6 s | 23.6 s | | 131 MiB |
| Lanternpost | 10.8 s, 60 MiB sent | 9.2 s, 40 MiB received | 1.8 s, 0.8 MiB sent | 216 MiB for seven copies |
| restic 0.14.0, to `rclone serve restic` | 9.3 s, 41 MiB sent | 147 s, 39 MiB received | 2.4 s, 0.03 MiB sent | 37 MiB for one |

The target was 0.6 of tar's time. This restic is Debian's, and an old one; we did not look into its slow restore, or try a newer one.
A file of 57 MiB of random bytes took 15.1 s to store and 12.1 s to restore, where the line alone needs 9.6.

A million files in one folder, a tenth of them with a few bytes and the rest empty, took 171 MiB of memory to add, 80 to restore, and 78 to list.
Most of that is the folder's sorted names, so it grows with the largest folder and not with the tree. Since [archive-121](bugs/archive-121.md), a restore also keeps some 25 bytes for each file of the tree.

## Receipts

A receipt holds the pages and lists in the order that a walk needs them, so writing and checking both stream, and are the same walk over another source.
With only the manifest it would be smaller, but the checker would have to cut files exactly as the writer did, for ever, and could not say which file differs.

## Our wrong guesses

We first left small files unpacked because Go's tree took seconds on loopback. We also thought that sharing chunks among all folders was free, and it cost us the ability to delete.
