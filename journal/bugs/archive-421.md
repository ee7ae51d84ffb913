# archive-421: Adding `photos` emptied the mirror of `photos/2020`

Status: fixed. Listed as `gateway/5`.

**Found by.** An independent test of the gateway.

**How it showed.** The mirror followed the subfolder `2020` of the new folder, and `rclone` exited with 0.

**Cause.** One address stands for both, and the shortest name was taken.

**Fix.** `rclone` sends the URL that it was given as its `Referer`. If two folders have that path, it gets 409, and `photos／2020` names the one that is meant. We first preferred the folder of that very name, which emptied a mirror of the subfolder instead.

**Cost.** See [archive-436](archive-436.md).

**Test.** `TestACopyHoldsOnlyWhatWasSaved` in `e2e/outside`, with `-long`.
