# archive-3300: `gc` can erase the chunks of an open upload's part that a listing lacks

Status: open.

**Found by.** Reading the code.

**How it showed.** In a test whose listing leaves a part out and is confirmed all the same, its chunk is erased. That takes more than f bad members, or a gap that the owner has accepted, and an upload that stays open for the whole retention. The completion then gets `InvalidPart`.

**Cause.** Parts are in no roster, so only the listing leads a sweep to them. A completed object is safe: its own name owns the space, a sweep erases nothing unless it has found and fenced that name, and a completion confirms every chunk after it has read the revision that its write is conditional on. Only `--trust-listing` lets a sweep do without the owner.

**Fix.** None was built.

| option | why not |
|---|---|
| Enrol each part | A roster never shrinks, and each name in it is read and fenced at every erasure. A key that gets 1,000 parts each night would have 365,000 after a year. |
| Enrol the upload, and erase nothing of its key while it is open | One abandoned upload would keep a deleted object's bytes for ever. |
| Enrol the upload, and read its 10,000 possible parts by name | It would work. It needs a third kind of user in `reclaim`, and S3's names in package `archive`. |

**Cost.** None.

**Test.** `TestAnUnlistedPartKeepsItsChunks` in `internal/protocol/client/reclaim`, marked as expected to fail. `TestNoUploadCanBeCompletedOverTheErasureOfAnUnlistedPart` beside it passes.
