# store-113: A peer whose disk has no free byte cannot release its copies, so `leave` does not end

Status: open.

**Found by.** A tester of the fixes to the store, on the real programs.

**How it showed.** Other files took every byte of a member's disk, and its operator ran `leave`. Its seats moved and the verdict was `ok`, but the command still waited after 100 s. Nothing is lost. It ended within 5 s once there was room.

**Cause.** A release writes two notes and then a removal for each copy, and the log can take none of them. A store leaves room for these itself, but cannot keep other programs from taking it.

**Fix.** None yet. Dropping the copies without the notes was ruled out: the notes keep a former member from telling a later handover that it never had what it has dropped. The store would have to hold disk space in advance, and give it up at the right moment. That was not tried.

**Cost.** None.

**Test.** `TestAStoreWithNoFreeByteReleasesACopy` in `internal/storage/store` is marked.

**Meanwhile.** If `leave` waits and the peer's log says that the store is full, free a few megabytes on that disk. The leave then goes on by itself.
