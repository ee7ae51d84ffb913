# Starting anew after a failed sync, or a disk that went away

**What ships.** A store that fails a sync, or finds a file of its log gone or replaced, fails every call from then on. Its peer closes everything and opens again, with another store, voting key and sockets, once the disk is mounted. If that happens twice within ten minutes, or the start fails, the peer first rests: it opens the store only for reading, and serves. Rests double from one lease up to ten minutes, and one ends early when a sync of a small file beside the store has failed and then works.

## The problem

A running store tried to outlive these faults. After a failed sync its index pointed at records that had been cut off, so it served some of them from memory, and hid others. That made five bugs in a row, of which [store-944](bugs/store-944.md) and [store-1053](bugs/store-1053.md) stayed open, since an index cannot go back.
After a remount it opened itself again in place, and had to take a new id, because callers with unsynced writes lived on ([store-820](bugs/store-820.md)). The documented cure for all three was a restart.

## Options

| option | why, or why not |
|---|---|
| An index that can go back | A second copy of every change until its sync, on the path of every write. It does nothing for a remount. |
| Exit, and leave it to a supervisor | A volunteer who runs `join` in a terminal has none, and the peer would be down while syncs fail. |
| Execute the program again | It lets go of the home's lock, so a waiting `leave` takes the peer for dead. It would run a program that was installed meanwhile, and an empty home would make a new identity. |
| **Open the peer again within its process** | Chosen. The objection of [store-487](bugs/store-487.md), that callers outlive a reopening, does not hold: they have the old store, which never works again. |

## What a plain restart would have lost

- **Reads while syncs go on failing.** A start syncs the log, so it fails on such a disk, which may have last copies. Hence the rest, in which nothing is written or synced. A leaver goes on resting, and leaves as one with a read-only disk does.
- **The test for a fork.** Two copies of a store can have the same segments and length. So the old store hands over a digest of the headers that it has synced in its last segment, and a log that departs from that takes a new id. A fork from before the peer was opened shows only as it does at any start.

## On the real programs

One run, with seven peers and the local timers. Three peers' disks were unmounted for 16 s: no store took a new id, and `status` came back to `ok`. Every sync of all seven then failed for 70 s: all 17 reads were right, the first of them with exit code 9, and writes were back 67 s after the disks, at the end of a rest. A peer whose syncs all failed left with exit code 0.

## Cost

One term for each start, and two for each rest. The run above had no such trial syncs. With them, writes return within a lease and a start of the disk. If a fault spares the small file, they can still return as long after it as it has lasted, up to ten minutes: to end a rest on a trial that had never failed would cost two terms in every lease. A start after a fault replays the log from the last saved index. The peer's counters begin again. A hung disk is still waited for, and a damaged index is still rebuilt in place.
