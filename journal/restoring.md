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

The questions are put together, after all that stands in nothing's way has been written, so that each index is read once. A file is looked at again just before it is replaced, since it may have been edited meanwhile.
`--sync` deletes last, and not at all if a file could not be fetched: after a move, the old path may have the last copy.

## What is left

That a revision names some bytes does not show that the network still has them. `check` does.
An edit in the moment between the last look and the rename is lost. On a disk that ignores case, a name whose case has changed is reported by `--sync`, and must be renamed by hand.
