# archive-53: A steward was told that a motion was carried, though its vote had not even counted

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A vote timed out while the ledger stood still, and the steward voted again. The command printed "voted, and the motion is carried", and no vote was open. Two commands of one steward at once could do the same.

**Cause.** A vote that is unconfirmed is taken back under the same serial, and the next vote used that serial too. Once the serial was spent and the motion was not open, the command took it for carried, whichever transaction had spent it.

**Fix.** A vote's serial is the last one plus the time, so a later vote supersedes what an earlier one left waiting. A motion is called carried only if the ledger has this very serial. Otherwise the outcome is unknown, unless the vote is seen to be open.

**Cost.** If the clock is set back between a vote that could not be taken back and the next, it takes one more vote to use up the first one's serial.

**Test.** `TestAVoteIsNotCalledCarriedBecauseAnEarlierOneWasTakenBack` and `TestAVoteIsNotCalledCarriedBecauseAnotherHasOvertakenIt` in `internal/protocol/common/council`.
