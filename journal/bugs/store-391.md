# store-391: Each restart let a full peer pass its limit by another 64 MiB

Status: fixed.

**Found by.** An independent test of full disks. Listed as `disks/3`.

**How it showed.** A peer with `--max-disk 16MB` had 215 MB after three restarts amid unfinished writes.

**Cause.** What handovers and orders to prune had used of their allowances was counted only in memory.

**Fix.** A note in the store keeps both counts.

**Cost.** A small note for each 64 KiB that is so written, or each second. A crash can forget that much.

**Test.** `TestRestartsGrantAFullStoreNoMoreHeadroom` in `internal/storage/store`.
