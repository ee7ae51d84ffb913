# stewards-355: A second history with few epochs still displaced the true one, and was not named

Status: fixed.

**Found by.** An independent test of the fix of [stewards-340](stewards-340.md), on the real programs.

**How it showed.** Restored founders ran alone, and agreed on blocks without reaching the epoch of the change of council. Intact stewards that then started took their checkpoint, or saved their commit and never voted again. With fewer blocks, the founders exited on an invalid block. Nothing named the cause.

**Cause.** At a start, a checkpoint was compared with the ledger before its blocks had been replayed. A commit of the last council counted at any height. Only epochs were compared, and never blocks.

**Fix.** A steward replays its blocks before it fetches a checkpoint. Once its own blocks have put the present council in office, it takes no later commit from another. It names the stewards whose commits contradict its blocks. One that meets a decided block which does not follow its own says that it holds a second history, and waits.

**Cost.** A steward that is about to fetch a checkpoint first replays its old blocks.

**Test.** `TestIntactStewardsOutlastASecondHistoryWithMoreBlocksAndFewerEpochs` in `internal/steward`.
