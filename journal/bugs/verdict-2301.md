# verdict-2301: The verdict was `ok` while full members and liars together stopped a cohort's writes

Status: fixed.

**Found by.** Reading the code, after [store-1301](store-1301.md).

**How it showed.** Only in a test of the survey. One member said that its disk was full, and the verdict was `ok`. Two of the other six may lie, which leaves four to vote. That broke P75.

**Cause.** The survey asked only that t members say that they take writes.

**Fix.** A cohort is `degraded` while any member is full. With the silent, the evicted and those without a term, that covers every way in which a member can say that it takes no writes. So `ok` now takes the word of all n, of whom t are honest.

**Cost.** A network is `degraded` until a full peer has handed its seats on, or for good if nobody can take them.

**Test.** The condition "a disk is full, so that two liars could stop writes" of `TestVerdictNamesWhatIsWrong`, in `internal/protocol/client/survey`.
