# archive-770: Near its quota, an `add` that has lost its line takes 75 s to fail

Status: open.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** An `add` of 60 MiB under a quota of 100 MB was cut off from all nodes. It failed after 75 s, and after 34 s under a large quota. That goes against P82. `df229703` takes 33 s.

**Cause.** Since [archive-308](archive-308.md), a write that already counts waits a minute for its cohort if the quota has no room for a second.

**Fix.** None was tried. A shorter wait brings that bug back, which spends the quota for good.

**Cost.** None.

**Test.** `TestNearItsQuotaAnAddWaitsNoLongerThanAnyCall` in `archive`.
