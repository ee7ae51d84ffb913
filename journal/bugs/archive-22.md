# archive-22: One slow member stopped every `move`

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A member that always had one more page made the listing fail.

**Cause.** The listing waited for every peer to finish.

**Fix.** Once all of a peer's cohorts are accounted for, it is given up when it has shown nothing new for as long as it was of use, and three seconds more. Peers take turns page by page. Bytes come through the readers' fetcher, so a slow holder costs a hedge.

**Cost.** In a cohort that cannot be accounted for without it, a liar can still send 4,096 empty pages.

**Test.** `TestOneSlowMemberCannotStopAMove` in `e2e`.
