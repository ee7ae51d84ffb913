# What a restore may replace

**What ships.** `restore` replaces, and `--sync` deletes, only a file whose bytes some revision of the folder has at that path. It names the others, which take `--overwrite`. [The manual](../docs/folders.md#restoring) has the rules.

## The problem

`restore` replaced every file that differed. To mix it up with `add` destroyed the only copy of an edit, with exit code 0. Each guard against that recognised one kind of precious file, such as a key or a home, and [missed the next](bugs/archive-765.md).

## Options

These are reasoned, and only the last was built.

| option | verdict |
|---|---|
| Keep a file that is newer than the stored one | Times are copied and set back, and a restore of an older revision would keep everything. |
| Note in the target what was restored there | A copy of the target would lack the note, and `add` would publish it. |
| Move what is replaced aside | It fills the disk of a mirror. |
| **Ask the revisions** | It needs no state. Where files differ, it reads older indexes, newest first, until all are found. A file that was never saved costs a look at every revision. |

The questions are put together, after all that stands in nothing's way has been written, so that each index is read once.
`--sync` deletes last, and not at all if a file could not be fetched: after a move, the old path may have the last copy.

Only a confirmed log is asked, since any other may list what has been pruned.

## An edit during the restore

The verdict on a file was trusted while its inode, size and time were the same, and the rename came after the last look. Both lost edits: [archive-6210](bugs/archive-6210.md) and [archive-6212](bugs/archive-6212.md).

| option | verdict |
|---|---|
| Also compare the time of last change | FAT has none, a write through a mapping need not move it, and it leaves the moment before the rename. |
| Read the file again, and rename | It leaves that moment. |
| Only read it after it is moved aside | A crash during that reading would leave an edit under a draft's name, which the next run removes. |
| Keep a hard link to it during the rename | It misses an editor that saves by a rename, and FAT has no links. |
| **Read it again under a lease, exchange it with the draft, and delete it only if no writer has come** | Chosen. Where a lease proves nothing, it is read a third time under the draft's name. If it has changed, the exchange is undone. |

One guess was wrong. After a broken lease we first read the file again, found it the same, and deleted it. But the writer was still waiting, and then wrote to the deleted file. A broken lease now always puts the file back.

It costs one more reading of each file that is replaced or deleted, or two without a lease. That was not timed. A writer can be held up for as long as that reading takes, and at most for the kernel's 45 s.
Without an exchange it takes three renames, so the name is absent for a moment, and after a crash in that moment until the next run. We chose that over a lost edit, since the old bytes are saved.

## What is left

That a revision names some bytes does not show that the network still has them. `check` does.
An edit is still lost if it comes after the last reading and the restore is also killed before it has put the file back. Where there are no leases, and [for another user's file](bugs/archive-7506.md), a program that holds a file open, and writes only after it has been replaced, writes to the deleted one.
