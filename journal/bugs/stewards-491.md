# stewards-491: Founders that are restored from before a change of council, and hear from nobody, begin a second ledger

Status: fixed.

**Found by.** It is what [stewards-340](stewards-340.md) and [stewards-355](stewards-355.md) had left.

**How it showed.** They go on as the old council, and admit a collection. That breaks P66 and P72. They stop when they hear of the later council, and said so only in their logs, `status` and `stewards`.

**Cause.** They wait only two heartbeats for somebody who knows better.

**Fix.** After a cold start the stewards [wait for half of the peers](../one-history.md#a-quorum-of-peers), and with none for their operators' `--without-peers`. A decision is reported as done only once two thirds of the peers hold its epoch.

**What was tried and thought before.** The report is fixed: `findings` lists an `equivocation` for as long as a steward says that it holds a second history, or that others contradict its own. Since [stewards-720](stewards-720.md), stewards that keep running notice that too.

No rule of the founders can prevent it. Take two runs that are the same up to the backup. In one, the power then fails, and no other node ever returns. In the other the council changes, the founders are restored, and all who know of the change are cut off.
The founders have the same disks and get the same messages in both. If they go on in the first after any wait, they do in the second. To wait for one of the ledger's peers would only narrow it, since that peer may have been off during the change, and a network that had lost its peers could then admit no others.
An independent review found that this holds for rules that need no operator. An operator could declare a restore, which would be a feature.

**Cost.** P54 is narrower: a power cut mends itself only once half of the peers are back.

**Test.** `TestRestoredFoundersThatHearFromNobodyBeginNoSecondHistory` in `internal/steward`. `TestFindingsShowASecondHistoryThatStewardsReport` in `internal/protocol/client/survey` has the report.
