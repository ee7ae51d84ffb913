# writes-50: A write could forget its floor, and end with an unknown outcome in a healthy cohort

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test with no liar. Two processes shared their floors. One had read a revision of a new term, whose writer's clock was ahead. The other still had the old route, and its next write ended as unknown, because the members found its proposal invalid.

**Cause.** The write took its floor as the least that it must go above only once, at its start. Its first bid, by the old route, replaced that. By the new route it then signed a revision below its own parent.

**Fix.** Each attempt of an unconditional write goes above the floor anew.

**Cost.** None.

**Test.** `TestAWriteWithAnOldRouteGoesAboveItsFloor` in `internal/protocol/client/quorum`.
