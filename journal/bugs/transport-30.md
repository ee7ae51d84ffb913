# transport-30: The lab called a repair late that no line could have carried in time

Status: fixed. The fault was in the lab's check, and this changes when that check's clock ends.

**How it showed.** About one run of `home` in ten failed with "repair had not finished 30s after the faults", also once [transport-29](transport-29.md) was mended. Others passed with a second to spare.

**Cause.** In `home` the audits catch a liar by chance, mostly 70 to 110 s into the run, and the load ends after 102 s at the latest. The liar's seats then go to other peers, but the deadline stayed at 30 s after the load. In the run that failed, both liars were evicted after the load had ended, by 3 and 6 s. In another, with evictions 17 and 8 s before the end, one peer had over 50 MB to fetch, which takes 23 s of its whole line. We logged the pieces that repair fetched: the last peers were fetching steadily throughout, at a half to three quarters of their lines. Runs with no eviction ended their repair 15 s after the load or sooner. An eviction in the last second would have failed any system.

**Fix.** In a scenario that does not await audits, an evicted liar's copies have as long as those of a fault at the end of `duration`: one `settle`, or two if the load goes on until repair has ended. A run with no eviction after its `duration` is judged exactly as before, and so is every scenario that awaits audits. In a run with such an eviction, the later deadline holds for all copies, since the census does not tell them apart.

**Cost.** None in the product. A run whose repair never ends takes up to two `settle` longer after the last eviction.

**Test.** `TestAnEvictedLiarsCopiesHaveAsLongAsThoseOfTheLastFaultAndNoLonger` in `internal/lab/run`.
