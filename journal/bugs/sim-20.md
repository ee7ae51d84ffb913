# sim-20: Two liars who took their time over a large write's pieces held it up for as long as a minute

Status: fixed.

**Found by.** The simulator's [contests](../contests.md).

**How it showed.** In contest 70111656 at `c581b7d`, a conditional put of one piece ended as unknown after 10 s. One liar let the piece time out, and the other then trickled its answer. A test of such pairs found many that cost from 10 to 53 s, at every size that it tried.

**Cause.** There were three. The fix of sim-7 sent more copies only while the first liar was still trickling, and not if it had timed out, refused, or taken the piece and kept it.
The time that a member was allowed grew with the time that the last receipts had taken, so one liar's delay tripled the other's allowance, and each receipt started its member's clock again. And liars who boasted of an idle line could be dealt every piece, which left no honest member to compare them with.

**Fix.** The first pieces go to f+1 different members. Once only f members are awaited, their receipts can lower the measure of the writer's line but not raise it, and a member has one allowance for all its share of the first copy.
A block of at most f pieces has no such measure, so a member gets five seconds at most, and after any failed try the piece goes to so many more that one is honest. Receipts of further copies were left to [writes-54](writes-54.md).

**Cost.** A piece of a block of at most f pieces is sent three times, and not twice, if its first member fails in any way. An honest member that is three times slower than the rest is passed over sooner, and its share is sent again. Two liars can still cost a write about 8 s.

**Test.** `TestNoTwoLiarsHoldUpAnUploadForAsLongAsAClientWaits` in `internal/protocol/client/upload`.
