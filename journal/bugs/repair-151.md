# repair-151: A copy that comes back with a file or a sector may get no wait for the honest members

Status: open. It was found by the test of random faults that showed [store-50](store-50.md), in one run of 6,000.

**How it showed.** Five members of seven lie, and give receipts. A former member's file is missing, or a sector unreadable, for the whole of its wait, which other copies keep running. When it comes back, its copies are offered once. If both honest members are away just then, the holder drops the last bytes.

**Cause.** [repair-38](repair-38.md) gives a new wait to a copy that the holder has noted as unread. These copies were not in the index, so nothing noted them.

**Fix.** None is built. A holder that waits for every member while its store has missed records would let one liar hold up its releases for good. A new wait at every start would do the same to a peer that restarts often. The store would have to tell the release durably that it has taken records back, and there was no time left to test that.

**Meanwhile.** This takes five liars in one cohort. If you put back a missing part of a store on a peer that has lost seats, keep a copy of that part until `where` shows its blocks with honest holders.

**Cost.** None.

**Test.** `TestACopyThatComesBackWithItsFileGetsAWholeWait` in `internal/protocol/repair`, marked as expected to fail.
