# writes-470: Five bad members of seven can acknowledge a write and drop it

Status: open. Listed as `K1`.

**Found by.** It was admitted before, and had no test.

**How it showed.** The writer is told that the write is saved, and no honest member has it. That breaks P12.

**Cause.** Five acknowledgements make a write saved, and nothing tells bad members from honest ones.

**Fix.** None is known. To wait for all seven would stop writes whenever one is down, and would only move the bound.

**Cost.** None.

**Test.** `TestAWriteThatFiveBadMembersAcknowledgeIsNotLost` in `internal/protocol/quorum`.
