# verdict-70: With `--timeout`, `where` called healthy files lost when its own calls ran out of time

Status: fixed.

**Found by.** A review of the fix of [verdict-60](verdict-60.md).

**How it showed.** On a line of 1 Mbit/s, `where --timeout 5s` called all twelve files of a healthy folder lost. On a busy machine with all seven members well, `--timeout 250ms` called 8 of 31 lost.

**Cause.** [verdict-60](verdict-60.md) gave each call its own timeout, but a call that ran out of it still counted as showing that nobody held the chunk. The search makes up to 128 calls at once, so they can crowd one another out.

**Fix.** If the ordinary read of a compressed chunk fails, the members are asked for their copies. If no holder is found under any name, and the time has run out on more than f members, `where` fails with exit code 4 and asks for a longer timeout.
That left out a chunk with one or two slow holders, which is [verdict-90](verdict-90.md), and one that a writer has hidden under a later revision, which is [verdict-93](verdict-93.md).

**Cost.** With a timeout under the 3 s after which a member is called silent, a folder that has a chunk with no holder and more than f silent members gets that error and no list.

**Test.** `TestAFileIsNotCalledLostBecauseTheTimeRanOut` in `archive`, and `TestWhereIsCutShortOnlyIfTheTimeRunsOutOnMoreThanTheLiars` in `internal/protocol/client/survey`.
