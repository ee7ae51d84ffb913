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
| **read, then write** | 1, or 2 over a block of up to 128 KiB | A folder that is added between the two is replaced. |

The command and the gateway pay that. `Client.Put` knows nothing of folders, and is as it was.

## `add` during a gap

A cohort that looks for lost terms refuses conditional writes, for up to a week. To fail would stop every nightly `add` to its names, and to drop the condition would bring the fault back.
So `add` writes without one, and reads the log before and after. Each writer reads after its own write is saved, so the later of two sees the earlier, and writes that one's manifest back.

## What is left

A tree of which only a part is unmounted looks like one from which files were deleted, and is saved.
