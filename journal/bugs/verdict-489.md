# verdict-489: `findings` goes on calling a mended revision lost if the one peer that alleged the loss has lost its seat

Status: fixed.

**Found by.** It is what [verdict-370](verdict-370.md) had left.

**How it showed.** The allegation stays open after the revision is back. That goes against P77.

**Cause.** Only the peer that made an unconfirmed allegation is reminded of it.

**Fix.** A survey asks the members about each loss that the ledger has only as alleged, and that none of them reports. It lists the loss as resolved if more than f of them hold that revision. No rule of the ledger changes, so the allegation stays there until it makes way. [verdict-783](verdict-783.md) does the same for a revision that was pruned.

**Cost.** One small question to each member for each such allegation, of which a peer can file 32.

**Test.** `TestAnAllegationEndsWhenEnoughMembersHoldTheRevision` in `internal/protocol/client/survey`. It replaces a marked test of the ledger, which asked for one particular fix: that members be reminded of the allegation.
