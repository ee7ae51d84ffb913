# verdict-2302: The ledger did not confirm a loss that three members reported

Status: fixed.

**Found by.** The run that checked the fix of [verdict-2300](verdict-2300.md).

**How it showed.** Three members reported the same 16 losses for two minutes, and the ledger confirmed none while all three reports were open. One member had made its reports 30 s before the others, and 41 more since. That goes against P79: had the three left, those findings would have gone with them.

**Cause.** This is from the code, and fits those numbers. A peer has 32 allegations in the ledger, and its later ones push out those that nobody has seconded for a handover's time. The peer took the ledger to have each for good, and never sent it again.

**Fix.** A member already fetches the ledger's open losses, with its own allegations, every half hour. It now files again whatever it still reports and does not find there. It does not while the ledger counts losses that it has no room to name, since one that was confirmed and has made way would lose its acknowledgement.

**Cost.** A member that alone reports over 32 losses files some of them again each half hour. A loss that the ledger has resolved is reopened for a while if more than f members have yet to fetch it, as it was after their restarts.

**Test.** `TestALossIsFiledAgainIfTheLedgerHasDroppedIt` in `internal/protocol/peer/repair/reports`.
