# verdict-19: With two stewards down, one that lied could choose every peer's address

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** The survey asked healthy members at false addresses, and the verdict was `damaged`.

**Cause.** It took the middle one of the addresses that were given, however few those were.

**Fix.** An address counts if more than f stewards give it. Otherwise each is tried before the peer is called silent.

**Cost.** None.

**Test.** `TestOneOfTwoStewardsCannotSendTheSurveyToWrongAddresses` in `internal/protocol/client/survey`.
