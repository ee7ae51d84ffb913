# archive-762: A race to make a new home's key let its collection pass for empty

Status: fixed.

**Found by.** It was admitted with [archive-643](archive-643.md), and had no test.

**How it showed.** While several commands made the key, a read of that key's own collection could exit with 3 and not 2.

**Cause.** Each command replaced the note that names the new key with its own candidate, and a loser put that right only afterwards.

**Fix.** Each adds its candidate to the note, so the winner's is never missing.

**Cost.** After such a race, an earlier release does not understand the note.

**Test.** `TestTheLoserOfARaceToMakeAKeyLeavesTheWinnersMark` in `home`.
