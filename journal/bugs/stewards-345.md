# stewards-345: An outage or a split reopened a spent quota

Status: fixed.

**Found by.** An independent check of clients' recorded calls, on the real programs. Listed as `record/1` and `leads/7`.

**How it showed.** With three members of one cohort paused, or while cohorts split, a spent collection took writes again, and reached 117 to 134% of its quota. That broke P25.

**Cause.** A cohort counted as zero if fewer than t members gave a weight. A steward that restarted began with no verdicts.

**Fix.** The answers now only bound a cohort's weight, and within those bounds it keeps its last one. Where a cohort is new, the collection keeps its last total in the same way. A member gives no weight for a seat that is not open. A steward keeps the totals of spent collections in the file `spent`.

**Cost.** A steward remembers up to a million weights. A cohort that has been out of reach ever since it was made, or since the steward started, keeps all counts from falling until it answers.

**Test.** `TestACountFallsOnlyOnTheWordOfMembers` in `internal/protocol/peer/quota`.
