# store-70: A store that could not open a half-created file said that it took writes, and could lose its id

Status: fixed. It is the part of [store-60](store-60.md) that its fix missed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test. A file was half created and would not open, so every write failed. The store still told its heartbeats that it had room. After a power cut it took a new id, though it had lost nothing.

**Cause.** After a failed write, a store probes its disk by writing zeros to its last file and cutting them off. That worked in the old file, which was not where the next record had to go. Zeros that a power cut left there were no longer in the last file, and so counted as damage.

**Fix.** While such a file is in the folder, the probe tries to open it, and writes nothing.

**Cost.** A peer whose file will not open now says that its disk takes no writes, and may lose its seats for that.

**Test.** `TestAFileThatWasHalfCreatedIsWhatTheStoreProbes` in `internal/storage/store`.
