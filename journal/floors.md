# Floors: sorted records and a short log

**What ships.** A client keeps its *floors*, the newest revision of each block that it has returned or saved, in one file of 64-byte records that several processes can share. A floor is on disk before the call returns.
Most records are sorted and are searched where they lie. Only the latest few thousand, the tail, are read when the file is opened. A folder's chunks leave no floors.
Any damaged record is an error, and is never taken for a torn write. The code is [`storage/floors`](../internal/storage/floors).

The figures here are from `b1b6fac` or an earlier commit.

## The problem

Promise 2 rests on a client never forgetting a revision that it
has returned. A floor is read on every call and raised on every first read, and a
home is shared: `up` runs a gateway from the same folder that the command line uses.

At first every chunk of every folder left a floor, and opening read them all. With five million, `get` took 2.5 s and 850 MiB.
A chunk is checked against its hash, so its floor protects nothing, and it now has none. But a block's id is a hash, so the chunks' floors in an old home cannot be told from the others, and all must be kept.

## Options

The last two were built, so the others have reasons and no numbers.

| option | against it |
|---|---|
| A file for each block | Two syncs (file and folder) for each raise, which raises cannot share, and an inode for each block ever read. |
| Pebble or bbolt | Both lock their files for one writing process, so `get` would fail or wait while a gateway ran. |
| A log of checksummed batches | A flipped bit in the last batch looks just like a torn write. It would be dropped, and a floor would fall in silence. |
| A log of 64-byte records, all read into memory | Opening takes 2.5 s at five million. |
| **The same, with the older records sorted** | Damage among those is found only when a search or a rewrite meets it. |

## Why we chose

The third was our first idea, and fell to the question of how its tests would tell
a torn tail from damage. Records that never straddle a sector answer that: a crash
leaves one short or all zeros, so any other bad record is damage, even the last.
Each record also names the offset of its batch. Zeros followed by the same batch
are a write whose pages landed out of order; followed by a later batch, they had
been synced, and are damage. The test flips a bit in each byte of a log in turn.

Processes take turns by `flock`. Whoever reads another's records syncs the file
before relying on them, since their writer may have died before its own sync.

The log was already rewritten when it grew wasteful. The rewrite now sorts, and comes when the tail passes 4,096 records and eight times the square root of the rest.
At five million that is a copy of 320 MB for every 22,000 raises (calculated), during which this home's other raises wait. An old home is all tail, so the first command sorts it, once.

We measured these on a busy machine. With five million floors, `get` takes 0.03 to 0.04 s and 44 MiB, the same as with none. The one command that sorts them took 2.5 s and 580 MiB.
In `go test -bench . ./internal/storage/floors`, opening five million and finding one takes 0.14 ms, and `Raise` takes 9 µs of wall time each when many goroutines share syncs.

## What it cannot do

It does not notice a tail that was cut short or had its end zeroed while closed, nor a file that was deleted or put back from a backup.
A program older than this format refuses a file that has been sorted.

## A file that is gone

A damaged file was an error, but a missing one was made anew, and the error for damage even advised deleting it. A home that had just refused an old revision then returned it.
An empty file, `has-floors`, is now made after the floors, and a home that has it without them exits with 2 until `reset-floors` is run. That command keeps the old file under another name.
A `routes` file [counts too](bugs/reads-476.md), for the homes of `7df0df12`. A key with a genesis does not, since that is how a backup is meant to come back. An older copy of the floors is not noticed.
