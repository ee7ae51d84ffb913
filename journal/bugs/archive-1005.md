# archive-1005: `Folder.Read` panicked on a reversed range with extreme offsets

Status: fixed.

**Found by.** An independent test of the Go packages.

**How it showed.** A read from the largest offset to the smallest panicked.

**Cause.** Each offset was bounded on one side only, so sums of them overflowed.

**Fix.** Both are kept within the file.

**Cost.** None.

**Test.** `TestAReversedRangeOfAFileIsEmpty` in `archive`.
