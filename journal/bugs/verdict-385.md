# verdict-385: The verdict was `ok` while seated members were known to serve nothing

Status: fixed.

**Found by.** An independent test with lying peers. Listed as `liars/2`.

**How it showed.** Two withholders were evicted, and kept their seats for want of a spare peer. `status` said `ok`. So it did when all seven members served nothing, and each had been reported.

**Cause.** A seat counted as complete on its own word.

**Fix.** It does not if its peer is evicted, or if it is one of more than f members of whose omissions more than f others each have an open report. Members of the second kind count with the silent toward `damaged`. So that this can end, an auditor tries the accused again after a period of reconciling, and resolves its report after three passes.

**Cost.** The verdict lags behind three or more members that serve again, by about a quarter of an hour with the public timings (calculated). At first one accused member was enough, and `TestTwoLiarsStopNoKindOfRequest` then found the verdict `degraded` minutes after both liars had been pardoned. So one or two withholders count only once they are evicted.

**Test.** `TestAMemberThatIsKnownToServeNothingIsNotTakenAtItsWord` in `internal/protocol/client/survey`, and `TestAnOmissionStaysOpenUntilTheMemberServesAgain` in `internal/protocol/peer/repair`.
