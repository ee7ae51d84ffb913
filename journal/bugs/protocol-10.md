# protocol-10: A log could list one revision of five, with no error, warning or gap

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** One member listed nothing while the others were busy, or had been given false addresses, and the log had only the newest revision.

**Cause.** `Log` was content with one member's list, and a list did not say whether its member had finished its handover or had lost a proof. It also asked at the route's addresses, and not where the members had just answered.

**Fix.** Each page carries the member's standing, which is open only if the member vouches for it. A log is confirmed only by t such lists from the route's term. Any other comes with `ErrUnconfirmed`, which the package `client` passes on by leaving the first revision's `Fresh` unset. Busy members are asked again. A page no longer ends between the sides of a fork.

**Cost.** `Proofs` has a new field, in version 4 of the protocol. A log of a busy cohort takes up to a second longer.

**Test.** `TestALogThatFewerThanTMembersListedIsNotPassedOffAsWhole`, `TestOneLiarCannotHideABlocksHistory` and `TestOnlyMembersOfTheOpenTermConfirmALog` in `internal/protocol/client/quorum`.
