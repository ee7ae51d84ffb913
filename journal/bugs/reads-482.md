# reads-482: A writer and five former members can pass off a forgery as fresh and anchored to a reader on their old route

Status: open. Listed as `stewards-21`.

**Found by.** It is what [stewards-21](stewards-21.md) had left.

**How it showed.** The reader returns the forgery with no caveat, until the old charter expires. For half an hour after a handover, or 14 days under level 4, they can also have a forgery stamped. That breaks P46a and P48.

**Cause.** A reader whose route is confirmed by five of its members asks nobody else.

**Fix.** None has been tried. A reader would have to hear from the stewards whether the term has closed.

**Cost.** None.

**Test.** `TestFormerMembersCannotPassOffAForgeryAsFresh` in `internal/protocol/quorum`.
