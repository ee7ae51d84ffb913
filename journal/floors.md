# Floors: a log of fixed records

**What ships.** A client keeps its *floors*, the newest revision of each block that it has returned or saved, in one log of 64-byte records that several processes can share. A floor is on disk before the call returns.
Any damaged record is an error, and is never taken for a torn write. The code is [`storage/floors`](../internal/storage/floors).

## The problem

Promise 2 rests on a client never forgetting a revision that it
has returned. A floor is read on every call and raised on every first read, and a
home is shared: `up` runs a gateway from the same folder that the command line uses.

## Options

Only the last was built, so the others have reasons and no numbers.

| option | against it |
|---|---|
| A file for each block | Two syncs (file and folder) for each raise, which raises cannot share, and an inode for each block ever read. |
| Pebble or bbolt | Both lock their files for one writing process, so `get` would fail or wait while a gateway ran. |
| A log of checksummed batches | A flipped bit in the last batch looks just like a torn write. It would be dropped, and a floor would fall in silence. |
| **A log of 64-byte records** | All floors are in memory, and opening reads the whole log. |

## Why we chose

The third was our first idea, and fell to the question of how its tests would tell
a torn tail from damage. Records that never straddle a sector answer that: a crash
leaves one short or all zeros, so any other bad record is damage, even the last.
Each record also names the offset of its batch. Zeros followed by the same batch
are a write whose pages landed out of order; followed by a later batch, they had
been synced, and are damage. The test flips a bit in each byte of a log in turn.

Processes take turns by `flock`. Whoever reads another's records syncs the file
before relying on them, since their writer may have died before its own sync.

We measured `go test -bench . -cpu 1 ./internal/storage/floors` once, on a shared
machine. `Get` takes 0.76 µs, with the one `stat` that looks for other processes'
raises. `Raise` takes 13 µs of wall time each when 64 goroutines share syncs.

## What it cannot do

It does not notice a log that was cut short or had its end
zeroed while closed, nor one that was deleted. A reader of many millions of blocks
would want an index on disk.
