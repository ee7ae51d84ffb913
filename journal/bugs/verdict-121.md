# verdict-121: Older copies kept `where` from asking again the only holder of a revision that the asker knew of

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. The asker had seen a revision, six members sent the one before it, and the seventh was busy once. It was not asked again, and `where` found no holder.

**Cause.** [verdict-110](verdict-110.md) looked at the highest revision that a member had just proved, and not at the asker's floor.

**Fix.** A copy that is older than the floor does not count as holding the block, so busy and slow members are then asked.

**Cost.** The waits of verdict-102 and verdict-103, for these blocks too.

**Test.** `TestAnOlderCopyDoesNotKeepTheHolderOfAKnownRevisionFromBeingAskedAgain` in `internal/protocol/client/survey`.
