# archive-10: The gateway sent a wrong file as a good one: empty with 200, or two versions joined

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** `Range: bytes=-0` gave 200 with no bytes, the file's tag and a year's caching. A download that was resumed by date got the rest of a newer version with the same time.

**Cause.** A body that yielded nothing wrote no status. `If-Range` with a date was honoured, though two versions can have one time.

**Fix.** One function judges conditions and ranges for files, blocks and chunks. An empty range is 416, and no error may be cached. A range that depends on a date, by `If-Range` or `If-Unmodified-Since`, gets the whole file.

**Cost.** A download that is resumed by date starts again. Several ranges of a block get the whole block, as they did for a file.

**Test.** `TestWhatTheGatewayTellsCachesIsTrue` in `e2e/outside`.
