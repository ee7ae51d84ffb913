# archive-6207: `import` failed for good over erased tombstones

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** After `gc` in both networks, every further import exited with 4 for an aborted upload.

**Cause.** A tombstone that the new network had erased counted as a missing revision.

**Fix.** It is no longer owed.

**Cost.** None.

**Test.** `TestATombstoneThatTheNewNetworkHasErasedIsNotOwed` in `client`.
