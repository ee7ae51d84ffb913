# store-14: A fault while a file was being created could keep a store from ever opening again

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test: the disk failed just after a new file of the log was created, and then came back. The store worked until its next start, and then refused to open, for having two files of one number.

**Cause.** If the folder's sync failed, and the file could not be removed either, it stayed. The next try drew another name for the same number.

**Fix.** The next try uses the same name, and the folder is synced whenever an empty file is opened.

**Cost.** One more sync of the folder for each new file.

**Test.** `TestAFileThatWasHalfCreatedDoesNotKeepTheStoreFromOpening` in `internal/storage/store`.
