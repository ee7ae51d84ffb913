# stewards-910: Running stewards whose disks came back as older copies began a second history

Status: fixed.

**Found by.** An independent test of the fix of [stewards-821](stewards-821.md), before its release.

**How it showed.** Older copies were mounted under three running stewards while the fourth was down. They decided blocks 26 to 33 again, which broke P66 and P11.

**Cause.** Consensus opened its data again, but counted its wait at the start, and its test for a backup, as done.

**Fix.** Both begin anew after an unmount, and whenever the data is reopened in a folder that is not the one from before.

**Cost.** If most stewards have their disks mounted again at once, writes wait until all the stewards run, as in [stewards-400](stewards-400.md).

**Test.** `TestThreeStewardsWhoseDisksAreMountedAgainWaitForTheFourth` in `internal/steward`.
