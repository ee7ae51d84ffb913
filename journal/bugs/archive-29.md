# archive-29: Ten small things in folders, commands and the gateway

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A file that changed while it was read was saved as a mixture, and a pipe that was swapped in hung `add`. A folder in a file's place stopped a whole restore, a link's time was not restored, and a receipt failed on a deep tree. `verify` did not say that a tombstone is one, and a generous `--max-folders` gave exit 2. The gateway refused a floor for a name with a slash, let a 412 be cached, and read `?revision=1.1;` as the newest.

**Cause.** Each was a check that was missing: of the file after it was read, of its kind once it was open, and of the query's syntax. The others used the wrong call, or applied a limit or a floor to more than it was for.

**Fix.** `add` opens without waiting, and fails if a file's kind, size or time has changed. `restore` names what is in the way and goes on, and sets a link's own time. `verify` goes by relative paths, and says "deletes". `--max-folders` is a ceiling. The gateway holds only the folder that it finds to the floor, lets no error be cached, and rejects a malformed query.

**Cost.** A folder with a file that is written all the time cannot be added until that file is excluded.

**Test.** In `archive`: `TestAFileThatChangesWhileItIsReadIsNotSavedAsAMixture`, `TestAFileSwappedForAPipeDoesNotHangAnAdd`, `TestARevisionCanBeRestoredWhereItsFileHasBecomeAFolder`, `TestALinksTimeComesBack` and `TestAReceiptHoldsForADeepTree`. In `e2e/outside`: `TestATombstoneIsNotVerifiedAsAnEmptyFile`, `TestAGenerousLimitOnFoldersRefusesNothing`, `TestAFloorCanBeGivenForAFolderWithASlashInItsName` and `TestWhatTheGatewayTellsCachesIsTrue`.
