# archive-603: A mirror kept a change that had been undone

Status: fixed.

**Found by.** An independent test of the fixes to mirrors.

**How it showed.** The owner saved other bytes of the same size during a run of `rclone`, and then restored the file with its time. No later run replaced the copy.

**Cause.** `rclone` gives a copy the time from the listing, and the gateway sent the bytes of a later revision.

**Fix.** A listing names its revision in a cookie, and its files are served from that revision. The documented command has `--use-cookies`.

**Cost.** Mirrors need that flag. A change that is saved during a run waits for the next. While gateways of an earlier release share the address, a run with the flag can get 412.

**Test.** `TestACopyHoldsOnlyWhatWasSaved` in `e2e/outside`, with `-long`.
