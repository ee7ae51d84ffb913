# archive-27: Restoring an old revision of a deleted folder stopped at the first lost chunk

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** With one chunk lost, 204 of 399 files came back.

**Cause.** To tell a lost chunk from a lost network, `restore` asked for the newest manifest, and took "absent" for a network that had gone.

**Fix.** It asks for the revision that is being restored, and takes "absent" as an answer.

**Cost.** None.

**Test.** `TestAnOldRevisionOfADeletedFolderIsRestoredAroundALostChunk` in `archive`.
