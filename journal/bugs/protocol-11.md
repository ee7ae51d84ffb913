# protocol-11: A replaced revision was called fresh, and passed a strict read

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** With no fault at all, `get --strict --revision OLD` succeeded and said that the revision was fresh.

**Cause.** A member that is asked for one revision names only that one, and the tally took this for its word that there is nothing newer.

**Fix.** The tally never calls the answer to such a question fresh. A strict read of a named revision reads the newest, against the floor, and is refused unless that is the one named.

**Cost.** A read by revision that is not strict says `fresh: false` even of the newest revision.

**Test.** `TestAReadOfAReplacedRevisionIsNotFresh` and `TestAStrictReadOfARevisionSucceedsOnlyWhileItIsTheNewest` in `internal/protocol/client/quorum`.
