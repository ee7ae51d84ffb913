# The store: one log, and an index that can be thrown away

All figures are measured, on ext4 in a 32-core virtual machine that other work was using too, so
trust the comparisons more than the absolute values. Those in the last table come from
`go test -run - -bench . -cpu 4 ./internal/storage/store`; the others from throwaway variants of that code.

## The problem

A member syncs twice for each write, a read asks seven members for a block's top, and a peer with
52,500 blocks has to idle in 40 MiB. Volunteers' disks fill up, flip bits and get restored from
old copies. The starting design had chosen segments for bytes and Pebble for the index, and left
recovery and compaction open.

## Which is the truth?

If proofs lived in Pebble and bytes in segments, a write would need two syncs in order, and one bad
file in Pebble could lose proofs that nobody else has. So the log holds everything, and the index
only says where. The saved index must then never be ahead of the synced log, but Pebble flushes
when it likes.

| how the index is written | CPU for a write, median of three |
|---|---|
| straight into Pebble, with its log | 85 µs for the index alone |
| straight into Pebble, without it | 83 µs for the index alone |
| **kept in a B-tree, handed over as a finished file after a sync** | **51 µs for the whole store** |

(Empty blocks, no syncs, 52,500 blocks to start with. The first two rows write keys of the same
shapes to Pebble with a 2 MiB memory table and its default compression, so they are a rough guide.)

Turning Pebble's log off saved nothing that we could measure. In the B-tree a pending proposal
comes and goes without reaching the disk, we choose the moment of saving, and a full disk is an
ordinary error: the changes just stay in memory. The simulator runs the same code over a sorted slice.

## Torn or lost?

A store that has forgotten something it acknowledged must take a new id; one that merely lost an
unfinished write must not, or a power cut everywhere would not heal by itself. A bad checksum looks the
same in both cases. So each sync is followed by a *seal*, a record of how far it reached. Damage
under a seal is a loss. The seal is not itself synced, so the one case that we miss is a power
cut that takes the seal, together with a flipped bit in that very last group of records.

Separate runs suggested that seals cost 5 to 14% of a write's CPU. Interleaved runs showed that to be
noise, and showed where the cost really is:

| one write and sync, median of nine runs of 400 | CPU | wall |
|---|---|---|
| append, fsync | 138 µs | 300 µs |
| append, fsync, seal | 135 µs | 279 µs |
| append, fdatasync | 138 µs | 318 µs |
| fallocate ahead, fdatasync, seal | 114 µs | 268 µs |
| **zeros written ahead, fdatasync, seal** | **81 µs** | **173 µs** |

So a segment that grows by small writes is padded with up to 256 KiB of zeros. A lone writer's whole
write fell from 288 to 215 µs of CPU. The price: a file's length no longer shows that the log
reaches the index's checkpoint, so opening also looks for the last record that the index knows.

## What went wrong with Pebble

- **It is never idle.** With its own scheduler and disk watchdog the process used 40 ms of CPU in 20 s: 0.2%
  of a core, of a peer's budget of 0.3%. With a small scheduler of ours and no watchdog, under 4 ms.
- **It cannot open on a full disk.** It retries a flush for ever. The disk in memory had passed every full-disk
  test; a real 32 MiB tmpfs hung at the first restart. A full disk now opens the index for reading
  only, and `TestReallyFullDiskServesRestartsAndRecovers` keeps the tmpfs.
- **A 2 MiB cache cost far more.** Under cgo it comes from malloc, which keeps an arena for each thread.
  Anonymous PSS after writing and reading 52,500 blocks with 32 cores, median of three, in a process that starts
  at about 2.4 MiB: 22.6 MiB as it came, 17.5 with one arena set in Go's `init`, **11.1** with one set before any thread starts.
- **It ends the process on corruption,** by default. Now any error, panic or fatal message means a rebuild.
  3,773 single-bit flips in a stopped index (every byte of the manifest among them), and 58 under a running one, changed no answer.

## Compaction

