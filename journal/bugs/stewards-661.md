# stewards-661: After a power cut, one steward with an unreadable file stopped the ledger

Status: fixed. It came with the fix of [stewards-562](stewards-562.md), and is in no release.

**Found by.** An independent test of that fix, on the real programs.

**How it showed.** All four stewards were killed, and one came back with a file that gave EIO. Writes stayed stopped, which broke P54, P67 and P69.

**Cause.** That steward kept its data until two others voted, and meanwhile answered no poll. After a cold start the others vote only once all have answered.

**Fix.** It also counts the stewards that have opened their data and show a valid commit.

**Cost.** If three of four have unreadable files, they still wait, since the one that is left may be lying and their errors may pass.

**Test.** `TestAStewardWithAnUnreadableFileCatchesUpWhenAllStartAtOnce` in `internal/steward/comet`.
