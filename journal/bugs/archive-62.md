# archive-62: `reseed -o` replaced another network's genesis, and it and `reading-room` replaced links and devices

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** `reseed -o genesis.json` beside the file of another network overwrote it, as can happen while an owner moves from one to the other. Both commands put a plain file in the place of a link, or of `/dev/stdout` if root ran them.

**Cause.** They did not write as the other commands do since [archive-33](archive-33.md), and `reseed` did not look at what was there.

**Fix.** Both write as `get -o` does, and `reseed` refuses the genesis of another network.

**Cost.** They no longer make a missing folder for the file.

**Test.** `TestWithTheDefaults` in `cmd/lanternpost`, by the script `reseed.txtar`.
