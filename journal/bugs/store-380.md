# store-380: The verdict was `ok` while members' disks read nothing

Status: fixed.

**Found by.** An independent test of failing disks. Listed as `keeping/2`.

**How it showed.** Every read of the log failed at all seven members. `get` exited with 4, and `status` said `ok`, with a fresh scrub and no finding.

**Cause.** A member answered for its seats from its index alone. Nothing recorded that the disk had stopped reading, and a scrub counted as complete whatever it had failed to read.

**Fix.** The store has [one health](../disk-health.md). A member counts the copies that it cannot read as lacking. If it can read nothing, it reports that, gives no status and sends no heartbeats. A scrub that fails a read does not move the date of the last whole one.

**Cost.** One bad sector makes `oldest_scrub_seconds` grow for one more pass. A bad sector in the index silences its peer for the minute until that is rebuilt.

**Test.** `TestAMemberWhoseDiskReadsNothingGivesNoStatus` in `internal/protocol/peer/repair`, and `TestAPeerSendsNoHeartbeatsWhileItsDiskIsOutOfService` in `internal/protocol/peer/membership`.
