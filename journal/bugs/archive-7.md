# archive-7: After a write-off, the owner's `add` exited with 4 for ever, and its `ls` was refused

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A gap had taken the newest revision of the list of folders, which the owner's home had seen. Every `add` then said that the folder could not be listed. The entries archive-7 and outside-4 are this one bug.

**Cause.** The owner's floor refused what was left of the list, and a name was written only after a read.

**Fix.** A read of the list that is refused with a gap is made again without the floor, and reports the gap. The write that follows keeps a mark of it; see archive-8. `ls` names a folder that a gap has taken, and lists the others.

**Cost.** None.

**Test.** `TestAnOwnerCanAddAgainAfterAWriteOff` in `e2e/outside`.
