# store-383: Rot that compaction found was mended with no finding

Status: fixed.

**Found by.** An independent test of failing disks. Listed as `keeping/4`.

**How it showed.** Compaction met rotten bytes before any reader did. `findings` stayed empty, and repair was not woken.

**Cause.** Rot was reported by one of the store's callers, and not where the store gives the bytes up.

**Fix.** The store tells repair whenever it gives up bytes. A damaged stamp or certificate counts among its recoveries, which the peer reports.

**Cost.** None.

**Test.** `TestRotThatCompactionFindsIsReportedAndWakesRepair` in `internal/protocol/peer/repair`.
