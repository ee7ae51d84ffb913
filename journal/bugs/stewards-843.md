# stewards-843: A peer confirmed a lodged epoch before it had saved it

Status: fixed. It is what the fix of [stewards-722](stewards-722.md) had left.

**Found by.** An independent test of that fix, on the real programs.

**How it showed.** All nodes were killed just after `invitations cancel` had exited with 0, and the stewards were restored. The invitation admitted a collection, though every peer ran. That broke P72.

**Cause.** A peer answered `ShowCouncil` from memory, and saved its witnessed epochs once a second.

**Fix.** It saves them before it answers, and answers with a failure if it cannot.

**Cost.** The command also waits for that write at most peers.

**Test.** `TestAPeerConfirmsALodgedEpochOnlyOnceItHasSavedIt` in `internal/steward`.
