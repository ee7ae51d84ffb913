# archive-11: `where` called a lost file safe, and a mended file lost

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Junk under a chunk's spare name passed for the lost chunk. A chunk that had rotted and been sent again was called lost, though it restored.

**Cause.** Any lone revision under one of a chunk's names was taken for the chunk. The search through a name's history stopped at the first revision that nobody served.

**Fix.** A revision counts as the chunk only if its proof names the chunk's hash, or its bytes have been read and expand to it. That holds for the first name too, since the chunk may be under a spare one. The newest revision is tried first, and the search goes on past one that is refused.

**Cost.** `where` on a folder downloads each compressed chunk once.

**Test.** `TestJunkUnderAChunksSpareNameDoesNotHideItsLoss` in `archive`, and `TestWhereFindsAChunkThatWasMendedByAddingItAgain` in `e2e`.
