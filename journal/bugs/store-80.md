# store-80: A store with a half-created file and a folder that cannot be listed says that it takes writes, and can lose its id

Status: open. It is the part of [store-70](store-70.md) that its fix missed. The fix below passes the test, but came too late to be checked more widely.

**How it showed.** By reading, and then in a test. A file was half created and would not open, and the folder could not be listed either. Every write failed, but the store said that it had room. After a power cut it took a new id, though it had lost nothing.

**Cause.** The probe lists the folder to see whether such a file is there, and takes a failure for a no. It then writes zeros to the old file, where a power cut may leave them.

**Fix.** None yet. `Log.Probe` should return the error of `leftFile`.

**Cost.** None.

**Meanwhile.** This hits a peer whose disk fails to open and to list files, and it loses no data: mend the disk and restart the peer.

**Test.** `TestAFileThatWasHalfCreatedIsProbedThoughTheFolderCannotBeListed` in `internal/storage/store`, marked.
