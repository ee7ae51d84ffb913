# transport-30: The lab called a repair late that no line could have carried in time

Status: fixed. The fault was in the lab's check, and this changes when that check's clock ends.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** About one run of `home` in ten failed with "repair had not finished 30s after the faults", also once [transport-29](transport-29.md) was mended. Others passed with a second to spare.

**Cause.** In `home` the audits catch a liar by chance, mostly 70 to 110 s into the run, and the load ends after 102 s at the latest. The liar's seats then go to other peers, but the deadline stayed at 30 s after the load. In the run that failed, both liars were evicted after the load had ended, by 3 and 6 s. In another, with evictions 17 and 8 s before the end, one peer had over 50 MB to fetch, which takes 23 s of its whole line. We logged the pieces that repair fetched: the last peers were fetching steadily throughout, at a half to three quarters of their lines. Runs with no eviction ended their repair 15 s after the load or sooner. An eviction in the last second would have failed any system.

**Fix.** Every seat must be whole one `settle` after the load, as before, with one exception. The census notes who left a cohort as each member came. In a scenario that does not await audits, a member who came when only liars left that were evicted after `duration` has as long as the seat of a fault at the end of `duration` would: one `settle` from the eviction, or two if the load goes on until repair has ended. A seat that a death left has no more time, even in the same cohort or at the same peer.

A first fix gave the later deadline to every copy in such a run. An independent review rejected it, since a copy that was stuck since the deaths could then pass.

**Cost.** None in the product. A run whose repair never ends takes up to two `settle` longer after the last eviction.

**Test.** `TestOnlyASeatThatAnExcusedPeerLeftMayBeShort` in `internal/lab/census`, and `TestAnEvictedLiarsCopiesHaveAsLongAsThoseOfTheLastFaultAndNoLonger` in `internal/lab/run`.
