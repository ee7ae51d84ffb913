# writes-470: Five bad members of seven can acknowledge a write and drop it

Status: a limit of [the threat model](../../docs/design.md#threat-model). Listed as `K1`.

**Found by.** It was admitted before, and had no test.

**How it showed.** The writer is told that the write is saved, and no honest member has it. That breaks P12.

**Cause.** Five acknowledgements make a write saved, and nothing tells bad members from honest ones.

**Fix.** None can exist. P19 has a write saved while two members are dead, so the writer must be content with what five say. Take that run, and a second in which the two are honest but cut off, and the five are bad: they send the same messages, and then delete their copies.
The writer sees the same in both, so it calls both saved, and in the second nobody has the bytes. To wait for more peers would break P19, and as many bad ones could do the same. P4 states the bound.
An independent review found that this holds.

**Cost.** None.

**Test.** `TestAWriteThatFiveBadMembersAcknowledgeIsNotLost` in `internal/protocol/client/quorum`.
