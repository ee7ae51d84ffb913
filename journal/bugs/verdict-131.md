# verdict-131: Older copies kept a search from asking again a holder that had just shown its proof

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test of a search with `NoBytes`. One member showed the newest revision, and was busy once when it was then asked for its copy. Six sent the revision before. It was not asked again, and no holder was found. The `where` command does not search in this way.

**Cause.** [verdict-121](verdict-121.md) looked at the asker's floor, but not at what the same call had been shown before it asked for the copies.

**Fix.** The revision that was found is the floor when the copies are asked for.

**Cost.** The waits of verdict-102 and verdict-103, for these blocks too.

**Test.** `TestAnOlderCopyDoesNotKeepADoubtedHolderFromBeingAskedAgain` in `internal/protocol/client/survey`.
