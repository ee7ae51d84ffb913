# archive-421: Adding `photos` emptied the mirror of `photos/2020`

Status: fixed. Listed as `gateway/5`.

**Found by.** An independent test of the gateway.

**How it showed.** The mirror followed the subfolder `2020` of the new folder, and `rclone` exited with 0.

**Cause.** One address stands for both, and the shortest name was taken.

**Fix.** `rclone` sends the URL that it was given as its `Referer`. If that is a folder's name, the gateway keeps to that folder. To refuse the address would have broken the mirror of `photos` too.

**Cost.** One more read of a manifest for each request, if the URL has several segments after the collection.

**Test.** `TestACopyHoldsOnlyWhatWasSaved` in `e2e/outside`, with `-long`.
