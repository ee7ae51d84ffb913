# stewards-134: `nominate` counted on a newcomer whose disk was full

Status: fixed. It is what [stewards-131](stewards-131.md) had left.

**Found by.** An attack on that fix, on the real programs.

**How it showed.** A council of two grew to three. The vote carried, and the ledger and all writes stopped until the newcomer had room.

**Cause.** A newcomer writes nothing while it waits, so it did not know, and answered like any that is waiting.

**Fix.** It tries its disk at each heartbeat while it waits, and says that it is full.

**Cost.** It writes and removes a file of a few blocks' size each time.

**Test.** `TestANewcomerWithAFullDiskDoesNotPassForOneThatIsWaiting` in `internal/steward`.
