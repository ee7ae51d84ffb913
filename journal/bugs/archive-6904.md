# archive-6904: A rescue within one network accepted the rescuer's own gaps

Status: fixed.

**Found by.** An independent test on real processes.

**How it showed.** One owner imported another's export. Its listing then lacked a lost block with exit code 0, though it had never run `accept-gaps`.

**Cause.** The block that records the acceptance names the network but not the collection, and the import signed a copy of it.

**Fix.** An import leaves that block out. To name the collection in it would not have helped with the blocks that are already stored.

**Cost.** An owner who restores its own collection from an export runs `accept-gaps` again.

**Test.** `TestAnImportAcceptsNoGap` in `client`.
