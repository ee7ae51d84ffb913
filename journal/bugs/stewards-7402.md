# stewards-7402: A merge moves seats faster than their bytes

Status: open.

**Found by.** A test on real processes.

**How it showed.** Two cohorts merged while copying was slow. Only four members of one, and later three, had its bytes. The former members still had theirs.

**Cause.** `converge` moves a seat whenever a handover's time has passed. Unlike the moves that even out loads, it does not ask `keepsUp`.

**Fix.** None has been built. The test passes if `converge` asks `keepsUp`. That was tried on this test alone, and it would need a level of its own.

**Test.** `TestAMergeLeavesEnoughMembersWhoHaveTheBytes` in `internal/protocol/steward/ledger`.
