# The way out of a full store

**What ships.** An order, its stamp, the erasure and the compaction may each use more of the reserve than the step before. All may pass `--max-disk`.

| step | what it leaves free on the disk |
|---|---|
| the stamp of a revision that is no order | one and a half segments |
| an order | two units |
| its stamp | one and a half units |
| an erasure | one unit |
| a compaction's first file | what the index needs |

A unit is a segment, or less while orders and erasures have used less than that since the last compaction. So on a disk that others have filled, orders get a third of what is left. The spare counts as free, and is given up when it is needed.

## The problem

Only orders could use the reserve. Their stamps could not ([7003](bugs/store-7003.md)), and a compaction wanted twice its room ([7004](bugs/store-7004.md)).

| option | result |
|---|---|
| Give all stamps what orders have | Not built. Orders can use that up, and the stamps of plain writes could leave none for a delete. |
| Have orders leave room for every stamp that is owed | Not built. After an outage of the stewards, a store of small blocks would refuse deletes. |
| Leave a half, a quarter and an eighth of a segment | Built first. In a test on a disk of 16 MB, erasures took the room that the compaction needed, and 10 of 13 prunes were never carried out. |
| **Leave a segment after the last step** | Chosen. All of them are carried out. |

## What is left

A compaction must copy what is live in a file. If others have left less room than that for every file, nothing is freed until the owner's deletes leave one nearly empty, or the operator makes room.
Orders that are all cancelled or void free nothing, and can use up what orders may have.
