# stewards-12: A revision that was lost, found and lost again stayed resolved in the ledger

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** All seven members reported the second loss, and were told that their transactions were out of date.

**Cause.** A filing only moved forward, so that old transactions could not be replayed.

**Fix.** A member's findings name the newest epoch that it has heard of, and the ledger issues an epoch at each change to a resolved filing. More than f members whose words are newer than that reopen it, and can resolve it again. A reopened loss is no longer acknowledged. Members send a finding again whenever it changes.

**Cost.** The transaction has one more field, in version 4 of the messages and of the rules.

**Test.** `TestALossThatWasResolvedCanBeFiledAgain` and `TestOnlyNewWordsOfMoreThanFMembersReopenAFindingOrResolveItAgain` in `internal/protocol/steward/ledger`.
