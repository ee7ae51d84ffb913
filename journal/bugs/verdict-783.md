# verdict-783: `loss` and `corruption` findings stayed open after the revision was mended or pruned

Status: fixed.

**Found by.** An independent test of the real programs.

**How it showed.** Two revisions rotted at all seven members, and one member then lost its seat. The owner pruned one revision and wrote the other again. `status` said `ok`, while `findings` listed both as lost and as corrupt. That breaks N27 and P77.

**Cause.** A finding is open while any peer reports it. A former member does not learn that a revision was mended or pruned until it releases the proof, which takes over a day. [verdict-489](verdict-489.md) had a survey check only unconfirmed losses, and only for the bytes.
A peer ended `corruption` only when its own copy was replaced, which never happens to one that is pruned or released.

**Fix.** A survey also checks a loss that the ledger has resolved, if no member reports it. It lists either kind as resolved if more than f members hold the revision or have pruned it.
A peer resolves `corruption` of a copy once that is pruned or released. Until then its disk does have a damaged copy, so a former member's finding rightly stays open for the grace. One that names a peer and no revision records an event on that disk, and is still never resolved.

**Cost.** One or two small questions to each member for each such loss.

**Test.** `TestALossThatOnlyAFormerMemberReportsEndsWhenItIsMendedOrPruned` in `internal/protocol/client/survey`, and `TestCorruptionEndsWhenTheDamagedCopyIsPrunedOrReleased` in `internal/protocol/peer/repair`.
