# repair-5: A former member went by the five quickest answers

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Five quick liars made a holder delete the last copy, which it had never offered to two honest members 120 ms away. Two quick liars kept it from ever releasing.

**Cause.** Surveys and challenges stopped 50 ms after any t replies, whatever those said. A member that expected the bytes was offered them only if fewer than t claimed to have them.

**Fix.** Surveys and challenges hear every member until its call ends. Once the grace is over, every open member that does not have a copy is offered it before anything is dropped. One try proved too little: see [repair-24](repair-24.md).

**Cost.** A silent member costs each page of strays a timeout of 3 s for each survey, but see [repair-36](repair-36.md). After the grace, a stand-in in a bare seat is sent the bytes too.

**Test.** `TestAHolderKeepsItsCopyUntilTheHonestMembersHaveBeenOfferedIt`, `TestTwoQuickLiarsCannotKeepAHolderFromEverReleasing` and `TestAHolderOffersItsBytesToMembersThatExpectThemBeforeItDropsThem` in `internal/protocol/peer/repair`.
