# store-80: A store with a half-created file and a folder that cannot be listed said that it took writes, and could lose its id

Status: fixed. It is the part of [store-70](store-70.md) that its fix missed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test. A file was half created and would not open, and the folder could not be listed either. Every write failed, but the store said that it had room. After a power cut it took a new id, though it had lost nothing.

**Cause.** The probe listed the folder to see whether such a file was there, and took a failure for a no. It then wrote zeros to the old file, where a power cut may leave them.

**Fix.** The probe fails if the folder cannot be listed after a failed attempt to begin a file.

**Cost.** Such a peer says that it takes no writes until the folder can be listed again.

**Test.** `TestAFileThatWasHalfCreatedIsProbedThoughTheFolderCannotBeListed` in `internal/storage/store`.
