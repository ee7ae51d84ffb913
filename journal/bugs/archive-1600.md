# archive-1600: `gc` erased the chunks of a folder whose holders were only away

Status: fixed.

**Found by.** A test on the real programs.

**How it showed.** A folder was renamed by `get`, `put` and `delete`. While the holders of the new name were down, `gc` exited with 0 and erased its chunks.

**Cause.** The sweep took a listing with a gap for whole, and knew a space's users only from that listing.

**Fix.** It heeds the gap, and reads [a roster](../freeing-space.md#who-uses-a-space) of each space by name.

**Cost.** After a write-off no chunk is erased until the owner runs `accept-gaps`.

**Test.** `TestNoErasureRestsOnAListing` in `internal/protocol/client/reclaim`, and `TestGCErasesNoChunkUntilAGapInTheListingIsAccepted` in `e2e/outside`.
