# archive-23: A grantee's tombstones on chunks made most of a folder unreadable, though every chunk was still there

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** After a writer had deleted each chunk's block, between 7 and 15 of 40 files came back.

**Cause.** A read from any holder gives an unconfirmed tombstone, which is a refusal, and the history was searched only after "absent" under every name.

**Fix.** A tombstone, confirmed or not, counts as a revision that is not the chunk. The history is searched whenever some name has such a revision, even if another name is refused.

**Cost.** None.

**Test.** `TestAGranteesTombstonesOnChunksSpoilNoFolder` in `e2e`, and `TestAChunkIsFoundInItsHistoryThoughASpareNameIsRefused` in `archive`.
