# verdict-478: `where` counts a liar that borrows its sample as a copy, and can miss a holder that has been back for under a minute

Status: open. Listed as `K15`.

**Found by.** It was admitted before, and had no test.

**How it showed.** A chunk with three copies is said to have four. That breaks P78. No test shows the missed holder, which [verdict-141](verdict-141.md) describes.

**Cause.** A sample does not show who has the bytes.

**Fix.** None has been tried. A member could be made to hash all the bytes under a key of its own, though it could still fetch them for that.

**Cost.** None.

**Test.** `TestABorrowedSampleDoesNotCountAsACopy` in `internal/protocol/survey`.
