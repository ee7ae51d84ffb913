# repair-4: A file of the log that was put back was deleted unread

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A file was missing at one start and back at the next. The store served nothing of it, and upkeep deleted it.

**Cause.** A start looked for missing files, and not for ones that the index had never seen. Compaction took such a file for empty.

**Fix.** A start rebuilds the index if an old file is unlisted, or longer than listed, unless a note says that compaction had emptied it. Bytes whose proofs were in the missing file are set aside meanwhile, and charters that only it may use are kept. After a loss the store skips 256 numbers, so that a file that returns meets no namesake. Two files with one number are refused by name, where one used to be ignored.

**Cost.** One rebuild when a file returns.

**Test.** `TestASegmentThatIsPutBackIsReadAndNotDeleted`, `TestBytesWaitForTheFileThatHasTheirProofs` and `TestReadsThatFailAndFilesThatComeBackCostNothing` in `internal/storage/store`.
