# reads-6509: A member whose index failed during a read said that a revision was not hidden

Status: fixed.

**Found by.** Reading the code. It has not been seen on real processes.

**Cause.** `Member.hides` dropped the store's errors, so "could not find out" became "no".

**Fix.** The query fails with that error.

**Test.** None has been written. The index must fail between two reads of one query.
