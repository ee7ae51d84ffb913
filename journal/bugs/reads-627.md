# reads-627: A read that raced a put over a tombstone was refused at once

Status: fixed.

**Found by.** An independent, recorded check of the promises.

**How it showed.** With no fault, about one read in 30,000 that raced puts and deletes got 503 after 30 ms. That broke P19. `df229703` refused none of 101,636, though it has the same lines.

**Cause.** A read that has only a tombstone to return asked again if too few members had confirmed it, but not if one had shown a newer proof without its bytes. A test shows that this gives the same refusal; the real ones were not traced.

**Fix.** It asks again in both cases.

**Cost.** If the bytes of a revision over a tombstone are lost, the refusal takes two seconds.

**Test.** `TestAReadThatMeetsAPutOverATombstoneAsksAgain` in `quorum`.
