# archive-422: A mirror kept old bytes under the new time

Status: fixed. Listed as `gateway/7`.

**Found by.** An independent test of the gateway.

**How it showed.** Behind one address, one gateway gave a confirmed listing and another an unconfirmed, older file. No later run replaced it.

**Cause.** Only the listing was read strictly.

**Fix.** A download by `rclone` is strict too, unless it names a revision.

**Cost.** `rclone` gets 503 for a file while too few members answer.

**Test.** `TestMembersWhoAreBehindDoNotMakeRcloneDeleteWhatIsNewer` in `e2e/outside`, with `-long`.
