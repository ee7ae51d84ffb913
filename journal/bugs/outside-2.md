# outside-2: A saved file was called absent, and `ls` left a saved folder out with no warning, when only stale members answered

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** With two stale members left, `restore --path` exited with 3 and the gateway gave 404. `ls` and `/v1/folders` gave a short list with no mark.

**Cause.** `Lookup` said "absent" whether or not its manifest was confirmed, and the list of folders dropped the freshness of its reads.

**Fix.** What an unconfirmed newest revision lacks is refused, and so is a block that may since have become a folder. `Block.Settled` tells a written-off gap, after which "absent" comes with the gap, from one that is still open. Lists carry their caveats to the warning, the JSON and the headers.

**Cost.** Such a path now gives 4 or 503. Answers about folders have more fields.

**Test.** `TestWhatTwoMembersHaveMissedIsNotPassedOffAsAbsent` in `e2e/outside`, and `TestWhatAnUnconfirmedRevisionLacksIsNotAbsent` in `archive`.
