# stewards-723: Stewards that are wiped one at a time can pass a second history on, if the later council cannot be shown to have decided a block

Status: a limit of [the threat model](../../docs/design.md#threat-model). It needs a second history, and by default none begins.

**Found by.** It is what [stewards-358](stewards-358.md) had left, and had no test.

**How it showed.** A council grew from four to five, and the founders were restored and began a second history. One was wiped while the others ran on, and took their checkpoint. The ledger stays stopped until all of them are stopped before they are wiped, as their logs advise.

**Cause.** A wiped steward narrows its sources only once the present council is shown to have decided a block. That takes over a third of it intact, or its third epoch. It is no help if the signers of a commit have the same places in both councils, as when a council returns.

**Why it is a limit.** `nominate` exits with 0 only once two thirds of the peers have saved the change of council. Restored founders vote only once half of the peers that they know have been heard, and a peer that knows of the change stops them.
So a second history takes `--without-peers` after a restore, against its help; or a restore after a `nominate` that exited with 6; or a backup so old that half of its peers have missed the change or lie. Each is a backup that nothing contradicts.

**What was tried.** One fix was tried and taken out: to narrow the sources as soon as one steward shows a commit of the present council. The marked test passed.
But a lying newcomer makes such a commit by adding its signature to an old one of the founders. In a test of the rule, the steward then took that liar for its only source, and block 3 for the end of a ledger that three honest stewards showed to have 9. A forgetful steward could then vote twice.
The block's header would tell the two apart, and also councils with the same places, since it names its validators. Stewards show each other only the commit, so that takes a new message.

A steward whose ledger lacks a known change of council could offer nothing. But it knows that only after it has replayed its blocks, and must answer the others before then, or a cold start would never end.
CometBFT's list of validators is known sooner, but it lags the change by two blocks, and shows no change of address. To hide a true commit on that ground would let a forgetful steward vote twice.

**Cost.** None.

**Test.** `TestAWipedFounderTakesTheTrueHistoryFromOneIntactSteward` in `internal/steward` shows the limit, and `TestFoundersThatAreRestoredAfterAChangeOfCouncilBeginNoSecondHistory` that the defaults do not reach it.
