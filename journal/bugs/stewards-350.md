# stewards-350: One flipped bit in the version of `epochs` stopped a steward

Status: fixed.

**Found by.** An independent test of disks, on the real programs. Listed as `disks/9`.

**How it showed.** Every start exited with `epochs has format version 0`. That broke P67.

**Cause.** No checksum covers that byte, and any other value was taken for another release's.

**Fix.** As with the other small files, only the next version is refused, or a later one whose records do not parse. No flipped bit turns 1 into 2.

**Cost.** None.

**Test.** `TestNoFlippedBitInTheVersionOfTheEpochFileStopsASteward` in `internal/steward`.
