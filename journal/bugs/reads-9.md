# reads-9: Three peers that were down could make `add` fail in a small network

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** `TestAFolderIsSavedAroundAStalledCohortAndLeavesOneFloor` failed about one run in thirty, with a chunk's write refused.

**Cause.** Its three paused peers stall about a quarter of the 16 cohorts. A chunk had four names, so one in 256 had nowhere to go. In 120 networks, the four in which some chunk had all of its names stalled all failed.

**Fix.** A chunk has eight names. With a quarter of the cohorts stalled, one chunk in 65,000 now has nowhere to go, and `add` then fails as before and can be run again.

**Cost.** To find that a chunk is missing takes twice as many reads, and an `add` that can write nowhere takes longer to fail. The previous release does not look under the four new names.

**Test.** `TestAThousandChunksAreSavedWhileAQuarterOfTheCohortsAreStalled` in `archive`.
