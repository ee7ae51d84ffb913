# verdict-15: Any peer could rewrite another's finding, or mark it as resolved

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A peer without a seat put its own words under the names of seven members and the ledger, and resolved a finding that others had filed.

**Cause.** The text with the latest date was shown, and any peer's word replaced the ledger's on an allegation.

**Fix.** The text is the one that most members give, or else most peers. If f or fewer give it, it is not shown as the ledger's, and it cannot begin like the mark of a resolved finding. Only the ledger, or more than f members, resolve an allegation.
That left a finding with one reporter open to it, which is [verdict-94](verdict-94.md).

**Cost.** None.

**Test.** `TestAPeerCannotPutItsWordsInTheMouthsOfSevenMembersAndTheLedger` and `TestAPeerCannotResolveAFindingThatOthersHaveFiled` in `internal/protocol/client/survey`.
