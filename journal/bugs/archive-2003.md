# archive-2003: A null version that `cancel` brought back could be read as null, but not deleted so

Status: fixed.

**Found by.** A test on the real programs.

**How it showed.** The delete answered 204, and the version stayed.

**Cause.** A read went by the newest revision's head. The history passed over the head of a repeat, and so still took a removed marker for the null version.

**Fix.** The last revision that says it is null is so, even if it is a repeat.

**Test.** `TestANullVersionThatComesBackIsNullToEveryCall` in `cmd/lanternpost-s3`.
