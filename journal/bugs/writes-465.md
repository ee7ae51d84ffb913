# writes-465: Behind an unfinished write of 1 MiB, a conditional write downloads over 20 MB

Status: open. Listed as `leads/8`.

**Found by.** An independent test of earlier leads, on the real programs.

**How it showed.** A write of one byte took 182 s at 1 Mbit/s. That breaks P20, though the answer is right.

**Cause.** All seven promises carry the pending bytes, in each of three rounds.

**Fix.** None has been tried. Promises could leave the bytes out, to be fetched once. Released clients discard a promise that lacks them, so that takes a new request, and with it a new [level](../../docs/upgrading.md).
No part of it is plainly needless. Two of the three rounds are the write standing back for the other writer, without which a live rival's change is saved twice. And one round alone brings five to seven copies, where the test allows three.

**Cost.** None.

**Test.** `TestAnUnfinishedWriteIsFetchedAboutOnce` in `internal/protocol/client/quorum`.
