# stewards-341: A vote that was never counted was reported as carried

Status: fixed.

**Found by.** An independent test of the council, on the real programs. Listed as `council/1`.

**How it showed.** Eight votes were cast at once from one steward's home, and nobody else voted. One printed `the motion is carried`. A vote that a change of council voided could do the same. That broke P71.

**Cause.** Two commands in one millisecond signed the same serial, so the loser took the other's vote for its own. It then took a motion that was not open for one that was carried.

**Fix.** A motion is called carried only when a quorum shows its effect. For a pardon, a write-off and an acknowledgement, which are dropped only when nothing is left to do, a quorum must show that the council has not changed. Otherwise the command exits with 6. Serials go by nanoseconds and by the vote's hash.

**Cost.** One more round of questions for the last vote. The last `nominate` waits until the council has changed.

**Test.** `TestAMotionIsCarriedOnlyIfItsEffectIsSeen` in `internal/protocol/common/council`.
