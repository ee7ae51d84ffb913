# archive-95: `invite` made a new key for a founder that had lost its own

Status: fixed. It is what [archive-65](archive-65.md) had left. The other commands are [archive-135](archive-135.md).

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a founder's home without its `identity.key`, `invite` wrote a new one, and said only that this was no inviter's. The new file hid the loss, and the next backup would have replaced the real key.

**Cause.** A home that has only invited has nothing in it that shows that it had a key.

**Fix.** `invite` and `invitations cancel` never make a key, since a new one has no rights. They say to restore it.

**Cost.** None.

**Test.** `bad-input.txtar` in `cmd/lanternpost`.