A compaction finds live records by a pass over the index, not the segment, so it reads nothing dead
and damage cannot hide a record from it. Up to eight segments share a pass.

Removals are not copied forward. Doing so means knowing which older segments still mention each
revision; not doing so means that a rebuild can bring back a valid proof, which is then released
again. Deleted notes are copied forward, because a stale note could mislead.

The first planner took as many segments as there was room to copy. On the tmpfs that sometimes left
no room to save the index, without which nothing can be deleted. It now uses half of the room.

Pruning 100,000 revisions in one piece shut readers out for 1.0 s. In pages it takes as long, and the
slowest `Top` meanwhile took 29 ms (one run each).

## Fingerprints

XORs and sums of hashes can be updated in place, but a liar can solve for a set that matches. A
Merkle trie has to rehash a path, so a write only forgets the digests on its path and the next
`Summary` works them out. Digests are saved with the index. With a million revisions, the first summary ever took
0.8 s; after that, see below. A test caught the first version reading the same 513 items again at each
level above a busy block.

## Figures

Medians of three. The store holds 52,500 blocks, except where a count is given and for `SetStamp`, which has 30,000.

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

## A backup of the whole folder

The mark beside the store gives away a restored store, but most people would restore the folder, and nothing inside that can tell. With more than f such members, a cohort handed over a term whose end it had forgotten, and read stale as fresh.
Somebody else has to remember.

| who | why not |
|---|---|
| fellow members | Those who could tell may be the ones who are down, and f liars could disown every honest store after a power cut. |
| the ledger | It would survive anything, but 40,000 marks change with every write. |
| **each steward, in memory, from heartbeats** | Chosen. It costs under 30 bytes a heartbeat, and the reply to the first is needed before a restarted peer can do anything but serve. |

The peer goes by the highest mark that an honest steward must have heard, so one liar can neither hide a backup nor invent one. Until a quorum has answered it does not enrol, and hands over no term.
So a peer that restarts cut off from the stewards no longer counts toward a handover, which costs time.

Four of seven members were restored from whole folders, with the only other witness of the last write down (measured, one run each). Without the check a new reader got the draft, marked fresh.
With it, reads were unconfirmed until the gap was reported as written off.

That first version had five gaps. Four are closed.

| a backup passed if | now |
|---|---|
| the stewards had restarted meanwhile | They save the marks once in a lease, and when they stop. That is about 2 MB every two minutes at 40,000 peers (calculated). We had thought that peers would simply say their marks again, but the peer that matters is the one that is down. |
| it was restarted again before it reached them, having grown past its old mark by repair | The mark at which it was first opened is a note in the store, until the stewards have judged it. |
| it was of an earlier store, as when one backup is restored twice | A store that the ledger does not name takes a new id. If it is simply new, that costs nothing. Remembering several stores for each peer would have let a liar flush the rest out. |
| it was restored in the middle of a handover, and had not yet heard from the stewards | Every request of a handover waits for the check, and not only the first. |

The fifth stays: a backup that lacks only what was written since the last heartbeat that the stewards remember. Byte for byte, it is the disk that a power cut at the moment of the backup would have left.
Only someone who saw the later writes can tell the two apart, and a handover already waits for such members until their leases end.

| to close it | why not |
|---|---|
| Tell the stewards before each acknowledgement | Every write would wait for them, and stop with them. |
| Never count a member that crashed | A power cut everywhere would leave every cohort incomplete until it was written off, which is a week. |
| Note when a file of the store was created, which copying does not preserve | It sees `cp` and `tar`, but neither a snapshot of the disk nor `rsync` onto the old files. And it takes a folder that was only moved for a backup. Not tried. |

It gives a wrong answer only if, in one cohort, such members and the liars are over f, and every other member who had the write is down.

## Left undone

- A rebuild reads the whole log, and the store answers nothing meanwhile.
- A disk that someone else has filled to the last byte cannot be compacted until some room returns.
- After a failed sync the store only reads, until it is restarted.
