# repair-369: A member that slept through a prune reported the pruned revisions as unanchored

Status: fixed. Listed as `keeping/3` and `record/6`.

**Found by.** Two independent tests, of repair and of a record of calls, on the real programs.

**How it showed.** A member missed the stamps, the prune and the closing of the term. It then filed `unanchored` findings that never ended.

**Cause.** It asked the others for stamps before it had the order. They had none for what they had pruned, which it took to mean that there had been none. No prune ended such a finding.

**Fix.** It asks each member that has no stamp for the order too. A finding of this kind is resolved once its revision is pruned.

**Cost.** One more request to each member that has no stamp.

**Test.** `TestAMemberThatSleptThroughAPruneDoesNotCallWhatWasPrunedUnanchored` and `TestAnUnanchoredFindingEndsWhenItsRevisionIsPruned` in `repair`.
