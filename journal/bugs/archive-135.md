# archive-135: Every command but `invite` still made a new key for an inviter that had lost its own

Status: fixed. It is what [archive-95](archive-95.md) had left.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a founder's home without its `identity.key`, `key`, a vote or `get` wrote a new one. That hid the loss, and the next backup would have replaced the real key.

**Cause.** An inviter's home had nothing in it that showed that it had had a key.

**Fix.** `genesis` and `invite` leave the empty file `inviter` there, which counts like the traces of [archive-65](archive-65.md).

**Cost.** One more file in such a home, which older releases ignore. A home gets it when it next invites.

**Test.** `bad-input.txtar` in `cmd/lanternpost`.
