# stewards-400: With one steward off, a cold start of the others stops writes until their operators act

Status: open.

**Found by.** An independent review of changed tests. Listed as `K51`, `K28` and `C10`.

**How it showed.** Three stewards of four start while the fourth stays off. They are a quorum, but grant no lease and decide nothing until each is given `--without`. Two tests had shown them starting unaided, and `f59245fd` gave both that flag.

**Cause.** Since `12338606` the stewards wait for all after a cold start, because any of them may have come back from a backup, and only the absent one might know. [The entry on one history](../one-history.md) has the reasons.

**Fix.** None yet. A steward would need evidence that its own disk is no backup, from outside that disk.

**Cost.** None.

**Test.** The subtests `unaided` of `TestThreeStewardsReplaceADeadPeerAndEndItsLease` and `TestLedgerSurvivesAllStewardsStoppingAndBlamesNoPeer` in `internal/steward` are the two tests as they were, and are marked.
