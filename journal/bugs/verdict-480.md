# verdict-480: A liar can add to a finding's count

Status: fixed. Listed as `outside-80`.

**Found by.** It is what [outside-80](outside-80.md) and [verdict-94](verdict-94.md) had left.

**How it showed.** An omission that was seen five times is counted a million times. That goes against P79. The verdict does not depend on it. A loss that a liar made up was also listed before a true finding of a lesser kind.

**Cause.** A count was the sum of what each reporter says.

**Fix.** The order is fixed: what the ledger or more than f members attest now comes first, whatever its kind.

For the count we tried to believe each reporter only up to the (f+1)th highest count, or the lowest if there are fewer. A liar could then take an honest peer's count away, which `TestAPeerCannotReplaceTheWordsOfALoneReporter` forbids, so that was undone.
No single number can do both. If two members say 5 and 1,000,000, either may be the liar, and the survey gets the same answers in both cases. Only an output with each reporter's count would be true in both.

So the sum has gone. A finding's `count` is now the number of its reporters, or 1 if only the stewards make it. The survey counts that itself, and a liar adds one at most.

**Cost.** `findings` no longer says how often a fault was seen.

**Test.** `TestALiarCannotAddToTheCountOfAFinding` in `internal/protocol/client/survey`. `TestALiarsFindingComesAfterThoseThatAreAttested` has the order.
