# reads-1091: A read does not fall back to an older revision that only leavers have

Status: open.

**Found by.** An independent test of the fix of [reads-1030](reads-1030.md), on the real programs.

**How it showed.** A whole cohort left on slow lines. A block's newest revision was lost, and the bytes of the one before had not moved yet. A reader with no floor exited with 4 in under 2 s, in three reads of six and then in six of six, though `get --revision` of the older one exited with 0. With no limit on bandwidth, all six delivered the older revision and exited with 9. `16b57e0d` has the bug too. The refusal says truly that nobody serves the newest revision.

**Cause.** `fallBack` in `internal/protocol/client/quorum/fallback.go` asks only the present members for an earlier revision. It does not call `turnToLeavers`, as a plain read has done since [reads-460](reads-460.md).

**Fix.** None has been built. A fallback tries up to four revisions for one round each, so a search among dead or busy leavers for each would need a bound on its time.

**Cost.** None.

**Test.** `TestAReadFallsBackToARevisionThatOnlyLeaversHave` in `internal/protocol/client/quorum` is marked.
