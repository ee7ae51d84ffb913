# repair-181: A liar could make a member that was cut off call its neighbours in a tight loop

Status: fixed. The fix for [repair-173](repair-173.md) brought it.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. Every call of a member failed at once, and a liar kept telling it that it was behind. It made 5,883 calls in five minutes.

**Cause.** A turn that had passed on was due in 15 s. That counts as nearly due, so every round took it, and each hint starts a round.

**Fix.** A turn that has passed on is taken no sooner than it is due.

**Cost.** None.

**Test.** `TestALiarCannotHurryTheTurnsOfAMemberThatIsCutOff` in `internal/protocol/peer/repair`.
