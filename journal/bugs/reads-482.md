# reads-482: A writer and five former members can pass off a forgery as fresh and anchored to a reader on their old route

Status: a limit of [the threat model](../../docs/design.md#threat-model). Listed as `stewards-21`.

**Found by.** It is what [stewards-21](stewards-21.md) had left.

**How it showed.** The reader returns the forgery with no caveat, until the old charter expires. For half an hour after a handover, or 14 days under level 4, they can also have a forgery stamped. That breaks P46a and P48.

**Cause.** A reader whose route is confirmed by five of its members asks nobody else.

**Fix.** We built a read that asks nodes outside the cohort before it trusts a route that has not been checked for a lease, and took it out. A new reader then needs two round trips where the tests of cold reads allow one. To ask alongside the read was not tried. Neither is a whole fix: a reader who hears from no outsider must still trust the cohort, or refuse whenever the stewards and its guides are away. That takes heads which carry the stewards' signed leases, and so a new message and a trusted clock.

**Cost.** None.

**Test.** `TestFormerMembersCannotPassOffAForgeryAsFresh` in `internal/protocol/client/quorum`.
