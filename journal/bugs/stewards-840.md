# stewards-840: A steward that only lagged reported two histories

Status: fixed. `fb212bf2` has it only at a steward's start, and the fix of [stewards-720](stewards-720.md) widened it.

**Found by.** An independent test of that fix, on the real programs.

**How it showed.** One steward of six was cut off from consensus while a seventh was added and dropped again. For about 4 s `findings` listed an `equivocation`, and `status` told how to wipe one side. That goes against P66.

**Cause.** `screenCommits` took validators with the keys of the present council to mean that no other council could follow the steward's last block. So a true commit of the seven passed for one of a council that had ended.

**Fix.** If the present keys have given way to others before, the steward draws that conclusion only while its ledger has every change and epoch that it knows of. It still compares the blocks that it has.
We do not ask the ledger in every case, because at a start it has yet to replay its blocks.

**Cost.** In such a council, an intact steward whose checkpoint is behind at its start cannot screen out the later commits of a second history. It sits out those blocks, and reports the contradiction only once it runs.

**Test.** `TestOnlyACouncilThatHasEndedOnThisDiskContradictsIt` in `internal/steward/comet`.
