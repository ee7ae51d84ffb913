# A member reads only the piece that it is asked for

This entry is from `03c20a60`, and describes that commit. [Little of it ships](../left-behind.md).

**What `03c20a60` has.** The store writes the hashes of a long body's pieces right after it in the log. To serve a piece, a member reads the proposal, those hashes and the piece, and checks them against the content root.
If that fails, for whatever reason, it reads the whole block as before, which is also what finds and reports damage.

## The problem

A piece travels with the hashes of all the others. A member had to read and hash the whole block to get them, and a large read deals its pieces among all seven members. So a cold read took the block from disk seven times.

## The options

| option | why, or why not |
|---|---|
| Send pieces without hashes, and let the reader check the whole | The reader could not tell which piece a liar had spoiled. That costs a round trip, in far more than a hundredth of a storm's reads. |
| Keep the hashes after a first read | It does nothing for the read that is cold. |
| Put them in the index | Every change to a row would have to keep them in step, and the index would grow severalfold for large blocks. |
| Put them in the proof's record | The bytes often come in another record, before or after it. |
| **A record of their own, after the body** | Its place follows from the body's, so the index is unchanged. Nothing depends on it, so it needs no repair, and a body that lacks it is served as before. Compaction writes it again with the body. |

Only the last was built.

## The result

These are the bytes of the log that are read to serve each piece once, counted on the tests' disk by `TestABlocksPiecesTakeItFromDiskOnce`. The figure before is calculated.

| block | before | now |
|---|---|---|
| 1 MiB | 7 times the block | 1,061,664, or 1.012 times |
| 64 KB and one byte | 2 times | 66,277, or 1.011 times |

A real disk reads whole pages. With pages of 4 KB, that is at most 1.2 times the block (calculated). We have not tried a spinning disk, where a member's two or three pieces may each take a seek.

What it costs:

- Each member hashes a long body once more when it stores it, and when it compacts it. That is 119 µs for 512 KB by an earlier measurement, or about 5% of such a write's processor time (calculated).
- A read finds rot only in the pieces that each member sends. Before, it found any in all seven copies. The rest is left to later reads, audits, the scrub and `check`.
- Blocks that an earlier release stored have no hashes until they are compacted or copied.
