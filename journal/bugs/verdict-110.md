# verdict-110: One older copy kept `where` from asking the only holder, if that had once been too slow

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. Five members had only the proof of a revision, one sent the revision before it, and the only holder had once been too slow. It was not asked, and `where` found no holder.

**Cause.** [verdict-102](verdict-102.md) asked such a member only if no other held any revision at all.

**Fix.** It is asked unless another holds the highest revision that any has proved. [verdict-121](verdict-121.md) adds the revision that the asker knows of.

**Cost.** The wait of verdict-102, for these blocks too.

**Test.** `TestAnOlderCopyDoesNotKeepAMemberThatWasTooSlowFromBeingAsked` in `internal/protocol/client/survey`.
