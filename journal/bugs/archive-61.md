# archive-61: A steward's key from a backup could be taken for one that may found a ledger

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A command such as `key` or a vote, run on a steward's emptied folder, makes a new key and the file `unused`. When the real key was then copied over it, the file stayed, and that steward would have helped to start a second history.

**Cause.** The mark did not say which key it was for.

**Fix.** It names its key, and counts for no other.

**Cost.** None. A mark of an earlier release names no key, and counts as before.

**Test.** `TestAKeyFromABackupDoesNotInheritTheMarkOfANewOne` in `internal/storage/home`.
