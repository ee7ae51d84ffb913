# archive-82: An add went by an unconfirmed read of its folder

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** With some processes paused for a few tenths of a second, `folders.txtar` saw `add` save a new revision of a folder that had not changed. By reading the code, `add` could also bring back an older title.

**Cause.** An ordinary read does not wait long for late members, and then returns an unconfirmed revision. `add` took the title, note and date from that, and wrote the manifest again if its last check was unconfirmed.

**Fix.** If either read is unconfirmed and has no gap, `add` repeats it strictly. Only if that fails too does it go on as before.

**Cost.** While the manifest's cohort cannot confirm a read, `add` takes up to two timeouts longer to fail, and a dry run as much longer to end.

**Test.** `TestAnAddDoesNotGoByAReadThatMembersWereAMomentTooLateToConfirm` in `archive`.
