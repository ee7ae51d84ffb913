# repair-122: One liar that trickled held up a read for good, if the honest members had been silent or had failed

Status: fixed.

**Found by.** A test of the fix of [reads-30](reads-30.md). Who made that test was not recorded.

**How it showed.** In a test of the fix of [reads-30](reads-30.md). A cache or a member trickled its bytes, and for a while the other members were silent, lacked the bytes, could not read them, or took 5 s to refuse. An hour later the read had not asked them again.

**Cause.** That fix asks again only those who were quick to say that they were busy. The rest were left to the next round, which the liar put off.

**Fix.** While a request for a missing part has taken over 30 s, each holder that was given up for any reason is asked again, at most every 30 s, and as a hedge if the part is on its way. One that has itself taken over 30 s to fail is not, so those who fail slowly do not keep each other in a fetch. A liar that trickles only parts which have come is [writes-53](writes-53.md).

**Cost.** One more request every 30 s to each failed holder, from a reader or a repairer whose request has taken that long.

**Test.** `TestALiarThatTricklesDoesNotKeepAReaderFromMembersThatHadFailed` in `internal/protocol/client/quorum`. `TestSourcesThatAreSlowToFailCannotKeepAFetchGoing` in `internal/protocol/common/gather` guards the other side.
