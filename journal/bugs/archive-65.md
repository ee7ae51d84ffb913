# archive-65: A peer or a steward that had lost its key made a new one in silence

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A peer whose `identity.key` was gone started under another id beside its store, so its seats were given up as lost. `key` or a vote did the same in a steward's folder. The new file hid the loss, and the next backup would have replaced the real key.

**Cause.** Only a client's floors were taken as a sign that a folder had had a key.

**Fix.** So are a peer's notes of its store, a steward's epochs and consensus data, and grants. The error says how to go on without a backup. A home that has registered or written has floors, and was refused already.

**Cost.** Such a peer stays down until its owner acts. A folder with nothing but a genesis or a store still gets a new key, since it cannot be told from a new one.

**Test.** `TestAFolderThatHasLostItsKeyIsNotGivenANewOne` in `internal/storage/home`.
