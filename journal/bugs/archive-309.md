# archive-309: No home could be made on a disk without hard links

Status: fixed.

**Found by.** An independent test of use in the field, on the real programs. Listed as `field/6`.

**How it showed.** `join` and `key` with a home on exFAT exited with 1, saying that a link was not permitted.

**Cause.** A file that must not be replaced was put in place by a hard link, and in no other way.

**Fix.** On such a disk it is renamed into place under a lock on its folder. A disk's refusal to set permissions is passed over.

**Cost.** On a disk without permissions, a key is only as private as the options of its mount make it.

**Test.** `TestOneOfThoseWhoCreateAFileWinsOnADiskWithoutHardLinks` in `internal/base/durable`.
