# archive-6501: A home's secret inside a longer file was published

Status: fixed.

**Found by.** A test on real processes. [archive-3201](archive-3201.md) had admitted the limit.

**How it showed.** `add` took notes with the key at their end, and a tar file of the key. A stranger read both, and deleted a block with it.

**Cause.** Only a file's first 256 bytes were looked at.

**Fix.** `home.SecretIn` looks at all the bytes, and `home.Guard` does so for a stream. It holds back the last 768 bytes, so no part of a secret reaches a chunk.

| option | why not |
|---|---|
| Match the patterns against all the bytes | It needs a copy without spaces, and Go's regular expressions are slower than the upload. |
| Read the whole tree once more before the upload | A refusal would send nothing, but a tree that is larger than memory would be read twice. |
| Look in each chunk | A secret can lie across two, and a chunk that an earlier release stored could no longer be mended. |
| **Search for seven letters of the labels, and match only around them** | Chosen. |

**Cost.** By `BenchmarkSecretIn` on one core, 4.6 GB a second of noise, 1.1 of text, and 0.07 of nothing but the word.
A secret that lies beyond a file's start is met during the upload, so the files before it have been sent, though no revision is saved.
One that is compressed or encoded is not found, and nor is one further in whose label is broken inside the word.

**What the first fix broke.** The patterns had been loose, since they met only a file's start. Over all the bytes they took Lanternpost's own program, and prose that named a label, for secrets. They now want a whole token or access key.
And an object with a secret further in, which an earlier release had saved, could not have its versions deleted, since that saves its block again. `Client.Put` now leaves objects to their gateway.

**Test.** `TestWhatOnlyMentionsALabelIsNoSecret`, `TestASecretIsFoundAnywhereAndNoPartOfItIsGivenOut` in `internal/storage/home`, and `TestASecretInsideAFileIsNotAdded` in `archive`. `TestAnObjectThatWasSavedWithASecretCanLoseItsVersions` is in `cmd/lanternpost-s3`.
