# repair-7401: A block that is overwritten in an open gap gets no clash

Status: open.

**Found by.** A test on real processes.

**How it showed.** All members of a cohort were switched off, and a plain `put` was saved by their successors. The members returned before the write-off. The verdict was `ok`, and no finding named the block. After a write-off, the same steps gave a `clash`.

**Cause.** For a write with no condition, both of the ways in which `wasWrittenWithout` can tell need a term that is not incomplete. A clash is judged once, as the proof arrives, and before the write-off that is in an incomplete term.

**Fix.** None has been tried. A member cannot tell such a proof from one that it merely copies late.

**Test.** `TestARevisionThatIsOverwrittenInAnOpenGapIsAClash` in `internal/protocol/peer/repair/core`.
