# archive-32: If every copy of the list's bytes rotted, no folder could be added again

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** By reasoning, and then in a test: each `add` failed, since it could not read the list.

**Cause.** A name was written only after a read of the one block that held the list.

**Fix.** The name goes into a supplement, and `add --mend-list` writes what is left of the list over the unreadable revision, with the mark of a gap.

**Cost.** None.

**Test.** `TestAListWhoseBytesHaveRottedStopsNoAddAndCanBeMended` in `archive`.
