# What a write may replace

**What ships.** `add` commits on the revision that it read at its start. A write that would hide a folder or a block is refused without `--replace`. [The manual](../docs/folders.md#what-a-write-replaces) lists the cases.

## The problem

On the real programs, two writers who added under one name both exited with 0, and the newest revision lacked one's files. So did an empty mount point that was added over its folder, and a `put` with a mistyped name.
The last gave a warning, afterwards. The older revision was still there, but readers and mirrors follow the newest.

## Options for `put`

| | round trips before the write (by the code) | why not |
|---|---|---|
| read beside the write, and warn | 0 | It has happened by then. |
| the same, and write the folder back | 0 | Readers see the block meanwhile, and a crash leaves it. |
| members refuse a block over a folder | 0 | They would have to know the archive's format. |
| read, then write on a condition | 2 or 3 | Racing `put`s would fail, and so would all during a gap. |
| read, then write | 1 | It shipped at first. The write has a round trip of its own in which it signs nothing. |
| **read beside the permit or the upload, and propose afterwards** | 0, or 1 if the write needs no permit | A folder that is added between the read and the proposal is replaced. |

The command and the gateway pay that. `Client.Put` knows nothing of folders, and is as it was.
At first a small block took a second read, for its bytes. Now the read asks for them with the proof if the block could be a manifest. If the read takes over a tenth of the timeout, the write is refused and made again afterwards, so that it keeps all of its time.
A small write to a cohort that was open lately asks for no permit, so there the read still costs its round trip. To hide that, the proposal would have to leave first, and a liar could then bring it to life.
A read gives up on a short cohort sooner than a write, so this one is repeated for as long as a write would wait. It goes without floors, and a gap or lost bytes do not stop the write.

| | `7df0df12` | with the checks |
|---|---|---|
| `PUT` of 4 KB to new names, one client, a second | 188 (169 to 202) | 171 (90 to 210) |
| the same over blocks | 158 (129 to 207) | 186 (134 to 207) |
| new names, 16 clients | 597 (525 to 666) | 495 (490 to 519) |
| over blocks, 16 clients | 571 (323 to 619) | 489 (401 to 568) |
| `add` of 20,000 files of 1 KB | 1.6 s (1.4 to 2.3) | 2.0 s (1.8 to 2.4) |

Each is the median and range of four runs, taken alternately, with seven peers on loopback and everything on four cores of a very busy machine. The second column has the other changes since that commit too, among them the lease on each file.
So they show only that the cost is about a sixth under load. `?replace` avoids it.

## `add` during a gap

A cohort that looks for lost terms refuses conditional writes, for up to a week. To fail would stop every nightly `add` to its names, and to drop the condition would bring the fault back.
So `add` writes without one, and reads the log before and after. Each writer reads after its own write is saved, so the later of two sees the earlier, and writes that one's manifest back.

## What is left

A tree of which only a part is unmounted looks like one from which files were deleted, and is saved.
