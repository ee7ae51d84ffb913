# archive-3300: `gc` could erase the chunks of an open upload's part that a listing lacked

Status: fixed.

**Found by.** Reading the code.

**How it showed.** In a test whose listing left a part out and was confirmed all the same, its chunk was erased. That took more than f bad members, or a gap that the owner had accepted, and an upload that stayed open for the whole retention. The completion then got `InvalidPart`.

**Cause.** Parts were in no roster, so only the listing led a sweep to them.

**Fix.** Before the gateway saves a part, it enters the upload in the roster of the object's space, with a bound on the parts' numbers: 100, 1,000 or 10,000. A sweep reads the upload by name and, if that is open, each part up to the bound. Package `reclaim` is unchanged, since the layout hands it the parts as enrolled names.
A part that is saved after that read needs no fence: it confirms its chunks afterwards, and so sees their orders.

| option | why not |
|---|---|
| Enrol each part | A roster never shrinks, and each name in it is read and fenced at every erasure. A key that gets 1,000 parts each night would have 365,000 after a year. |
| Enrol the upload, and erase nothing of its key while it is open | One abandoned upload would keep a deleted object's bytes for ever. |
| Enrol the upload with no bound | Each open upload would cost a sweep 10,000 reads. |

**Cost.** Up to three small revisions for each upload, which are never freed. A sweep that erases chunks of a key makes one read for each upload that the key has had.

**Tests.** `TestAnUnlistedPartKeepsItsChunks`, now in `archive`, runs a sweep over the real layout. Its earlier form had a layout that told of no upload, and so could not be told from a collection without one. `TestAnUploadIsEnrolledOnceForItsParts` runs on a network.
