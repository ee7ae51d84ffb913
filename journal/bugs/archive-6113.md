# archive-6113: the chunks of a folder that an earlier release had pruned were never freed or named

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** `gc --trust-listing` exited with 0, and 6 MB counted for good.

**Cause.** With its manifests gone, no name led to the folder's old space, and a space with no user was passed over.

**Fix.** A sweep tries each listed name's spaces as earlier releases derived them. It names a space that still has no user, and keeps it.

**Cost.** `gc` exits with 4 for as long as there is such a space.

**Tests.** `TestChunksWhoseManifestsAnEarlierReleaseHasPrunedAreFreedOrNamed`.
