# The store: one log, and an index that can be thrown away

**What ships.** A peer writes everything, proofs and bytes alike, to one log of checksummed records. An index says where each record is. Its changes gather in a B-tree in memory, and are handed to Pebble only after the log is synced.
Any damage to the index means a rebuild from the log. A store that finds it has lost synced records takes a new id, unless [it can tell which](recovery.md#a-damaged-record). [Restored backups](backups.md) have an entry of their own.

All figures are measured, on ext4 in a shared virtual machine of 32 cores, when the store was first written. Trust the comparisons more than the absolute values. All but the last table come from trial variants that we did not keep.

The figures here are from `b1b6fac` or an earlier commit.

## The problem

A member syncs twice for each write, a read asks seven members for a block's newest revision, and a peer with 52,500 blocks has to idle in 40 MiB. Volunteers' disks fill up, flip bits and are restored from old copies.

## Which file is the truth?

If proofs lived in Pebble and bytes in the log, a write would need two syncs in order, and one bad file in Pebble could lose proofs that nobody else has. So the log holds everything.
The saved index must then never be ahead of the synced log, but Pebble flushes when it likes.

| how the index is written | CPU for a write, median of three |
|---|---|
| straight into Pebble, with its log | 85 µs for the index alone |
| straight into Pebble, without it | 83 µs for the index alone |
| **kept in a B-tree, handed over as a finished file after a sync** | **51 µs for the whole store** |

These were empty blocks with no syncs, in a store of 52,500. The first two rows only wrote keys of the same shapes to Pebble, so they are a rough guide.

The B-tree is cheapest. A pending proposal comes and goes in it without reaching the disk, we choose the moment of saving, and a full disk is an ordinary error, since the changes just stay in memory.

## Was a record torn, or lost?

A store that has forgotten something that it acknowledged, and cannot say what, must take a new id. One that merely lost an unfinished write must not, or a power cut everywhere would not mend itself. A bad checksum looks the same in both cases.

So each sync is followed by a **seal**, which is a record of how far the sync reached. Damage before a seal is a loss. The seal is not itself synced, so we miss one case: a power cut that takes the seal, together with damage to a body, or to more than one byte, in that very last group of records.

| one write and sync, median of nine runs of 400 | CPU | wall |
|---|---|---|
| append, fsync | 138 µs | 300 µs |
| append, fsync, seal | 135 µs | 279 µs |
| append, fdatasync | 138 µs | 318 µs |
| fallocate ahead, fdatasync, seal | 114 µs | 268 µs |
| **zeros written ahead, fdatasync, seal** | **81 µs** | **173 µs** |

So the end of the log is padded with up to 256 KiB of zeros, which took a lone writer's whole write from 288 µs of processor time to 215.
The price is that a file's length no longer shows how far the log reaches, so opening the store also looks for the last record that the index knows.

## Compaction

A compaction finds the live records by a pass over the index, so it reads nothing dead, and damage to the log cannot hide a record from it. A [large store](large-peer.md) first skims its victims.

It does not copy removals forward, since that would mean knowing which older files still mention each revision. So a rebuild can bring back a valid proof, which is then released again.

## Fingerprints

[Reconcile](reconcile.md) compares stores by fingerprints. Sums or XORs of hashes can be updated in place, but a liar can solve for a set that matches. So we keep a Merkle trie.
A write only forgets the digests on its path, and the next comparison works them out. With a million revisions, the first comparison ever took 0.8 s.

## What it costs

These are medians of three, from `go test -run - -bench . -cpu 4 ./internal/storage/store`. `Top` finds a block's newest revision. The store holds 52,500 blocks, except where a count is given and for `SetStamp`, which has 30,000.
Some have [since](write-cost.md#what-we-kept) become cheaper.

| | time |
|---|---|
| `Top`: cached / not | 0.15 / 8.2 µs |
| `Proof`: top cached / not | 3.5 / 13 µs |
| `Bytes`, 4 KB: top cached / not | 3.8 / 13 µs (CRC-32C takes 0.18 µs of it; BLAKE3 would take 1.3) |
| a write of 4 KB: no sync / 64 writers / one writer | 38 / 99 / 733 µs |
| a write of 512 KB, 64 writers | 413 µs |
| a write and `Top` on a block with 100,000 revisions, no sync | 18 µs |
| `SetStamp`, in batches of 1,000 | 34 µs and 446 bytes |
| close and open / the same with a rebuild of the index | 21 ms / 1.2 s |
| a million revisions: close, open and `Summary` / one change and `Summary` | 14 ms / 0.45 ms |

## What failed

- **Pebble is never idle.** With its own scheduler and disk watchdog, it used 0.2% of a core, out of a peer's budget of 0.3%. With a small scheduler of ours and no watchdog, it uses under a tenth of that.
- **Pebble cannot open on a full disk.** It retries a flush for ever. Our disk in memory had passed every test of a full disk, and a real tmpfs of 32 MiB hung at the first restart. On a full disk the index now opens for reading only.
- **Pebble's cache of 2 MiB cost far more,** because it comes from malloc, which keeps an arena for each thread. The process took 22.6 MiB as it came, 17.5 with one arena set in Go's `init`, and 11.1 with one set before any thread starts.
- **Pebble ends the process on corruption.** Now any error, panic or fatal message means a rebuild, except for a read that the disk fails [only for a moment](bugs/outside-43.md). We flipped 3,773 single bits in a stopped index and 58 in a running one, and none changed an answer.
- **The first compaction used all the room that there was.** That sometimes left none to save the index, without which nothing can be deleted. It now uses half.
- **Pruning 100,000 revisions at once shut readers out for 1.0 s.** In pages it takes as long, and the slowest read meanwhile took 29 ms.

## Our wrong guesses

We expected that turning off Pebble's own log would save time, and it saved nothing that we could measure. Separate runs suggested that seals cost 5 to 14% of a write, and interleaved runs showed that to be noise.

## What is left

- A rebuild reads the whole log, and the store answers nothing meanwhile.
- A disk that someone else has filled to the last byte cannot be compacted until some room returns.
- After a failed sync the store only reads, until it is restarted.
- A file that holds something [set aside](bugs/repair-1.md) is not compacted. If a record in it is damaged beyond telling what it was, that is for good.

## Descriptors

The store kept every segment open, and looked for every file each five seconds. At 64 MiB a segment, a peer stopped at 1.1 TB with "too many open files".
It now keeps 128 open, and closes those that have not been used since their last turn. A read of an open segment takes no lock: Go lets a call that is under way outlive its file's `Close`, and one that comes too late opens the file again.
The segment that was written last is never closed, since a failed write-back might not be reported to a later descriptor.
We first knew a closed segment by its inode number, as we do an open one. FAT, SMB and many FUSE mounts do not keep those, so a sound file would have seemed replaced. It is now known by its name and length.

Each inspection looks for the last segment, one whose read has just failed, and 64 others in turn. So a deleted folder is noticed as soon as before, and one file of a terabyte at its first read or within 21 minutes (calculated).
