# verdict-80: Over TCP on a slow line, `where` found no holder of a healthy block

Status: fixed.

**Found by.** [Repeated runs](../rare-failures.md) of a test that had failed now and then. Who ran them was not recorded.

**How it showed.** In one of twelve runs of `TestNoCallFailsWhileItsBytesAreMovingAndAllOthersDo`, `where` of a block of 1 MiB on a line of 1 Mbit/s ended after 20 s with exit code 0 and no holders. That run did not record its reasons. With the asker held to streams, the first try gave the same output after 15 s: five members timed out at 3 s and the other two at 14 and 15 s. By datagram no call came near a deadline. So the failed run had most likely turned to streams, as a client does when members that it has not yet heard from are silent for half a second.

**Cause.** Each member had 3 s without progress on its own stream. Seven TCP connections on one slow line starve one another for longer than that, and a reply that has timed out still fills the line, so they timed out one after another. Silent members are asked again only after some copy has come, and none had. The call's own 10 s without progress never ran out, and neither verdict-60 nor verdict-70 brought this. Beneath it lay [verdict-81](verdict-81.md).

**Fix.** A member is first asked for its proof, with the bytes only if they are at most 16 KiB, and has 3 s for that as before. A longer copy is asked for as soon as that member's proof has come, and may pause for 25 s. Since `where` bounds these waits itself, the call's 10 s without progress do not apply to them. A call by datagram for a reply of more than one flight asks again often enough for the server to keep it, however long its timeout.
If `where` gives up on more than f members, because its time has run out, they are too slow or their copies stall, and it has found no holder, it fails with exit code 4.

**Cost.** One more round trip and proof for a block of over 16 KiB. A member that dies between its proof and the end of its copy costs 25 s and not 3 s, which is less than [verdict-61](verdict-61.md) allows a liar.

**Test.** `TestWhereWaitsOutThePausesOfCopiesThatShareASlowLine`, `TestWhereThatGivesUpOnTheMembersDoesNotSayThatNobodyHolds` and `TestAMemberThatShowsOnlyItsProofIsNoHolder` in `internal/protocol/client/survey`, `TestAPauseInOneCopyDoesNotEndWhere` in `client`, and `TestAPatientCallAsksOftenEnoughForItsLongReplyToBeKept` in `internal/transport/datagram`.
On shaped lines after the fix, `TestNoCallFailsWhileItsBytesAreMovingAndAllOthersDo` passed 4 runs of 4, which is too few to rule out one failure in twelve, and `TestWhereOnSeveralSlowLinesSeesEveryCopy` passed 3 of 3, with eight askers each. One asker that was held to streams saw all seven copies in 4 runs of 4, and in 2 of 2 with some members on streams and the rest on datagrams.
