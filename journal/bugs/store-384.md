# store-384: A mark that could not be read passed for none

Status: fixed.

**Found by.** A review of the places where an unknown passes for zero.

**How it showed.** In a test: a peer opened its store unchecked when the file that says how far the store had got could not be read.

**Cause.** `readMark` dropped the error.

**Fix.** The peer does not start, and names the file. An absent or empty file still means that no mark was noted.

**Cost.** Its operator must mend or delete the file.

**Test.** `TestAMarkThatCannotBeReadIsNotTakenForNone` in `internal/peer`.
