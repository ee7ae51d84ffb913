# stewards-400: With one steward off, a cold start of the others stops writes until their operators act

Status: open.

**Found by.** An independent review of changed tests. Listed as `K51`, `K28` and `C10`.

**How it showed.** Three stewards of four start while the fourth stays off. They are a quorum, but grant no lease and decide nothing until each is given `--without`. Two tests had shown them starting unaided, and `f59245fd` gave both that flag.

**Cause.** Since `12338606` the stewards wait for all after a cold start, because any of them may have come back from a backup, and only the absent one might know. [The entry on one history](../one-history.md) has the reasons.

**Fix.** None can go on after a power cut and also wait after a return from backups, as long as three stewards can decide a block by themselves. Let A, B and C start while D is silent, and take two runs that are the same up to some moment.
In one, the power fails at that moment, and D never returns. In the other, A, B and C are backed up at that moment, all four decide one more block, and the power fails before any peer has heard of it. The three are restored, and D is cut off.
The three have the same disks in both runs, and so has every peer. If they go on in the first run, they decide D's block again in the second, where nobody lies, D is no backup, and nobody gave `--without`. `TestThreeBackupsWaitForTheFourthSteward` is that run.
P66 does not rule such a fix out in so many words, since it counts a backup that no answer contradicts as a bad steward. But that test is one of its own, and we keep the protection.

| evidence that a disk is no backup | why it does not do |
|---|---|
| The three stewards' word on each other | Backups of one moment agree as well as disks after one power cut. |
| A note of a clean stop, or the times of files | A snapshot has the same, and a power cut leaves no note. |
| What peers have heard of decided blocks | It narrows the second run to the last blocks, and cannot rule it out. |
| Most peers store each precommit before it is sent | That is safe. But the ledger would stop whenever most peers are away, which is when it is needed to replace them, and at a founding there are none. |
| An epoch which says that D takes no part until a later one | That is safe, and helps only if D was gone before the cut. It is a change of council, which `nominate` already makes. |

The quorum of peers does not change this. They hold only what has been reported as done, and D may have a block that has not.

So replace a dead steward without delay.

**Cost.** None.

**Test.** The subtests `unaided` of `TestThreeStewardsReplaceADeadPeerAndEndItsLease` and `TestLedgerSurvivesAllStewardsStoppingAndBlamesNoPeer` in `internal/steward` are the two tests as they were, and are marked.
