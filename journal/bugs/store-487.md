# store-487: `leave` did not end on a store that cannot write

Status: fixed. Listed as `K30`.

**Found by.** It was admitted before, and had no test.

**How it showed.** After one failed sync, or on a read-only disk, a leaver's seats moved and `leave` went on waiting. That goes against P58.

**Cause.** A leave waited for the store to be empty, and such a store can remove nothing. It cannot store the proof of a vote, or an order to prune, either. And the search for strays read each vote from the log, so one that a failed sync had cut off ended every sweep.

**Fix.** A leaver whose disk takes no writes goes through each release as usual, and remembers in memory what it would have dropped. The leave ends when that covers everything in the store. A new seat or a restart makes it forget, so two generations cannot each release to the other.
A vote whose proof it cannot store is cleared by receipts for its bytes, and a pruned revision by an order that it has verified. A failed sync cuts off the log's last records, so it checks the receipts for those against bytes that it reads from a member.
If the home is read-only too, the peer cannot note that it has left. It then holds a shared lock on its key for five seconds, which a waiting `leave` sees. A peer that has left exits with 0 though its disk fails the last writes, or a supervisor would start it again. The search for strays now uses only the index.

An earlier fix, `804299df`, was taken out. It wrote the doubtful records anew once a minute, after which the store went on. But N61 promises that a store takes no write after a failed sync until it is restarted, and it did nothing for a read-only disk.
To open the store again, as a restart does, is unsafe. That drops the doubtful records while their callers live on, so one that had written before the failure and synced after the reopening would be told that its vote was durable.

**Cost.** About 200 bytes of memory for each revision of such a leaver, whose cohorts are asked for receipts in every sweep until it has left. On a read-only home, only a `leave` that is waiting at the end exits with 0. A leave still waits for a restart if a failed sync has cut off a revision that no member serves.

**Test.** `TestALeaveEndsOnAStoreThatCannotWriteButOnlyAgainstReceipts` in `internal/protocol/peer/repair`, and `TestAPeerShowsThatItHasLeftOnlyWhileItHoldsItsHome` in `internal/storage/home`. The first replaces a marked test that asked the store to write again, which N61 forbids.
The guards have their own tests in `internal/protocol/peer/repair`: `TestAnUnwritableLeaverBelievesAPruneOnlyWithATrueOrderAndFiveMembers`, `TestALeaverWhoseCopyIsUnreadableTakesNoReceiptsForOtherBytes` and `TestOnlyALeaverThatCannotWriteClearsWhatItCannotRemove`.
