# archive-142: A new home that held a folder called `inviter` was called damaged

Status: fixed. The fix of [archive-135](archive-135.md) had brought it.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** After `key --home w/inviter`, `key --home w` said that `w` had lost its key, and to move the other home away.

**Cause.** Anything of that name was taken for the empty file that an inviter leaves.

**Fix.** A folder is not.

**Cost.** None.

**Test.** `bad-input.txtar` in `cmd/lanternpost`.
