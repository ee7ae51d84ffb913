# outside-400: The test of adjacent releases fails one run in eight

Status: fixed.

**Found by.** CI, and an independent study of its failures. Listed in Part 6.

**How it showed.** `raise-level` was rightly refused, but the test wanted one particular peer in the reason.

**Cause.** The reason names one cohort's laggards, and a cohort seats seven of the eight peers.

**Fix.** The test wants at least three of the four peers that are behind, both stewards that are, and no node that is not.

**Cost.** None.

**Test.** `TestAdjacentReleasesWorkTogetherAndNoCallIsLost` in `e2e/outside`.
